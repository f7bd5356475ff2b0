"""Followers derive a version themselves, and all nodes prepare it before it is published."""

import asyncio
import contextlib
from collections import defaultdict

import msgspec
import pytest

from rookfl.aggregator import round_cache
from rookfl.aggregator.round_cache import RoundCache
from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.coordinator.leader import derivation
from rookfl.coordinator.leader.derivation import VersionDeriver
from rookfl.coordinator.leader.writer import JobWriter
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.records.rounds import Phase
from rookfl.node.peers import slices
from rookfl.node.peers.downloads import StageVersion
from rookfl.node.peers.lifecycle import PutBlob
from rookfl.node.peers.tasks import CloseShard, StoredVersion, StoreVersion
from rookfl.protocol.errors import RefusalError, UnavailableError
from tests.state_machine.budgeted_fleet import kill_leader
from tests.state_machine.devices import JOB_ID, PARAMETER_COUNT, Device, History
from tests.state_machine.environment import Connection
from tests.state_machine.invited_fleet import run_fleet
from tests.state_machine.reduction_faults import (
    keep_reply,
    publish_versions,
    refuse_request,
    withhold_reply,
)
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG, DEVICE_COUNT, Observer, run_schedule
from tests.state_machine.single_round import open_round

SCHEDULE_COUNT = 100
BATCH_SIZE = 25


@pytest.fixture(autouse=True)
def treat_model_as_large(monkeypatch):
    monkeypatch.setattr(derivation, "_MIN_PARALLEL_MODEL_SIZE", 0)
    monkeypatch.setattr(slices, "MAX_SLICE_LENGTH", 3)


def record_stored_versions(monkeypatch):
    """Return the list of the versions whose blobs are sent to another coordinator."""
    put_blob, versions = BlobReplicator._put_blob, []

    async def record_put(replicator, name, blob_id, content):
        if name != replicator._view.node.name and blob_id.version > 0:
            versions.append(blob_id.version)
        return await put_blob(replicator, name, blob_id, content)

    monkeypatch.setattr(BlobReplicator, "_put_blob", record_put)
    return versions


def test_leader_sends_no_blob_without_a_fault(monkeypatch):
    versions = record_stored_versions(monkeypatch)
    assert {CloseShard, StoreVersion} <= publish_versions(monkeypatch, keep_reply)
    assert versions == []


@pytest.mark.parametrize("is_follower_slow", [False, True])
def test_only_a_majority_derives_and_a_slow_follower_is_replaced(monkeypatch, is_follower_slow):
    derive, names = VersionDeriver._run_derivation, defaultdict(set)

    async def record_derivation(deriver, job, *arguments):
        view = deriver._view
        names[job.latest.version + 1].add(view.node.name)
        if is_follower_slow and view.node == view.snapshot.rank_coordinators(job.job_id)[1]:
            await asyncio.sleep(3)
        return await derive(deriver, job, *arguments)

    monkeypatch.setattr(VersionDeriver, "_run_derivation", record_derivation)
    versions = record_stored_versions(monkeypatch)
    publish_versions(monkeypatch, keep_reply)
    assert [len(names[n]) for n in (1, 2, 3)] == [2, 2, 2]
    assert (names[1] != names[2] == names[3]) if is_follower_slow else names[1] == names[3]
    assert set(versions) == ({1} if is_follower_slow else set())


def test_every_coordinator_derives_once_each_follower_has_been_slow(monkeypatch):
    store_version, names = VersionDeriver.store_version, defaultdict(set)

    async def store_slowly(deriver, request):
        names[request.round_id].add(deriver._view.node.name)
        await asyncio.sleep(1.5)
        return await store_version(deriver, request)

    monkeypatch.setattr(VersionDeriver, "store_version", store_slowly)
    publish_versions(monkeypatch, keep_reply)
    assert [len(names[round_id]) for round_id in sorted(names)[:3]] == [1, 1, 2]


@pytest.mark.parametrize("is_stored_plan", [False, True])
def test_aggregator_reads_the_plan_unless_it_was_sent_the_stored_one(monkeypatch, is_stored_plan):
    stage_plan, read_plan, round_ids = RoundCache.stage_plan, round_cache.read_planned_round, []

    def stage_changed_plan(cache, job_id, content):
        stage_plan(cache, job_id, content if is_stored_plan else content + b"0")

    async def record_read(store, job_id, round_id):
        round_ids.append(round_id)
        return await read_plan(store, job_id, round_id)

    async def commit_late(writer, *arguments, commit_change=JobWriter.commit_change, **options):
        # The request with the plan can be slower than the transaction and its watch.
        await asyncio.sleep(0.2)
        return await commit_change(writer, *arguments, **options)

    monkeypatch.setattr(JobWriter, "commit_change", commit_late)
    monkeypatch.setattr(RoundCache, "stage_plan", stage_changed_plan)
    monkeypatch.setattr(round_cache, "read_planned_round", record_read)
    publish_versions(monkeypatch, keep_reply)
    assert round_ids == [] if is_stored_plan else len(round_ids) >= 9, round_ids


async def report_other_digest(request, reply):
    stored = msgspec.msgpack.decode(reply, type=StoredVersion)
    return msgspec.msgpack.encode(msgspec.structs.replace(stored, manifest_digest="0" * 64))


@pytest.mark.parametrize("fault", [refuse_request, withhold_reply, report_other_digest])
def test_leader_sends_the_blobs_unless_a_follower_confirms_equal_ones(monkeypatch, fault):
    async def change_reply(request, reply):
        return await fault(request, reply) if isinstance(request, StoreVersion) else reply

    versions = record_stored_versions(monkeypatch)
    publish_versions(monkeypatch, change_reply)
    assert set(versions) >= {1, 2, 3}


def test_follower_whose_sum_has_failed_derives_again_while_its_blobs_are_slow(monkeypatch):
    derive, call, failed_names = VersionDeriver._run_derivation, Connection.call, []

    async def fail_first_derivation(deriver, job, *arguments):
        view = deriver._view
        if not (failed_names or view.snapshot.get_job_assignment(JOB_ID).is_led_by(view.node)):
            failed_names.append(view.node.name)
            raise UnavailableError("the holder of a slice is lost")
        return await derive(deriver, job, *arguments)

    async def send_blobs_slowly(connection, peer_url, request):
        if isinstance(request, PutBlob):
            await asyncio.sleep(40)
        return await call(connection, peer_url, request)

    async def check_fleet(fleet):
        monkeypatch.setattr(Connection, "call", send_blobs_slowly)
        fleet.add_devices(CONFIG.cohort_size)
        await fleet.wait_until(lambda job: failed_names)
        async with asyncio.timeout(5):
            await fleet.wait_for_version(1)

    monkeypatch.setattr(VersionDeriver, "_run_derivation", fail_first_derivation)
    run_fleet(check_fleet)


@pytest.mark.parametrize("fault", [refuse_request, withhold_reply])
def test_round_publishes_if_no_owner_describes_its_last_checkpoint(monkeypatch, fault):
    async def change_reply(request, reply):
        return await fault(request, reply) if isinstance(request, CloseShard) else reply

    assert CloseShard in publish_versions(monkeypatch, change_reply)


@pytest.mark.parametrize("is_large", [False, True])
def test_only_a_large_version_is_published_from_uncommitted_checkpoints(monkeypatch, is_large):
    """An owner commits nothing once a quorum is committed, and dies after the early derivation."""
    monkeypatch.setattr(derivation, "_MIN_PARALLEL_MODEL_SIZE", 0 if is_large else 2**19)
    replicate, derive = CheckpointStore.replicate_checkpoint, VersionDeriver._run_derivation
    stalled_names, derivations, history = [], [], History()

    async def replicate_until_quorum(store, checkpoint, *arguments):
        snapshot = store._view.snapshot
        quorum = snapshot.jobs[JOB_ID].config.quorum
        has_quorum = snapshot.get_progress(JOB_ID).update_count >= quorum
        accumulator = Accumulator(PARAMETER_COUNT)
        accumulator.add_checkpoint(checkpoint.content)
        committed_count = snapshot.shard_heads[JOB_ID][checkpoint.index].update_count
        if has_quorum and accumulator.update_count > committed_count and not stalled_names:
            stalled_names.append(store._view.node.name)
            await asyncio.Future()
        return await replicate(store, checkpoint, *arguments)

    async def record_derivation(deriver, job, heads, *arguments):
        derivation = await derive(deriver, job, heads, *arguments)
        if stalled_names:
            derivations.append((derivation.publication.record, job.active_round.round_id))
        return derivation

    async def check_cluster(environment):
        view = environment.get_hosts("coordinator")[0].view
        observer = Observer(environment, history)
        observer.check_write(environment.values, environment.values)
        with contextlib.ExitStack() as stack:
            for index in range(DEVICE_COUNT):
                stack.callback(
                    asyncio.create_task(Device(environment, history, str(index)).run()).cancel
                )
            while not derivations:
                await view.events.changed.wait()
            record, round_id = derivations[0]
            assert is_large or view.snapshot.jobs[JOB_ID].active_round.phase is Phase.DRAINING
            environment.hosts[stalled_names[0]].process.kill()
            while view.snapshot.jobs[JOB_ID].latest.version < record.version:
                await view.events.changed.wait()
        published = view.snapshot.jobs[JOB_ID].latest
        assert published.round_id == round_id
        assert (published.manifest_digest == record.manifest_digest) == is_large
        observer.check_history(is_tolerable=True)

    monkeypatch.setattr(CheckpointStore, "replicate_checkpoint", replicate_until_quorum)
    monkeypatch.setattr(VersionDeriver, "_run_derivation", record_derivation)
    run_scenario(check_cluster)


def test_shard_that_restarts_after_its_close_accepts_no_update():
    """Its owner has not read the close, and the published version would lack the update."""

    async def check_cluster(environment):
        assignment, *_ = await open_round(environment)
        host = environment.hosts[assignment.update_url.split("/")[0]]
        await host.view.read()
        manager = host.service.shards
        key = next(iter(manager._shards))
        manager.close_shard(CloseShard(*key, manager._shards[key][0].head.epoch))
        manager._shards.pop(key)[1].cancel()
        snapshot = await host.view.read()

        assert snapshot.jobs[JOB_ID].active_round.phase is Phase.OPEN
        assert not manager._shards[key][0].is_accepting

    run_scenario(check_cluster)


def test_sealed_round_that_cannot_be_stored_outlives_its_checkpoints_and_its_leader(monkeypatch):
    async def check_fleet(fleet):
        environment = fleet.environment
        environment.fail_blob_writes(fleet.job.job_id)
        fleet.add_devices(CONFIG.cohort_size)
        await fleet.wait_until(lambda job: job.blocked_reason)
        for host in environment.get_hosts("aggregator"):
            host.process.kill()
            environment.start_host(host)
        kill_leader(environment)
        await asyncio.sleep(10)
        environment.fail_blob_writes(None)
        assert (await fleet.wait_for_version(1)).latest.round_id == 1

    monkeypatch.undo()
    run_fleet(check_fleet)


def test_staged_model_is_not_served_until_it_is_published(monkeypatch):
    call, records = Connection.call, []

    async def record_call(connection, peer_url, request):
        if isinstance(request, StageVersion):
            records.append(request.record)
        return await call(connection, peer_url, request)

    async def refuse_publication(replicator, *_):
        raise UnavailableError("injected")

    async def check_fleet(fleet):
        fleet.add_devices(4 * CONFIG.cohort_size)
        await fleet.wait_for_version(1)
        job_id = fleet.job.job_id
        records.clear()
        with monkeypatch.context() as patch:
            patch.setattr(BlobReplicator, "store_publication", refuse_publication)
            await fleet.wait_until(lambda job: records)
            await asyncio.sleep(1)
            models = fleet.environment.hosts["aggregator-0"].service.models
            job, record = await models.read_job(job_id, 0), records[0]
            content = await models.relay_model(job.create_blob_id(2, record.model_digest))
            assert (job.latest.version, len(content)) == (1, record.model_size)
            with pytest.raises(RefusalError, match="no release or recent version"):
                await models.load_published_model(job_id, record.model_digest)
        await fleet.wait_for_version(2)
        assert await models.load_published_model(job_id, record.model_digest) == content

    monkeypatch.setattr(Connection, "call", record_call)
    run_fleet(check_fleet)


@pytest.mark.parametrize("first_seed", range(1000, 1000 + SCHEDULE_COUNT, BATCH_SIZE))
def test_schedules_with_deriving_followers_keep_every_invariant(first_seed):
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        print(f"seed {seed}")
        assert len(run_schedule(seed, has_operator=seed % 2 == 1).versions) > 1
