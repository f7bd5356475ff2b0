"""A coordinator limits the concurrent optimizer steps of large models."""

import asyncio
from collections import Counter

import pytest

from rookfl.coordinator.leader import derivation
from tests.state_machine.concurrent_jobs import run_jobs, wait_for_versions
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG, PRIVATE_CONFIG
from tests.state_machine.virtual_loop import current_process

JOB_IDS = [f"job-{index}" for index in range(4)]


def delay_steps(monkeypatch, get_seconds):
    """Return a list that receives the coordinator's count of running steps at each step's start."""
    to_thread, running_counts, counts = asyncio.to_thread, Counter(), []

    async def run_delayed(function, *arguments, **options):
        if "noise_key" in getattr(function, "keywords", ()):
            name = current_process.get().name
            running_counts[name] += 1
            counts.append(running_counts[name])
            try:
                await asyncio.sleep(get_seconds(function.keywords["config"]))
            finally:
                running_counts[name] -= 1
        return await to_thread(function, *arguments, **options)

    monkeypatch.setattr(derivation, "_MIN_PARALLEL_MODEL_SIZE", 0)
    monkeypatch.setattr(asyncio, "to_thread", run_delayed)
    return counts


@pytest.mark.parametrize("config", [CONFIG, PRIVATE_CONFIG], ids=["plain", "private"])
def test_two_steps_run_at_a_time(monkeypatch, config):
    async def check_cluster(environment):
        async with run_jobs(environment, *JOB_IDS, config=config):
            await asyncio.gather(*(wait_for_versions(environment, key, 1) for key in JOB_IDS))

    counts = delay_steps(monkeypatch, lambda _: 5)
    run_scenario(check_cluster)
    assert max(counts) == 2


def test_steps_that_never_end_block_no_other_job(monkeypatch):
    async def check_cluster(environment):
        async with (
            run_jobs(environment, *JOB_IDS[:2], config=PRIVATE_CONFIG),
            run_jobs(environment, JOB_IDS[2]),
        ):
            await wait_for_versions(environment, JOB_IDS[2], 3)

    counts = delay_steps(monkeypatch, lambda config: 10**6 if config.privacy else 0)
    run_scenario(check_cluster)
    assert max(counts) == 3
