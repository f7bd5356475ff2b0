"""The last checkpoints reach the reducers as one sum per failure domain, and get no replica."""

import asyncio
from collections import Counter

import msgspec
import pytest

from rookfl.aggregator.shards import shard
from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.coordinator.leader import derivation
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records.rounds import Phase
from rookfl.node.peers import slices
from rookfl.node.peers.tasks import (
    GetCheckpoint,
    GetPartialSum,
    GetSlice,
    PartialSum,
    PutCheckpoint,
    ShardOwner,
    SumSlices,
)
from rookfl.protocol.errors import UnavailableError
from tests.state_machine import devices
from tests.state_machine import environment as environment_module
from tests.state_machine.budgeted_fleet import (
    BUDGETED_CONFIG,
    FINISHER_COUNT,
    JOB_ID,
    Fleet,
)
from tests.state_machine.environment import NODE_TIMEOUT_SECONDS, Connection
from tests.state_machine.reduction_faults import flip_bit, keep_reply, refuse_request
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job, run_schedule
from tests.state_machine.single_round import open_round

AGGREGATOR_COUNT = 6
DOMAINS = {f"aggregator-{index}": f"region-{index % 3}" for index in range(AGGREGATOR_COUNT)}
ROUND_COUNT = 3


@pytest.fixture(autouse=True)
def treat_job_as_large(monkeypatch):
    """Every aggregator has a shard, and no commit precedes the close."""
    monkeypatch.setattr(environment_module, "FAILURE_DOMAINS", DOMAINS)
    monkeypatch.setattr("rookfl.core.placement.job_aggregators._count_aggregators", lambda _: 6)
    monkeypatch.setattr(slices, "MAX_SLICE_LENGTH", 3)
    monkeypatch.setattr(derivation, "_MIN_PARALLEL_MODEL_SIZE", 0)
    monkeypatch.setattr(shard, "_MIN_DEFERRED_SIZE", 0)


def commit_only_at_close(state, now):
    return 0.0 if state.is_urgent else None


def run_rounds(monkeypatch, change_reply=keep_reply):
    """Return each peer request with its source and target, of rounds that lose no update."""
    call, calls, rounds = Connection.call, [], []

    async def record_call(connection, peer_url, request):
        calls.append((connection._name, peer_url, request))
        reply = await call(connection, peer_url, request)
        return await change_reply(request, reply) if isinstance(request, GetPartialSum) else reply

    async def check_cluster(environment):
        await create_job(environment, JOB_ID, BUDGETED_CONFIG)
        rounds.extend(await Fleet(environment).wait_for_rounds(ROUND_COUNT))

    monkeypatch.setattr(Connection, "call", record_call)
    monkeypatch.setattr(shard, "get_commit_delay", commit_only_at_close)
    run_scenario(check_cluster, aggregator_count=AGGREGATOR_COUNT)
    assert [(r.phase, r.update_count) for r in rounds] == [
        (Phase.PUBLISHED, FINISHER_COUNT)
    ] * ROUND_COUNT
    return calls


def count_types(calls):
    return Counter(type(request) for _, _, request in calls)


def test_each_slice_crosses_once_from_each_other_domain(monkeypatch):
    calls = run_rounds(monkeypatch)
    crossings = Counter(
        (request.round_id, request.start, DOMAINS[target])
        for source, target, request in calls
        if isinstance(request, GetPartialSum) and DOMAINS[source] != DOMAINS[target]
    )

    assert [*crossings.values()] == [1] * (ROUND_COUNT * devices.PARAMETER_COUNT * 2)
    assert count_types(calls)[SumSlices] > 0
    assert not count_types(calls).keys() & {GetSlice, GetCheckpoint}


async def truncate_reply(request, reply):
    return reply[:-1]


async def name_other_checkpoint(request, reply):
    """As if a shard had restarted from its committed checkpoint."""
    item = msgspec.msgpack.decode(reply, type=PartialSum)
    return msgspec.msgpack.encode(msgspec.structs.replace(item, digests=["0", *item.digests[1:]]))


@pytest.mark.parametrize("fault", [refuse_request, truncate_reply, name_other_checkpoint])
def test_reducer_fetches_each_slice_if_a_partial_sum_is_unusable(monkeypatch, fault):
    async def change_reply(request, reply):
        return await fault(request, reply) if len(request.owners) > 1 else reply

    counts = count_types(run_rounds(monkeypatch, change_reply))
    assert counts[GetSlice] > 0
    assert counts[GetCheckpoint] == 0


def test_checksum_rejects_a_corrupt_partial_sum(monkeypatch):
    async def change_reply(request, reply):
        item = msgspec.msgpack.decode(reply, type=PartialSum)
        if not item.digests:
            return reply
        content = memoryview(await flip_bit(request, item.content))
        return msgspec.msgpack.encode(msgspec.structs.replace(item, content=content))

    assert count_types(run_rounds(monkeypatch, change_reply))[GetCheckpoint] > 0


def test_request_for_a_partial_sum_closes_no_shard():
    async def check_cluster(environment):
        await open_round(environment)
        snapshot = await environment.get_hosts("aggregator")[0].view.read()
        head = snapshot.shard_heads[devices.JOB_ID][0]
        host = environment.hosts[snapshot.live_nodes[head.owner].name]
        await host.view.read()
        owners = [ShardOwner(head.index, head.epoch, head.owner)]
        request = GetPartialSum(head.job_id, head.round_id, owners, "", 0, 1)

        with pytest.raises(UnavailableError, match="not closed"):
            await host.service.handle_peer_request(request)
        key = head.job_id, head.round_id, head.index
        assert host.service.shards.get_owned_shard(key, head.epoch).is_accepting

    run_scenario(check_cluster)


@pytest.mark.parametrize(
    ("store_seconds", "replicated_round_ids"),
    [(0, set()), (0.6 * NODE_TIMEOUT_SECONDS, {1}), (3 * NODE_TIMEOUT_SECONDS, {1, 2, 3})],
)
def test_last_checkpoints_are_replicated_only_if_the_publication_is_late(
    monkeypatch, store_seconds, replicated_round_ids
):
    """The first round has no earlier publication to go by. A seal still has every update."""
    store_publication = BlobReplicator.store_publication

    async def store_slowly(replicator, job, *arguments):
        await asyncio.sleep(store_seconds if job.active_round else 0)
        return await store_publication(replicator, job, *arguments)

    monkeypatch.setattr(BlobReplicator, "store_publication", store_slowly)
    calls = run_rounds(monkeypatch)
    requests = [request for _, _, request in calls if isinstance(request, PutCheckpoint)]
    assert {request.round_id for request in requests} == replicated_round_ids


@pytest.mark.parametrize("first_seed", [2000, 2015])
def test_schedules_with_partial_sums_keep_every_invariant(first_seed):
    for seed in range(first_seed, first_seed + 15):
        print(f"seed {seed}")
        assert len(run_schedule(seed, device_count=12, aggregator_counts=(4, 5, 6)).versions) > 1


@pytest.mark.parametrize("fault", ["kill", "no_replica"])
def test_derived_version_is_published_although_an_owner_never_commits(monkeypatch, fault):
    """Its store outlasts both the detection of the owner's death and the drain's timeout."""
    store_publication, replicate = (
        BlobReplicator.store_publication,
        CheckpointStore.replicate_checkpoint,
    )
    stored_digests, environments = [], []

    async def store_slowly(replicator, job, publication, *arguments):
        if job.active_round:
            stored_digests.append(publication.record.manifest_digest)
            if fault == "kill":
                environments[0].hosts["aggregator-5"].process.kill()
            await asyncio.sleep(3 * NODE_TIMEOUT_SECONDS)
        return await store_publication(replicator, job, publication, *arguments)

    async def replicate_unless_stalled(store, *arguments):
        if store._view.node.name == "aggregator-5":
            await asyncio.Future()
        return await replicate(store, *arguments)

    async def check_cluster(environment):
        environments.append(environment)
        await create_job(environment, JOB_ID, BUDGETED_CONFIG)
        ended, *_ = await Fleet(environment).wait_for_rounds(1)

        assert (ended.phase, ended.update_count) == (Phase.PUBLISHED, FINISHER_COUNT)
        assert len(stored_digests) == 1

    monkeypatch.setattr(BlobReplicator, "store_publication", store_slowly)
    monkeypatch.setattr(CheckpointStore, "replicate_checkpoint", replicate_unless_stalled)
    monkeypatch.setattr(shard, "get_commit_delay", commit_only_at_close)
    run_scenario(check_cluster, aggregator_count=AGGREGATOR_COUNT)
