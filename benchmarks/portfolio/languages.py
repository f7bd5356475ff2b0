"""One job and one fleet per language, and the times at which the jobs publish."""

import asyncio
import contextlib
import itertools
import json
import math
import statistics
import time
from dataclasses import dataclass, field, replace

from rookfl.core.config import JobConfig
from rookfl.core.records.rounds import Phase
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.simulation import Simulation
from testkit.load.load_meter import LoadMeter
from testkit.stored_slots import estimate_period, read_stored_slots

# The cohorts of the first rounds are invited together.
WARMUP_COUNT = 3

_INVITED_PER_PROCESS = 500
_CREATION_BATCH_SIZE = 6
_POLL_SECONDS = 2.0


@dataclass
class Language:
    job_id: str
    config: JobConfig
    scenario: Scenario
    # The cluster's time of each version from 1, so that a slow read of the operator adds nothing.
    publication_times: list[float] = field(default_factory=list)
    has_stored_state: bool = True
    simulation: Simulation | None = None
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

    async def create_job(self, cluster, operator, model):
        await operator.create_job(self.job_id, self.config, model)
        target = Target(cluster.device_urls, self.job_id, cluster.device_key, cluster.ca_file)
        if self.has_stored_state:
            period_seconds = estimate_period(self.scenario, self.config)
            slots = await read_stored_slots(cluster, self.job_id, period_seconds)
            target = replace(target, stored_slots=slots)
        process_count = math.ceil(self.config.cohort_size / _INVITED_PER_PROCESS)
        self.simulation = Simulation(self.scenario, target, process_count)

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
        row = {"job_id": self.job_id, "round_id": round_.round_id}
        if round_.phase is Phase.PUBLISHED:
            self.publication_times.append(round_.phase_started_at)
            seconds = self.list_round_seconds()[-1:]
            row |= {"update_count": round_.update_count, "seconds": round(sum(seconds), 2)}
        else:
            self.abandoned_count += 1
            row["abandon_reason"] = round_.abandon_reason
        print(json.dumps(row), flush=True)


@contextlib.asynccontextmanager
async def run_languages(cluster, operator, languages, model):
    """Create the jobs and run their phones. The context's value meters those."""
    for batch in range(0, len(languages), _CREATION_BATCH_SIZE):
        items = languages[batch : batch + _CREATION_BATCH_SIZE]
        await asyncio.gather(*(item.create_job(cluster, operator, model) for item in items))
    meter = LoadMeter(lambda: [i for item in languages for i in item.simulation.get_process_ids()])
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(meter.sample_utilization())]
        for language in languages:
            tasks.append(group.create_task(language.simulation.run()))
            tasks.append(group.create_task(language.follow_job(operator)))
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
        await asyncio.sleep(_POLL_SECONDS)
    return True
