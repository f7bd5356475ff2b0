"""Copies ended attempts from the job records and from other coordinators to the local archive."""

import asyncio
import contextlib
import itertools
import logging
import math
from collections.abc import Mapping

import msgspec

from rookfl.coordinator.dashboard.activity_store import ActivityStore
from rookfl.coordinator.dashboard.archive import (
    BATCH_SIZE,
    AttemptArchive,
    AttemptRecord,
    RecordBatch,
    merge_records,
)
from rookfl.core.records.rounds import NEXT_PHASES, Phase, Round
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import Node
from rookfl.node.monitoring.activity import Attempt, AttemptKey, Event
from rookfl.node.peers.control import GetAttempts
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.tombstones import read_tombstone
from rookfl.storage.state.view import ClusterView
from rookfl.system.disk_space import DiskSpace

logger = logging.getLogger(__name__)

_INTERVAL_SECONDS = 1.0
# Every coordinator observes the same attempts, so a peer has others only after an outage.
_INTERVALS_PER_FETCH = 5


class AttemptArchiver:
    """No round depends on it, and it writes nothing to etcd."""

    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        activity: ActivityStore,
        archive: AttemptArchive,
        disk_space: DiskSpace,
    ) -> None:
        self._view = view
        self._transport = transport
        self._activity = activity
        self._archive = archive
        self._disk_space = disk_space
        self._pending: dict[AttemptKey, tuple[Round, Attempt]] = {}
        self._flushed_sequence = 0
        self._flush_lock = asyncio.Lock()
        # The IDs under which the archive may hold attempts of a deleted job.
        self._unchecked_job_ids: set[str] = set()
        # It must precede the listener that discards the counts of expired rounds.
        view.events.job_listeners.insert(0, self._observe_job)

    async def run(self) -> None:
        with contextlib.closing(self._archive):
            with contextlib.suppress(UnavailableError):
                self._unchecked_job_ids.update(await asyncio.to_thread(self._archive.list_job_ids))
            for index in itertools.count():
                await asyncio.sleep(_INTERVAL_SECONDS)
                try:
                    await self._flush_records()
                    if self._view.is_connected:
                        if index % _INTERVALS_PER_FETCH == 0:
                            await self._fetch_from_peers()
                        await self._purge_deleted_jobs()
                except UnavailableError as error:
                    logger.warning("cannot update the archive of attempts: %s", error)

    async def catch_up(self) -> None:
        """Raise `UnavailableError` if the archive may lack attempts that a live peer has."""
        await asyncio.shield(self._flush_records())
        if not await self._fetch_from_peers():
            raise UnavailableError(f"{self._view.node.name} is copying the archive of attempts")
        await self._purge_deleted_jobs()

    async def list_attempts(
        self, job: Job, before_round_id: int | None, count: int, phase: Phase | None = None
    ) -> list[AttemptRecord]:
        """Return the last `count` ended attempts below `before_round_id`, newest first."""
        if before_round_id is None or before_round_id > job.last_round_id:
            before_round_id = job.last_round_id + (job.active_round is None)
        archived = await asyncio.to_thread(
            self._archive.read_records, job.job_id, before_round_id, count, phase
        )
        records = {record.round.round_id: record for record in archived}
        for round_ in job.ended_rounds:
            if (round_id := round_.round_id) < before_round_id and phase in (None, round_.phase):
                record = self.get_recent_attempt(job.job_id, round_)
                records[round_id] = merge_records(records.get(round_id, record), record)
        return [records[round_id] for round_id in sorted(records, reverse=True)[:count]]

    def get_recent_attempt(self, job_id: str, round_: Round) -> AttemptRecord:
        counts = self._activity.attempts.get((job_id, round_.round_id), Attempt())
        return _create_record(job_id, round_, counts, self._activity.events)

    async def encode_batch(self, request: GetAttempts) -> bytes:
        return msgspec.msgpack.encode(await asyncio.to_thread(self._archive.read_batch, request))

    def _observe_job(self, job_id: str, before: Job | None, after: Job | None) -> None:
        if after is None:
            self._pending = {key: item for key, item in self._pending.items() if key[0] != job_id}
            self._unchecked_job_ids.add(job_id)
            return
        old_rounds = {round_.round_id: round_ for round_ in before.ended_rounds} if before else {}
        new_rounds = {round_.round_id: round_ for round_ in after.ended_rounds}
        # An expired round is written again, with the events that were reported late.
        for round_id in sorted(old_rounds.keys() ^ new_rounds.keys()):
            self._enqueue_round(job_id, new_rounds.get(round_id) or old_rounds[round_id])

    def _enqueue_round(self, job_id: str, round_: Round) -> None:
        key = job_id, round_.round_id
        self._pending[key] = round_, self._activity.attempts.get(key, Attempt())

    async def _flush_records(self) -> None:
        """The records of a failed write are dropped, and fetched from a peer later."""
        async with self._flush_lock:
            changes = self._activity.get_activity(self._flushed_sequence)
            self._flushed_sequence = changes.sequence
            for job_id, round_id in changes.attempts:
                job = self._view.snapshot.jobs.get(job_id)
                for round_ in job.ended_rounds if job else ():
                    if round_.round_id == round_id:
                        self._enqueue_round(job_id, round_)
            pending, self._pending, events = self._pending, {}, dict(self._activity.events)
            if pending:
                records = (_create_record(key[0], *item, events) for key, item in pending.items())
                await asyncio.to_thread(self._check_disk_space)
                await asyncio.to_thread(self._archive.write_records, records)

    async def _fetch_from_peers(self) -> bool:
        """Return whether this node has all records of one peer, or has no live peer."""
        snapshot = self._view.snapshot
        fetches = [
            self._fetch_records(node)
            for node in snapshot.live_nodes.values()
            if node.role == "coordinator" and node.name != self._view.node.name
        ]
        return not fetches or any(await asyncio.gather(*fetches))

    async def _fetch_records(self, node: Node) -> bool:
        """Return whether the fetch reached the end of the peer's archive."""
        with contextlib.suppress(UnavailableError, TimeoutError, msgspec.DecodeError):
            async with asyncio.timeout(self._view.timeout_seconds):
                while True:
                    request = await asyncio.to_thread(self._archive.read_cursor, node.name)
                    reply = await self._transport.call(node.peer_url, request)
                    batch = msgspec.msgpack.decode(reply, type=RecordBatch)
                    if batch.records:
                        await asyncio.to_thread(self._check_disk_space)
                        await asyncio.to_thread(self._archive.write_batch, node.name, batch)
                        self._unchecked_job_ids.update(record.job_id for record in batch.records)
                    if len(batch.records) < BATCH_SIZE:
                        return True
        return False

    async def _purge_deleted_jobs(self) -> None:
        """Only a tombstone deletes records, so a job that awaits its restore keeps them."""
        for job_id in list(self._unchecked_job_ids):
            job = self._view.snapshot.jobs.get(job_id)
            if job is None or job.generation:
                tombstone, _ = await read_tombstone(self._view.store, job_id)
                last_round_id = tombstone.last_round_id
                await asyncio.to_thread(self._archive.delete_records, job_id, last_round_id)
            self._unchecked_job_ids.discard(job_id)

    def _check_disk_space(self) -> None:
        with contextlib.suppress(OSError):
            if self._disk_space.measure_available_bytes() > 0:
                return
        raise UnavailableError("data_directory has no free space above min_free_disk_bytes")


def _create_record(
    job_id: str, round_: Round, counts: Attempt, events: Mapping[str, Event]
) -> AttemptRecord:
    ended_at = math.inf if NEXT_PHASES[round_.phase] else round_.phase_started_at
    round_events = {
        key: event
        for key, event in events.items()
        if event.job_id in (None, job_id) and round_.opened_at <= event.cluster_time <= ended_at
    }
    return AttemptRecord(job_id, round_, counts, round_events)
