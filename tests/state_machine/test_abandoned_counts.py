"""A round that is abandoned while its shards commit counts every update with a receipt."""

import asyncio

import pytest

from rookfl.coordinator.leader.closing import RoundCloser
from rookfl.storage.state import records
from tests.state_machine.environment import Connection, decode_snapshot
from tests.state_machine.invited_fleet import JOB_ID, Fleet, run_fleet

DEVICE_COUNT = 100


@pytest.mark.parametrize("command", [("roll_back", 0), ("set_state", "stopped"), None], ids=str)
def test_update_count_covers_every_receipt(monkeypatch, command):
    report_update, run_transaction, receipts = Fleet._report_update, Connection.run_transaction, []

    async def report_in_turn(fleet, device_id, assignment):
        await asyncio.sleep(0.1 * int(device_id))
        await report_update(fleet, device_id, assignment)
        receipts.append(assignment.round_id)

    async def delay_job_write(connection, transaction):
        """A shard commits during each such transaction."""
        await asyncio.sleep(0.5 * (records.JOB_PREFIX + JOB_ID in transaction.puts))
        return await run_transaction(connection, transaction)

    async def check_fleet(fleet):
        def get_update_count():
            return decode_snapshot(fleet.environment.values).get_progress(JOB_ID).update_count

        fleet.add_devices(DEVICE_COUNT)
        await fleet.wait_until(lambda _: receipts and get_update_count() >= 5)
        monkeypatch.setattr(Connection, "run_transaction", delay_job_write)
        if command:
            await fleet.run_command(*command)
        else:
            monkeypatch.setattr(RoundCloser, "find_lost_shard", lambda *_: "a shard is lost")
        [ended] = (await fleet.wait_until(lambda job: job.ended_rounds)).ended_rounds
        await asyncio.sleep(1)

        assert receipts.count(ended.round_id) <= ended.update_count
        assert ended.update_count < DEVICE_COUNT / 2, "the uploads have starved the abandonment"

    monkeypatch.setattr(Fleet, "_report_update", report_in_turn)
    sizes = dict.fromkeys(["cohort_size", "max_cohort_size", "quorum"], DEVICE_COUNT)
    run_fleet(check_fleet, **sizes)
