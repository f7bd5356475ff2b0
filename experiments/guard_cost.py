"""The time of 30 rounds with and without the regression guard (journal/paired-guard.md).

The real leader and aggregators run on a virtual clock, so the result omits their CPU time. A phone
leaves after one assignment, so each one that scores is lost to training.
"""

import asyncio
import itertools

import typer

from rookfl.core.config import JobConfig
from rookfl.core.records.quality import ALL_DEVICES
from tests.state_machine.invited_fleet import JOB_ID
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job
from tests.state_machine.steered_fleet import LeavingFleet

# The first periodic check starts at version 20, and the second at 40.
_FIRST_VERSION, _LAST_VERSION = 10, 40
_WORK_SECONDS, _RAMP_SECONDS = 7.5, 40
_AVAILABLE_COHORT_COUNT = 8


def measure_rounds(cohort_size, action, seed):
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, JobConfig(cohort_size, regression_guard=action))
        fleet, count = (
            LeavingFleet(environment, _WORK_SECONDS),
            _AVAILABLE_COHORT_COUNT * cohort_size,
        )
        for index in range(count):
            phones = fleet.run_phones(f"{seed}/{index}", _RAMP_SECONDS * index / count)
            fleet.tasks[index] = asyncio.create_task(phones)
        times = []
        for version in (_FIRST_VERSION, _LAST_VERSION):
            while fleet.job.latest.version < version:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
            times.append(asyncio.get_running_loop().time())
        reference = fleet.job.guard.references.get(ALL_DEVICES)
        print(
            f"cohort {cohort_size}, seed {seed}, guard {action:5}: {times[1] - times[0]:.1f} s, "
            f"{dict(fleet.assignment_counts)}, reference {reference and reference.version}",
            flush=True,
        )

    run_scenario(check_cluster, timeout_seconds=3000)


def run_experiment(cohort_size: int = 600, seed_count: int = 3) -> None:
    for seed, action in itertools.product(range(seed_count), ("off", "pause")):
        measure_rounds(cohort_size, action, seed)


if __name__ == "__main__":
    typer.run(run_experiment)
