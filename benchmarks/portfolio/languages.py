"""One job and one fleet per language, and the times at which the jobs publish."""

import asyncio
import contextlib
import itertools
import json
import math
import statistics
import time
from dataclasses import dataclass, field, replace

import typer

from benchmarks.command_line import parse_settings
from rookfl.core.config import JobConfig
from rookfl.core.records.rounds import Phase
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.simulation import Simulation
from testkit.load.load_meter import LoadMeter
from testkit.stored_slots import estimate_period, read_stored_slots

# The cohorts of the first rounds are invited together.
WARMUP_COUNT = 3

# 2 million available phones for 39,000 invited.
_AVAILABLE_PER_INVITED = 50
_INVITED_PER_PROCESS = 500
# The round in progress at a loss, and those whose cohorts were already invited.
_RECOVERY_VERSION_COUNT = 3
_CREATION_BATCH_SIZE = 6
_POLL_SECONDS = 2.0


@dataclass
class Language:
    job_id: str
    config: JobConfig
    scenario: Scenario
    # The cluster's time of each version from 1, so that a slow read of the operator adds nothing.
    publication_times: list[float] = field(default_factory=list)
    abandoned_count: int = 0
    leader: str | None = None
    _last_round_id: int = 0

    def list_round_seconds(self):
        """The item at index `i` is the time from version `i + 1` to the next."""
        return [end - start for start, end in itertools.pairwise(self.publication_times)]

    def get_mean_seconds(self, round_count):
        """Later rounds do more work, so every job is timed at the same version numbers."""
        seconds = self.list_round_seconds()[WARMUP_COUNT - 1 :][:round_count]
        return statistics.mean(seconds) if len(seconds) == round_count else None

    async def follow_job(self, operator):
        while True:
            job = await operator.get_job(self.job_id)
            self.leader = job.leader or self.leader
            for round_ in job.ended_rounds:
                if round_.round_id > self._last_round_id:
                    self._record_round(round_)
            await asyncio.sleep(_POLL_SECONDS)

    def _record_round(self, round_):
        self._last_round_id = round_.round_id
        row = {"job_id": self.job_id, "round_id": round_.round_id, "leader": self.leader}
        if round_.phase is Phase.PUBLISHED:
            self.publication_times.append(round_.phase_started_at)
            seconds = self.list_round_seconds()[-1:]
            row |= {"update_count": round_.update_count, "seconds": round(sum(seconds), 2)}
        else:
            self.abandoned_count += 1
            row["abandon_reason"] = round_.abandon_reason
        print(json.dumps(row), flush=True)


def parse_cohorts(text):
    """`2x600,1x50` is [600, 600, 50]."""
    try:
        pairs = [tuple(map(int, item.split("x"))) for item in text.split(",")]
        sizes = [size for count, size in pairs for _ in range(count)]
    except ValueError:
        sizes = []
    if not sizes or min(sizes) < 2:
        raise typer.BadParameter(
            f"--cohorts is {text!r}; expected COUNTxSIZE, such as 3x2000,6x667"
        )
    return sizes


def create_language(job_id, cohort_size, seed, job_settings, scenario_settings):
    fleet = {"seed": seed, "available_count": _AVAILABLE_PER_INVITED * cohort_size}
    return Language(
        job_id,
        parse_settings(job_settings, JobConfig, cohort_size=cohort_size),
        parse_settings(scenario_settings, Scenario, deltas="synthetic", **fleet),
    )


async def create_jobs(operator, languages, model):
    for start in range(0, len(languages), _CREATION_BATCH_SIZE):
        batch = languages[start : start + _CREATION_BATCH_SIZE]
        await asyncio.gather(*(operator.create_job(x.job_id, x.config, model) for x in batch))


async def create_simulations(cluster, languages, has_stored_state, host_index=0, host_count=1):
    """Return this host's share of the phones. The hosts take the processes in turn."""
    simulations, earlier_count = [], 0
    for language in languages:
        job_id, scenario = language.job_id, language.scenario
        target = Target(cluster.device_urls, job_id, cluster.device_key, cluster.ca_file)
        if has_stored_state:
            period_seconds = estimate_period(scenario, language.config)
            slots = await read_stored_slots(cluster, job_id, period_seconds)
            target = replace(target, stored_slots=slots)
        count = math.ceil(language.config.cohort_size / _INVITED_PER_PROCESS)
        if indices := range((host_index - earlier_count) % host_count, count, host_count):
            simulations.append(Simulation(scenario, target, count, indices))
        earlier_count += count
    return simulations


@contextlib.asynccontextmanager
async def run_languages(operator, languages, simulations):
    """Run `simulations`, and follow and finally stop the jobs. The value meters the phones."""
    meter = LoadMeter(lambda: [i for item in simulations for i in item.get_process_ids()])
    async with asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(meter.sample_utilization()),
            *(group.create_task(item.run()) for item in simulations),
            *(group.create_task(item.follow_job(operator)) for item in languages),
        ]
        yield meter
        for task in tasks:
            task.cancel()
    await asyncio.gather(*(operator.stop_job(language.job_id) for language in languages))


async def wait_for_versions(languages, versions, timeout_seconds):
    """Return whether each language reached its item of `versions`, with no gap of the timeout."""
    pending = {
        item.job_id: (item, version) for item, version in zip(languages, versions, strict=True)
    }
    progress_times = {}
    while pending:
        for job_id, (language, version) in list(pending.items()):
            count = len(language.publication_times)
            started_at = progress_times.setdefault((job_id, count), time.monotonic())
            if count >= version:
                del pending[job_id]
            elif time.monotonic() > started_at + timeout_seconds:
                return False
        await asyncio.sleep(_POLL_SECONDS / 4)
    return True


async def measure_recovery(languages, round_count, timeout_seconds):
    """Call at the moment of a region's loss."""
    earlier = [language.list_round_seconds() for language in languages]
    abandoned_count = sum(language.abandoned_count for language in languages)
    versions = [len(item.publication_times) + _RECOVERY_VERSION_COUNT for item in languages]
    has_recovered = all(earlier) and await wait_for_versions(languages, versions, timeout_seconds)
    delays = (
        max(language.list_round_seconds()[len(seconds) :][:_RECOVERY_VERSION_COUNT])
        - statistics.median(seconds[-round_count:])
        for language, seconds in zip(languages, earlier, strict=True)
    )
    return {
        "region_loss_delay_seconds": round(max(delays), 1) if has_recovered else None,
        "region_loss_abandoned_count": sum(item.abandoned_count for item in languages)
        - abandoned_count,
    }
