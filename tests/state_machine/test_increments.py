"""Checkpoints that reach their replicas as uploads, on the virtual clock."""

import asyncio

import msgspec
import numpy as np
import pytest
from msgspec import structs

from rookfl.aggregator.shards import checkpoints, increments
from rookfl.aggregator.shards.increments import Increment
from rookfl.core.rounds.nodes import get_node_name
from rookfl.node.peers.tasks import CloseShard, PutCheckpoint, PutIncrement
from rookfl.protocol.encodings import encode_quantized
from tests.state_machine import round_steps, schedule
from tests.state_machine.environment import Connection
from tests.state_machine.round_steps import (
    JOB_ID,
    assert_round_publishes,
    open_round,
    read_snapshot,
    upload_updates,
    wait_until,
)
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import run_schedule

VALUE_COUNT = 2**16
DELTA = {"weights": np.random.default_rng(0).normal(0, 1e-3, VALUE_COUNT).astype(np.float32)}


def record_requests(monkeypatch, change_request=lambda request: request):
    """The result lists each checkpoint or increment, with its target and its reply."""
    call, records = Connection.call, []

    async def record_call(connection, peer_url, request):
        if not isinstance(request, PutCheckpoint):
            return await call(connection, peer_url, request)
        reply = await call(connection, peer_url, change_request(request))
        records.append((request, peer_url, reply))
        return reply

    monkeypatch.setattr(Connection, "call", record_call)
    return records


def use_encoding(monkeypatch, encoding):
    monkeypatch.setattr(schedule, "PARAMETER_COUNT", VALUE_COUNT)
    monkeypatch.setattr(round_steps, "BODY", encode_quantized(DELTA, encoding, ()))


async def check_failover(environment):
    """The round is published only if the replica's copy has every update with a receipt."""
    *devices, last = await open_round(environment, max_shard_count=1)
    for device in devices:
        await upload_updates(environment, [device])
    [head] = read_snapshot(environment).shard_heads[JOB_ID]
    environment.hosts[get_node_name(head.owner)].process.kill()
    await asyncio.sleep(6)
    url = get_node_name(head.holders[1]) + "/"
    await upload_updates(environment, [(last[0], structs.replace(last[1], update_url=url))])
    await assert_round_publishes(environment)


def test_few_small_uploads_are_replicated_instead_of_the_sum(monkeypatch):
    use_encoding(monkeypatch, "int4")
    records = record_requests(monkeypatch)
    run_scenario(check_failover)
    first_epoch = [(request, reply) for request, _, reply in records if request.epoch == 0]
    assert len(first_epoch) == 5
    for request, reply in first_epoch:
        assert type(request) is PutIncrement
        assert reply
        assert len(request.content) < len(round_steps.BODY) + 20_000 < 2 * VALUE_COUNT


def test_sum_that_is_replicated_in_parts_survives_its_owner(monkeypatch):
    monkeypatch.setattr(checkpoints, "_MIN_PART_SIZE", 1000)
    use_encoding(monkeypatch, "float32")
    monkeypatch.setattr(increments, "_BYTES_PER_VALUE", 0)
    records = record_requests(monkeypatch)
    run_scenario(check_failover)
    assert PutCheckpoint not in {type(request) for request, *_ in records}


def test_sum_is_replicated_if_the_uploads_are_larger(monkeypatch):
    async def check_cluster(environment):
        await upload_updates(environment, await open_round(environment, max_shard_count=1))
        await assert_round_publishes(environment)

    use_encoding(monkeypatch, "float32")
    records = record_requests(monkeypatch)
    run_scenario(check_cluster)
    assert {type(request) for request, *_ in records} == {PutCheckpoint}


@pytest.mark.parametrize("changes", [{"uploads": []}, {"base_digest": "unknown"}])
def test_replica_refuses_an_increment_that_gives_another_sum(monkeypatch, changes):
    def change_request(request):
        if type(request) is PutCheckpoint or request.epoch:
            return request
        increment = structs.replace(
            msgspec.msgpack.decode(request.content, type=Increment), **changes
        )
        return structs.replace(request, content=msgspec.msgpack.encode(increment))

    use_encoding(monkeypatch, "int4")
    records = record_requests(monkeypatch, change_request)
    run_scenario(check_failover)
    replies = {(type(request), bool(reply)) for request, _, reply in records if not request.epoch}
    assert replies == {(PutIncrement, False), (PutCheckpoint, True)}


def test_cancelled_close_request_keeps_the_uploads_of_the_last_increment(monkeypatch):
    async def check_cluster(environment):
        [device, *_] = await open_round(environment, max_shard_count=1)
        [head] = read_snapshot(environment).shard_heads[JOB_ID]
        service = environment.hosts[get_node_name(head.owner)].service
        copy_checkpoint, is_copying = service._checkpoints.copy_checkpoint, asyncio.Event()

        async def copy_slowly(parts):
            is_copying.set()
            await asyncio.sleep(0.1)
            return await copy_checkpoint(parts)

        service._checkpoints.copy_checkpoint = copy_slowly
        upload_task = asyncio.create_task(upload_updates(environment, [device]))
        [(shard, _)] = [item for key, item in service.shards._shards.items() if key[0] == JOB_ID]
        await wait_until(lambda: shard.is_loaded and shard.count_updates()[0])
        request = CloseShard(JOB_ID, head.round_id, head.index, head.epoch)
        close_task = asyncio.create_task(service.handle_peer_request(request))
        await is_copying.wait()
        assert close_task.cancel()
        await upload_task

    use_encoding(monkeypatch, "int4")
    # Only the drain starts a commit.
    monkeypatch.setattr(
        "rookfl.aggregator.shards.shard.get_commit_delay",
        lambda state, _: 0 if state.is_urgent else None,
    )
    records = record_requests(monkeypatch)
    run_scenario(check_cluster)
    assert [(type(request), bool(reply)) for request, _, reply in records] == [(PutIncrement, True)]


def test_receipt_does_not_wait_for_a_replica_that_is_loading_the_round(monkeypatch):
    async def check_cluster(environment):
        devices = await open_round(environment, max_shard_count=1)
        [head] = read_snapshot(environment).shard_heads[JOB_ID]
        for host in environment.get_hosts("aggregator"):
            if host.name != get_node_name(head.owner):
                host.service._rounds.load_round = lambda *_: asyncio.Event().wait()
        async with asyncio.timeout(1):
            await upload_updates(environment, devices[:1])

    use_encoding(monkeypatch, "int4")
    records = record_requests(monkeypatch)
    run_scenario(check_cluster)
    replies = [(type(request), bool(reply)) for request, _, reply in records]
    assert replies == [(PutIncrement, False), (PutCheckpoint, True)]


@pytest.mark.parametrize("seed", range(10))
def test_schedules_with_only_increments_keep_every_invariant(monkeypatch, seed):
    monkeypatch.setattr(increments, "_BYTES_PER_VALUE", 2**20)
    monkeypatch.setattr(
        Increment, "encode_if_smaller", lambda item, _: msgspec.msgpack.encode(item)
    )
    records = record_requests(monkeypatch)
    assert len(run_schedule(seed).versions) > 1
    assert any(type(request) is PutIncrement and reply for request, _, reply in records)
    assert all(url.startswith("aggregator") for _, url, _ in records)
