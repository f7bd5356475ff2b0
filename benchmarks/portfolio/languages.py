"""One job and one fleet per language, and the times at which the jobs publish."""

import asyncio
import bisect
import contextlib
import itertools
import json
import math
import statistics
import time
from collections import Counter
from dataclasses import dataclass, field, replace
from typing import Annotated

import typer

from benchmarks.command_line import parse_settings
from rookfl.core.config import JobConfig
from rookfl.core.records.rounds import Phase
from rookfl.protocol.errors import ProtocolError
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
_STOP_TIMEOUT_SECONDS = 30

StartIntervalOption = Annotated[
    float, typer.Option(min=0, help="Between the jobs' first phones. The last job starts first.")
]


@dataclass
class Language:
    job_id: str
    config: JobConfig
    scenario: Scenario
    # The leader's Unix time of each version from 1, so that a slow read adds nothing.
    publication_times: list[float] = field(default_factory=list)
    abandonment_times: list[float] = field(default_factory=list)
    leader: str | None = None
    _last_round_id: int = 0

    def list_round_seconds(self):
        """The item at index `i` is the time from version `i + 1` to the next."""
        return [end - start for start, end in itertools.pairwise(self.publication_times)]

    def get_mean_seconds(self, round_count):
        """Later rounds do more work, so every job is timed at the same version numbers."""
        seconds = self.list_round_seconds()[WARMUP_COUNT - 1 :][:round_count]
        return statistics.mean(seconds) if len(seconds) == round_count else None

    def count_versions_before(self, unix_time):
        return bisect.bisect(self.publication_times, unix_time)

    def compute_loss_delay(self, loss_unix_time, round_count):
        """Return None without a complete round before the loss, or without the recovery."""
        if (index := self.count_versions_before(loss_unix_time) - 1) < 1:
            return None
        seconds = self.list_round_seconds()
        earlier, later = seconds[:index][-round_count:], seconds[index:][:_RECOVERY_VERSION_COUNT]
        if len(later) < _RECOVERY_VERSION_COUNT:
            return None
        return round(max(later) - statistics.median(earlier), 1)

    async def follow_job(self, operator):
        while True:
            with report_errors(self.job_id):
                job = await operator.get_job(self.job_id)
                self.leader = job.leader or self.leader
                for round_ in job.ended_rounds:
                    if round_.round_id > self._last_round_id:
                        self._record_round(round_)
            await asyncio.sleep(_POLL_SECONDS)

    def _record_round(self, round_):
        self._last_round_id = round_.round_id
        row = {"job_id": self.job_id, "round_id": round_.round_id, "leader": self.leader}
        row["unix_time"] = round(round_.ended_unix_time, 1)
        if round_.phase is Phase.PUBLISHED:
            self.publication_times.append(round_.ended_unix_time)
            seconds = self.list_round_seconds()[-1:]
            row |= {"update_count": round_.update_count, "seconds": round(sum(seconds), 2)}
        else:
            self.abandonment_times.append(round_.ended_unix_time)
            row["abandon_reason"] = round_.abandon_reason
        print(json.dumps(row), flush=True)


@contextlib.contextmanager
def report_errors(job_id):
    """A run must also report on a cluster that does not answer."""
    try:
        yield
    except (ProtocolError, TimeoutError) as error:
        print(json.dumps({"job_id": job_id, "error": repr(error)}), flush=True)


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
    """Return this host's share of the phones, by start position. Hosts take processes in turn."""
    simulations, earlier_count = {}, 0
    for position, language in enumerate(reversed(languages)):
        job_id, scenario = language.job_id, language.scenario
        target = Target(cluster.device_urls, job_id, cluster.device_key, cluster.ca_file)
        if has_stored_state:
            period_seconds = estimate_period(scenario, language.config)
            slots = await read_stored_slots(cluster, job_id, period_seconds)
            target = replace(target, stored_slots=slots)
        count = math.ceil(language.config.cohort_size / _INVITED_PER_PROCESS)
        if indices := range((host_index - earlier_count) % host_count, count, host_count):
            simulations[position] = Simulation(scenario, target, count, indices)
        earlier_count += count
    return simulations


def list_process_ids(simulations):
    return [pid for simulation in simulations.values() for pid in simulation.get_process_ids()]


@contextlib.asynccontextmanager
async def run_tasks(*coroutines):
    async with asyncio.TaskGroup() as group:
        tasks = list(map(group.create_task, coroutines))
        yield
        for task in tasks:
            task.cancel()


@contextlib.asynccontextmanager
async def run_phones(simulations, start_interval_seconds=0.0):
    """The value meters the phones' processes."""

    async def run_simulation(position, simulation):
        await asyncio.sleep(position * start_interval_seconds)
        await simulation.run()

    meter = LoadMeter(lambda: list_process_ids(simulations))
    runs = itertools.starmap(run_simulation, simulations.items())
    async with run_tasks(meter.sample_utilization(), *runs):
        yield meter


@contextlib.asynccontextmanager
async def follow_jobs(operator, languages):
    """Record the jobs' rounds, and finally stop the jobs."""

    async def stop_job(job_id):
        with report_errors(job_id):
            await asyncio.wait_for(operator.stop_job(job_id), _STOP_TIMEOUT_SECONDS)

    async with run_tasks(*(language.follow_job(operator) for language in languages)):
        yield
    await asyncio.gather(*(stop_job(language.job_id) for language in languages))


async def wait_for_versions(languages, get_version, timeout_seconds):
    """Return whether each language reached `get_version(language)` without a gap of the timeout."""

    async def wait_for_language(language):
        progress_times = {}
        while (count := len(language.publication_times)) < get_version(language):
            started_at = progress_times.setdefault(count, time.monotonic())
            if time.monotonic() > started_at + timeout_seconds:
                return False
            await asyncio.sleep(_POLL_SECONDS / 4)
        return True

    return all(await asyncio.gather(*map(wait_for_language, languages)))


async def wait_for_recovery(languages, loss_unix_time, timeout_seconds):
    def get_version(language):
        return language.count_versions_before(loss_unix_time) + _RECOVERY_VERSION_COUNT

    await wait_for_versions(languages, get_version, timeout_seconds)


def count_leaders(languages):
    """Return the number of jobs by the name of their leader."""
    return Counter(language.leader for language in languages if language.leader)


def count_abandonments(languages, start_unix_time=0.0):
    return sum(when > start_unix_time for item in languages for when in item.abandonment_times)


def summarize_loss(languages, loss_unix_time, round_count):
    delays = {x.job_id: x.compute_loss_delay(loss_unix_time, round_count) for x in languages}
    is_complete = None not in delays.values()
    return {
        "region_loss_delays": delays,
        "region_loss_delay_seconds": max(delays.values()) if is_complete else None,
        "region_loss_abandoned_count": count_abandonments(languages, loss_unix_time),
    }
