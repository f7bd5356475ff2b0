"""A device's latency and its check-in rate do not change whether it is invited."""

import asyncio
import itertools

import msgspec
import numpy as np
import pytest

from rookfl.core.devices import selection
from rookfl.protocol.device import Assignment, CheckIn, Rejection
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG

JOB_ID = "paced"
PAIR_COUNT = 100
COHORT_SIZE = 20
# The first selection starts before the devices have a retry window.
ROUND_IDS = range(2, 10)
EAGER_INTERVAL_SECONDS = 0.2


@pytest.fixture(autouse=True)
def pair_devices(monkeypatch):
    """Give the devices `N/eager` and `N/polite` equal slots and adjacent pseudonyms."""
    hash_device = selection.hash_device

    def hash_pair(job_key, purpose, number, device_id):
        index, _, group = device_id.partition("/")
        # `job_key` has a random salt.
        return hash_device(b"job key", purpose, number, index)[:-1] + group[:1].encode()

    monkeypatch.setattr(selection, "hash_device", hash_pair)


async def run_device(check_ins, index, group, latency_seconds, invitations):
    request = CheckIn()
    while True:
        reply = await check_ins.check_in(JOB_ID, f"{index}/{group}", request)
        if isinstance(reply, Assignment):
            request = CheckIn(completed_round_id=reply.round_id)
            if reply.round_id in ROUND_IDS:
                invitations[group].add((reply.round_id, index))
        if isinstance(reply, Assignment | Rejection):
            # Rounding could otherwise end the sleep just before the slot.
            delay_seconds = reply.retry.min_seconds + 1e-6
            if group == "eager":
                await asyncio.sleep(min(delay_seconds, EAGER_INTERVAL_SECONDS))
            else:
                await asyncio.sleep(delay_seconds + latency_seconds)


def check_equal_invitations(
    latency_seconds=0, period_seconds=8, window_seconds=1, host_count=3, event_delay_seconds=None
):
    invitations = {"eager": set(), "polite": set()}

    async def run_rounds(environment):
        config = msgspec.structs.replace(
            CONFIG,
            cohort_size=COHORT_SIZE,
            max_cohort_size=COHORT_SIZE,
            deadline_seconds=3,
            selection_timeout_seconds=30,
            check_in_period_seconds=period_seconds,
            selection_window_seconds=window_seconds,
        )
        commands = environment.get_hosts("coordinator")[0].service.commands
        await commands.create_job(JOB_ID, config, {"weights": np.zeros(4, np.float32)})
        hosts = environment.get_hosts("aggregator")
        environment.event_delays = {host.name: event_delay_seconds for host in hosts}
        tasks = []
        for index, group in itertools.product(range(PAIR_COUNT), invitations):
            check_ins = hosts[index % host_count].service.check_ins
            device = run_device(check_ins, index, group, latency_seconds, invitations)
            tasks.append(asyncio.create_task(device))
        view = hosts[0].view
        while not (await view.get_job(JOB_ID)).has_round_ended(ROUND_IDS[-1]):
            await view.events.changed.wait()
        assert not any(task.done() for task in tasks)

    run_scenario(run_rounds)
    assert invitations["polite"] == invitations["eager"]
    assert len(invitations["polite"]) == len(ROUND_IDS) * COHORT_SIZE / 2


def test_slot_before_the_aggregator_knows_the_selection_counts_for_no_device():
    # No event of the watch arrives during the scenario.
    check_equal_invitations(event_delay_seconds=3600)


@pytest.mark.parametrize("window_seconds", [1, 5])
def test_late_device_is_invited_like_an_eager_one(window_seconds):
    check_equal_invitations(latency_seconds=1.9, window_seconds=window_seconds)


def test_device_that_arrives_after_its_second_slot_counts_from_the_first():
    check_equal_invitations(latency_seconds=1, period_seconds=1)


def test_eager_device_gains_nothing_by_returning_to_a_full_pool():
    check_equal_invitations(window_seconds=5, host_count=1)
