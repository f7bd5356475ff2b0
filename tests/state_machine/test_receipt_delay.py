"""A publication that replaces the last replicas delays no receipt beyond the protocol's 6 s."""

import asyncio

import pytest

from rookfl.aggregator.checkin import opening_order
from rookfl.aggregator.shards import shard
from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.aggregator.uploads.handler import UpdateService
from rookfl.coordinator.leader import derivation
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.rounds import commit_schedule
from rookfl.node.peers import slices
from tests.state_machine.budgeted_fleet import BUDGETED_CONFIG, FINISHER_COUNT, JOB_ID, Fleet
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job

MAX_WAIT_SECONDS = 6
# As for the 8 MB model across regions (journal/round-bytes.md).
REPLICATION_SECONDS = 0.8
FIRST_UPLOAD_SECONDS = 1.0
ROUND_COUNT = 6


def measure_receipts(monkeypatch, store_seconds, last_upload_seconds):
    """Return each upload's wait, and the number of replications that started after a close."""
    replicate, store = CheckpointStore.replicate_checkpoint, BlobReplicator.store_publication
    upload_update, wait_seconds, last_replicas = UpdateService.upload_update, [], []

    async def replicate_slowly(checkpoints, checkpoint, *arguments):
        active = checkpoints._view.snapshot.get_job(JOB_ID).active_round
        if active.closed_at and active.round_id > 1:
            last_replicas.append(checkpoint.key)
        await asyncio.sleep(REPLICATION_SECONDS)
        return await replicate(checkpoints, checkpoint, *arguments)

    async def store_slowly(replicator, job, *arguments):
        await asyncio.sleep(store_seconds if job.active_round else 0)
        return await store(replicator, job, *arguments)

    async def time_upload(service, ticket, upload):
        started_at = asyncio.get_running_loop().time()
        receipt = await upload_update(service, ticket, upload)
        seconds = asyncio.get_running_loop().time() - started_at
        if service._view.snapshot.get_job(JOB_ID).has_round_ended(ticket.round_id):
            # The route then holds the receipt for up to this timeout, while the next round opens.
            seconds += opening_order._PREPARATION_TIMEOUT_SECONDS
        wait_seconds.append(seconds)
        return receipt

    async def check_cluster(environment):
        await create_job(environment, JOB_ID, BUDGETED_CONFIG)
        fleet = Fleet(environment)
        step_seconds = (last_upload_seconds - FIRST_UPLOAD_SECONDS) / (FINISHER_COUNT - 1)
        fleet.get_work_seconds = lambda _, index: FIRST_UPLOAD_SECONDS + index * step_seconds
        await fleet.wait_for_rounds(ROUND_COUNT)

    monkeypatch.setattr(CheckpointStore, "replicate_checkpoint", replicate_slowly)
    monkeypatch.setattr(BlobReplicator, "store_publication", store_slowly)
    monkeypatch.setattr(UpdateService, "upload_update", time_upload)
    # Every size is that of a large model, and some upload is always under way.
    monkeypatch.setattr(commit_schedule, "_CHECKPOINT_BYTES_PER_SECOND", 1)
    monkeypatch.setattr(commit_schedule, "_MAX_PAUSE_SECONDS", 10)
    monkeypatch.setattr(commit_schedule, "_PAUSE_FRACTION", 1)
    monkeypatch.setattr(derivation, "_MIN_PARALLEL_MODEL_SIZE", 0)
    monkeypatch.setattr(slices, "MAX_SLICE_LENGTH", 3)
    monkeypatch.setattr(shard, "_MIN_DEFERRED_SIZE", 0)
    run_scenario(check_cluster)
    return wait_seconds, len(last_replicas)


@pytest.mark.parametrize("is_timely", [True, False])
def test_every_receipt_comes_within_the_bound(monkeypatch, is_timely):
    wait_seconds, replica_count = measure_receipts(monkeypatch, 1.2 if is_timely else 5.0, 5.4)

    assert len(wait_seconds) > ROUND_COUNT * BUDGETED_CONFIG.quorum
    assert max(wait_seconds) < MAX_WAIT_SECONDS
    assert (replica_count == 0) == is_timely


def test_last_replica_of_an_old_update_does_not_wait(monkeypatch):
    """Without the commit before the close, the oldest update alone ends the wait."""
    monkeypatch.setattr(commit_schedule, "_RECEIPT_LEAD_SECONDS", -60)
    wait_seconds, _ = measure_receipts(monkeypatch, 1.2, 5.4)

    assert max(wait_seconds) < MAX_WAIT_SECONDS
