"""Operators' commands change a job while the leader's writes are queued, on the virtual clock."""

import asyncio
import itertools

import pytest
from msgspec import structs

from rookfl.coordinator.leader.publishing import RoundPublisher
from rookfl.coordinator.leader.writer import JobWriter
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.records import JOB_PREFIX
from tests.state_machine.devices import JOB_ID, Device, History
from tests.state_machine.environment import NODE_TIMEOUT_SECONDS
from tests.state_machine.scenarios import get_leader_host, run_scenario
from tests.state_machine.schedule import DEVICE_COUNT

TRANSACTION_SECONDS = 0.2
QUEUED_COMMIT_COUNT = 4


def get_follower_commands(environment):
    leader = get_leader_host(environment)
    follower = next(host for host in environment.get_hosts("coordinator") if host is not leader)
    return follower.service.commands


def fill_commit_queue(host):
    """Return a list that receives each job record that `host` sends from now on."""
    run_transaction, sent_records = host.view.store.run_transaction, []

    async def run_slow_transaction(transaction):
        if record := transaction.puts.get(JOB_PREFIX + JOB_ID):
            sent_records.append(record)
        await asyncio.sleep(TRANSACTION_SECONDS)
        return await run_transaction(transaction)

    async def repeat_commit():
        while True:
            await host.view.commit(host.view.snapshot.get_expected(JOB_PREFIX + JOB_ID), {})

    host.view.store.run_transaction = run_slow_transaction
    for _ in range(QUEUED_COMMIT_COUNT):
        host.process.spawn(repeat_commit())
    return sent_records


def start_devices(environment):
    devices = [Device(environment, History(), str(index)) for index in range(DEVICE_COUNT)]
    return [asyncio.create_task(device.run()) for device in devices]


async def wait_for_version(view, version):
    while view.snapshot.jobs[JOB_ID].latest.version < version:
        await view.events.changed.wait()


def test_job_publishes_although_commands_come_faster_than_the_queue_drains():
    async def check_cluster(environment):
        leader, commands = get_leader_host(environment), get_follower_commands(environment)

        async def repeat_command():
            for index in itertools.count():
                await commands.set_state(JOB_ID, f"key-{index}", "running")
                await asyncio.sleep(QUEUED_COMMIT_COUNT * TRANSACTION_SECONDS)

        fill_commit_queue(leader)
        tasks = [asyncio.create_task(repeat_command()), *start_devices(environment)]
        await wait_for_version(leader.view, 1)
        assert not any(task.done() for task in tasks)

    run_scenario(check_cluster, timeout_seconds=120)


def test_error_of_a_round_that_a_rollback_ended_is_not_sent(monkeypatch):
    async def check_cluster(environment):
        leader, step_started = get_leader_host(environment), asyncio.Event()

        async def fail_after_rollback(*_):
            monkeypatch.undo()
            step_started.set()
            await wait_for_version(leader.view, 1)
            raise UnavailableError("the round has ended")

        monkeypatch.setattr(RoundPublisher, "finish_drain", fail_after_rollback)
        tasks = start_devices(environment)
        await step_started.wait()
        sent_records = fill_commit_queue(leader)
        # Only the error of a step that has taken this long becomes a `blocked_reason`.
        await asyncio.sleep(3 * NODE_TIMEOUT_SECONDS)
        await get_follower_commands(environment).roll_back(JOB_ID, "key", 0)
        await wait_for_version(leader.view, 2)
        assert sent_records
        assert not any(b"the round has ended" in record for record in sent_records)
        assert not any(task.done() for task in tasks)

    run_scenario(check_cluster)


@pytest.mark.parametrize("has_command", [False, True])
def test_queued_write_is_sent_only_if_the_record_is_unchanged(has_command):
    async def check_cluster(environment):
        leader = get_leader_host(environment)
        view, sent_records = leader.view, fill_commit_queue(leader)
        snapshot = await view.commit({}, {})
        changed = structs.replace(snapshot.jobs[JOB_ID], blocked_reason="queued write")
        async with asyncio.TaskGroup() as task_group:
            writer = JobWriter(view, view.store, task_group)
            task_group.create_task(writer.commit_job(snapshot, changed))
            if has_command:
                await get_follower_commands(environment).set_state(JOB_ID, "key", "paused")
        assert any(b"queued write" in record for record in sent_records) != has_command

    run_scenario(check_cluster)
