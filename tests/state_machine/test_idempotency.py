"""The reply to a command with a used idempotency key matches what has happened."""

import asyncio
import itertools

import msgspec
import pytest

from rookfl.coordinator.leader import maintenance
from rookfl.protocol.errors import RefusalError
from rookfl.protocol.evaluations import EvaluationRequest, VersionReference
from rookfl.protocol.operator import NewRelease, Rollout, Withdrawal
from rookfl.storage.state import records
from rookfl.storage.state.job_records import load_job
from tests.state_machine.deletion_steps import MODEL, run_command
from tests.state_machine.devices import JOB_ID
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG

# Each succeeds after those before it. The last item is the argument.
COMMANDS = [
    ("commands", "set_state", "paused"),
    ("commands", "set_state", "running"),
    ("commands", "update_config", {"deadline_seconds": 9}),
    ("commands", "update_config", {"deadline_seconds": 10}),
    ("commands", "roll_back", 0),
    ("commands", "roll_back", 1),
    ("retention", "pin_version", 0),
    ("retention", "unpin_version", 0),
    ("retention", "prune_models", 0),
    ("releases", "release_version", NewRelease(0, percentage=10, skip_gate=True)),
    ("releases", "extend_rollout", Rollout(1, 20)),
    ("releases", "extend_rollout", Rollout(1, 30)),
    ("releases", "withdraw_release", Withdrawal(1)),
    ("evaluations", "start_evaluation", EvaluationRequest(VersionReference(version=0))),
    ("evaluations", "start_evaluation", EvaluationRequest(VersionReference(version=1))),
    ("evaluations", "cancel_evaluation", 2),
    ("commands", "set_state", "stopped"),
]


async def send_command(environment, command, key):
    component, name, argument = command
    await run_command(environment, component, name, JOB_ID, key, argument)


def test_key_repeats_its_own_command_and_refuses_every_other():
    async def check_cluster(environment):
        for index, command in enumerate(COMMANDS):
            await send_command(environment, command, str(index))
        record = load_job(environment.values, JOB_ID)
        for (index, first), second in itertools.product(enumerate(COMMANDS), COMMANDS):
            if first is second:
                await send_command(environment, second, str(index))
            else:
                with pytest.raises(RefusalError, match=f"Idempotency-Key '{index}'"):
                    await send_command(environment, second, str(index))
        with pytest.raises(RefusalError, match="Idempotency-Key '0'"):
            await run_command(environment, "retention", "delete_job", JOB_ID, "0")
        assert load_job(environment.values, JOB_ID) == record

    run_scenario(check_cluster)


def test_repeated_command_does_not_change_a_later_job_with_the_same_id():
    async def delete_and_create_job(environment, key):
        await send_command(environment, ("commands", "set_state", "stopped"), f"stop {key}")
        await run_command(environment, "retention", "delete_job", JOB_ID, key)
        await run_command(environment, "commands", "create_job", JOB_ID, CONFIG, MODEL)

    async def check_cluster(environment):
        for index, command in enumerate(COMMANDS):
            await send_command(environment, command, str(index))
        # The tombstone lists fewer deletions.
        for index in range(65):
            await delete_and_create_job(environment, f"delete {index}")
        await send_command(environment, ("commands", "set_state", "paused"), "pause")
        record = load_job(environment.values, JOB_ID)
        for index, command in enumerate(COMMANDS):
            if command[1] == "start_evaluation":
                with pytest.raises(RefusalError, match="idempotency key"):
                    await send_command(environment, command, str(index))
            else:
                await send_command(environment, command, str(index))
        assert load_job(environment.values, JOB_ID) == record
        await send_command(environment, ("commands", "set_state", "stopped"), "stop")
        await run_command(environment, "retention", "delete_job", JOB_ID, "delete 0")
        assert records.JOB_PREFIX + JOB_ID in environment.values

    run_scenario(check_cluster)


def test_key_without_a_digest_still_repeats_its_command():
    async def check_cluster(environment):
        key = records.format_command_key(JOB_ID, "stored by 0.4.0")
        environment.values[key] = msgspec.msgpack.encode(True)
        await send_command(environment, ("commands", "roll_back", 0), "stored by 0.4.0")
        assert load_job(environment.values, JOB_ID).latest.version == 0

    run_scenario(check_cluster)


def test_every_coordinator_has_the_effect_when_a_repeated_command_returns():
    async def check_cluster(environment):
        async def roll_back(host, key):
            await asyncio.sleep(environment.rng.uniform(0, 0.2))
            await host.service.commands.roll_back(JOB_ID, key, 0)
            return host.view.snapshot.jobs[JOB_ID].latest.version

        for version in range(1, 40):
            hosts = environment.get_hosts("coordinator")
            tasks = [host.process.spawn(roll_back(host, str(version))) for host in hosts]
            assert await asyncio.gather(*tasks) == [version] * len(hosts)

    run_scenario(check_cluster)


def test_only_the_oldest_keys_expire_and_are_then_refused(monkeypatch):
    monkeypatch.setattr(maintenance, "_COMMAND_KEY_COUNT", 20)

    async def check_cluster(environment):
        # The order of the commands is not that of their keys.
        keys = [str(index) for index in reversed(range(maintenance._COMMANDS_PER_EXPIRY))]
        for key in keys:
            await send_command(environment, ("commands", "set_state", "paused"), key)
        await asyncio.sleep(10)
        prefix = records.format_command_prefix(JOB_ID)
        expected = {records.format_command_key(JOB_ID, key) for key in keys[-20:]}
        assert {key for key in environment.values if key.startswith(prefix)} == expected

        for key in keys[:-20]:
            with pytest.raises(RefusalError, match="has already taken effect"):
                await send_command(environment, ("commands", "set_state", "paused"), key)
        await send_command(environment, ("commands", "set_state", "running"), "new")

    run_scenario(check_cluster)


def test_keys_of_jobs_that_are_deleted_after_few_commands_expire(monkeypatch):
    monkeypatch.setattr(maintenance, "_COMMAND_KEY_COUNT", 5)

    async def check_cluster(environment):
        for index in range(10):
            if index:
                await run_command(environment, "commands", "create_job", JOB_ID, CONFIG, MODEL)
            await send_command(environment, ("commands", "set_state", "stopped"), f"stop {index}")
            await asyncio.sleep(1)
            await run_command(environment, "retention", "delete_job", JOB_ID, f"delete {index}")
        await asyncio.sleep(10)
        prefix = records.format_command_prefix(JOB_ID)
        assert sum(key.startswith(prefix) for key in environment.values) == 5

        await run_command(environment, "commands", "create_job", JOB_ID, CONFIG, MODEL)
        with pytest.raises(RefusalError, match="has already taken effect"):
            await send_command(environment, ("commands", "set_state", "stopped"), "stop 0")

    run_scenario(check_cluster)
