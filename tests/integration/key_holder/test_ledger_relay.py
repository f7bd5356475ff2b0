"""A noised attempt copies the budget ledgers to a key holder that has lost its disk."""

import asyncio
import secrets

import pytest

from rookfl.core.masking.descriptor import Attempt
from rookfl.core.masking.noise_plans import NoiseBudget, NoisePlan, NoiseSeries
from rookfl.key_holder.endorsement_counts import DATABASE_FILE, EndorsementCounts
from rookfl.key_holder.ledger_recovery import LedgerRow, PageContent
from rookfl.node.key_holders.client import AttemptLostError, open_key_holder_client
from rookfl.node.key_holders.monitor import KeyHolderMonitor
from rookfl.protocol.errors import UnavailableError
from testkit.key_holders import HolderCluster
from testkit.waiting import poll_until

BUDGET = NoiseBudget({"a": NoiseSeries(99, 99, 1.0)})
# The lists have 3 MiB, which is three pages.
LIST_COUNT, DEVICE_COUNT = 6, 65_536


def open_counts(cluster, index):
    path = cluster.directory / cluster.key_holder_names[index] / "data" / DATABASE_FILE
    path.parent.mkdir(exist_ok=True)
    return EndorsementCounts(path)


async def wait_for_first_holder(monitor, is_expected):
    async def find_status():
        return next((x for x in monitor.list_statuses() if x.name == "key-holder-0"), None)

    return await poll_until(find_status, lambda status: status and is_expected(status))


async def test_attempt_waits_for_two_ledgers_of_several_pages(tmp_path):
    cluster = HolderCluster.create(tmp_path, use_key_holders=True)
    rows = [
        LedgerRow("job", "a", index, BUDGET.encode(), secrets.token_bytes(8 * DEVICE_COUNT))
        for index in range(1, LIST_COUNT + 1)
    ]
    for index in 1, 2:
        open_counts(cluster, index).insert_ledger_page(3, PageContent(("", "", -1), rows))
    names, arguments = cluster.key_holder_names, (Attempt("job", 1, 0, "model"), 1000, "")
    noise = NoisePlan(BUDGET, "a", 1)

    with cluster:
        async with open_key_holder_client(cluster.read_node_config("coordinator-0")) as client:
            for name in names[2:]:
                await asyncio.to_thread(cluster.stop_node, name)
            with pytest.raises(UnavailableError, match="cannot copy two budget ledgers") as caught:
                await client.create_attempt_keys(*arguments, noise)
            assert not isinstance(caught.value, AttemptLostError)
            monitor = KeyHolderMonitor(client)
            async with asyncio.TaskGroup() as tasks:
                task = tasks.create_task(monitor.run())
                status = await wait_for_first_holder(monitor, lambda x: x.public_key)
                task.cancel()
            assert not status.is_ready
            assert "two budget ledgers" in status.problem
            await asyncio.to_thread(cluster.start_node, names[2])
            await asyncio.to_thread(cluster.wait_until_ready, names[:3])

            async def try_create_keys():
                # As for the leader, a busy holder only delays the attempt.
                try:
                    return await client.create_attempt_keys(*arguments, noise)
                except AttemptLostError:
                    raise
                except UnavailableError:
                    return None

            created = await poll_until(try_create_keys, bool)
            async with asyncio.TaskGroup() as tasks:
                task = tasks.create_task(monitor.run())
                await wait_for_first_holder(monitor, lambda x: x.is_ready)
                task.cancel()

    assert [key.holder_index for key in created.keys] == [0, 1, 2]
    last_index, participants = open_counts(cluster, 0).read_budget("job", created.noise)
    assert (last_index, created.noise.index) == (LIST_COUNT, LIST_COUNT + 1)
    assert len(participants.sorted_tags) == LIST_COUNT * DEVICE_COUNT
