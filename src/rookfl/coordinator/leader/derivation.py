"""Derives a round's version from its checkpoints (journal/round-gap.md).

A majority of the coordinators derives a large version, which is faster than sending the blobs. The
result depends only on the round and the checkpoints' digests, so the work can precede the seal.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec

from rookfl import tensors
from rookfl.coordinator.leader.reduction import ShardReducer
from rookfl.coordinator.leader.steps import StepRunner
from rookfl.coordinator.leader.sum_readers import (
    MaskedSumReader,
    PlainSumReader,
    SumReader,
    SumSummary,
)
from rookfl.coordinator.leader.unmasking import RoundUnmasker
from rookfl.coordinator.plugin_process import PluginProcess
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.legacy.selection import select_arithmetic
from rookfl.core.privacy.mechanism import derive_noise_key
from rookfl.core.quality.trends import RoundLevels
from rookfl.core.records.evaluation import count_invalid_values
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import RoundPlan, decode_manifest
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.jobs import Job, ShardHead
from rookfl.core.rounds.secure_rounds import derive_descriptor
from rookfl.core.settings.optimizer import PluginConfig
from rookfl.core.tensor_roles import decode_model
from rookfl.core.versions.publication import (
    InvalidRoundError,
    Publication,
)
from rookfl.node.key_holders.client import KeyHolderClient
from rookfl.node.peers.tasks import StoredVersion, StoreVersion
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.rounds import read_planned_round
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.system.step_timer import StepTimer
from rookfl.system.tasks import has_failed, start_task

logger = logging.getLogger(__name__)

# The blobs of a smaller model reach a follower in about one round trip.
_MIN_PARALLEL_MODEL_SIZE = 2**19
# After a round's opening, whose assignments need the cores first.
_PRELOAD_DELAY_SECONDS = 2.0
# With more derivations, each reads its parent's blobs only when its step can start.
_MAX_EARLY_READ_COUNT = 4

Result = TypeVar("Result")


class Derivation(NamedTuple):
    publication: Publication
    levels: RoundLevels


class _Inputs(NamedTuple):
    # The parent's, without the large ones that the local disk has.
    blobs: dict[str, bytes]
    # With its tensor rules.
    plan: RoundPlan
    reader: SumReader


@dataclass
class _SharedDerivation:
    round_id: int
    digests: list[str | None]
    task: asyncio.Task[Derivation]
    store_task: asyncio.Task[str] | None = None

    def cancel(self) -> None:
        self.task.cancel()
        if self.store_task:
            self.store_task.cancel()


def allows_early_derivation(job: Job) -> bool:
    """A private job's secrets must not be stored before the seal, and a plugin runs only once."""
    is_plugin = isinstance(job.config.optimizer, PluginConfig)
    return not (job.is_private or is_plugin)


def is_derived_in_parallel(job: Job) -> bool:
    """Return whether followers derive the job's versions, and do not receive them."""
    return allows_early_derivation(job) and job.latest.model_size >= _MIN_PARALLEL_MODEL_SIZE


class VersionDeriver:
    """`heads` are those of the active round that have updates or outliers, in order of index.

    A `value_count` is the length of their sums. With it, the sum need not wait for the parent.
    """

    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        key_holders: KeyHolderClient,
        replicator: BlobReplicator,
    ) -> None:
        self.reducer = ShardReducer(view, transport)
        self.unmasker = RoundUnmasker(view, key_holders)
        self.steps = StepRunner()
        self._view = view
        self._replicator = replicator
        # By job ID. A follower that becomes the leader continues with its own result.
        self._derivations: dict[str, _SharedDerivation] = {}
        # By job ID: the active round's ID, and its inputs.
        self._preloads: dict[str, tuple[int, asyncio.Task[_Inputs]]] = {}
        view.events.job_listeners.append(self._discard_derivation)
        view.events.job_listeners.append(self._schedule_preload)
        self._ready_instances: set[str] = set()
        view.events.listeners.append(self._preload_after_failure)

    async def derive_version(
        self,
        job: Job,
        heads: Sequence[ShardHead],
        value_count: int | None,
        plugin_process: PluginProcess,
    ) -> Derivation:
        if not allows_early_derivation(job):
            return await self._run_derivation(job, heads, value_count, plugin_process)
        return await _wait_for_task(self._start_derivation(job, heads, value_count).task)

    def has_version(self, job: Job, heads: Sequence[ShardHead]) -> bool:
        """Return whether `derive_version` would need no checkpoint."""
        shared = self._derivations.get(job.job_id)
        if shared is None or (shared.round_id, shared.digests) != _get_key(job, heads):
            return False
        return shared.task.done() and not has_failed(shared.task)

    async def store_version(self, request: StoreVersion) -> bytes:
        """The work continues without the request, or this node would have to fetch the blobs."""
        job = self._view.snapshot.jobs.get(request.job_id)
        if not (job and job.active_round and job.active_round.round_id == request.round_id):
            job = await self._view.read_job(request.job_id)
        active = job.active_round
        if not (active and active.round_id == request.round_id and allows_early_derivation(job)):
            raise UnavailableError(f"round {request.round_id} of job {job.job_id!r} is not active")
        shared = self._start_derivation(job, request.heads, request.value_count)

        async def write_blobs() -> str:
            publication, _ = await asyncio.shield(shared.task)
            await self._replicator.store_blobs(self._view.node.name, job, publication)
            return publication.record.manifest_digest

        if shared.store_task is None or shared.store_task.done():
            shared.store_task = start_task(write_blobs())
        task = shared.store_task
        await asyncio.wait([task], timeout=request.max_wait_seconds)
        if not task.done():
            return b""
        try:
            manifest_digest = await _wait_for_task(task)
        except InvalidRoundError as error:
            raise UnavailableError(str(error)) from error
        return msgspec.msgpack.encode(StoredVersion(self._view.node.instance, manifest_digest))

    async def find_model(self, blob_id: BlobId) -> bytes | None:
        """Return the model of a derivation, which aggregators fetch before it is on the disk."""
        job, shared = self._view.snapshot.jobs.get(blob_id.job_id), self._derivations
        if not (job and job.job_id in shared and blob_id.version == job.latest.version + 1):
            return None
        with contextlib.suppress(UnavailableError, InvalidRoundError):
            publication, _ = await _wait_for_task(shared[job.job_id].task)
            if publication.record.model_digest == blob_id.digest:
                return publication.blobs[blob_id.digest]
        return None

    def _start_derivation(
        self, job: Job, heads: Sequence[ShardHead], value_count: int | None
    ) -> _SharedDerivation:
        key = _get_key(job, heads)
        if shared := self._derivations.get(job.job_id):
            if (shared.round_id, shared.digests) == key and not has_failed(shared.task):
                return shared
            shared.cancel()
        task = start_task(self._run_derivation(job, heads, value_count, None))
        shared = self._derivations[job.job_id] = _SharedDerivation(*key, task)
        return shared

    def _discard_derivation(self, job_id: str, before: Job | None, job: Job | None) -> None:
        shared = self._derivations.get(job_id)
        if shared is None or (job and not job.has_round_ended(shared.round_id)):
            return
        if job and job.latest.round_id == shared.round_id and shared.store_task:
            # The two other coordinators were faster.
            shared.store_task.add_done_callback(lambda _: self._remove_derivation(job_id, shared))
        else:
            self._remove_derivation(job_id, shared)

    def _remove_derivation(self, job_id: str, shared: _SharedDerivation) -> None:
        if self._derivations.get(job_id) is shared:
            self._derivations.pop(job_id).cancel()

    async def _run_derivation(
        self,
        job: Job,
        heads: Sequence[ShardHead],
        value_count: int | None,
        plugin_process: PluginProcess | None,
    ) -> Derivation:
        """The parent is read, and the updates are summarized, while the sum is in transit."""
        assert job.active_round is not None
        round_id, config, timer = job.active_round.round_id, job.config, StepTimer()
        reports: asyncio.Future[Accumulator] = asyncio.Future()
        reports_timer, arithmetic = StepTimer(), select_arithmetic(config)
        preloaded_id, inputs_task = self._preloads.pop(job.job_id, (0, None))
        if inputs_task is None or preloaded_id != round_id or has_failed(inputs_task):
            inputs_task = start_task(self._load_inputs(job, round_id))

        async def summarize_reports() -> SumSummary:
            inputs = await inputs_task
            reports_timer.end_step("parent")
            accumulator = await reports
            reports_timer.end_step("reports")
            return await inputs.reader.summarize_reports(heads, accumulator)

        async def read_parent_blobs() -> dict[str, bytes]:
            blobs = (await inputs_task).blobs
            digests = [digest for digest in _list_input_digests(job) if digest not in blobs]
            return blobs | await self._replicator.read_blobs(job.job_id, job.latest, digests)

        summary_task = start_task(summarize_reports())
        is_read_early = len(self._derivations) <= _MAX_EARLY_READ_COUNT
        blobs_task = start_task(read_parent_blobs()) if is_read_early else None
        try:
            value_count = value_count or (await inputs_task).reader.value_count
            accumulator = await self.reducer.sum_shards(heads, value_count, reports)
            timer.end_step("sum")
            summary, inputs = await summary_task, await inputs_task
            blobs = blobs_task and await blobs_task
        finally:
            for task in filter(None, (summary_task, blobs_task, inputs_task)):
                task.cancel()
        timer.end_step("summary")
        input_digests = [job.latest.manifest_digest, *(str(head.digest) for head in heads)]
        derive_from_blobs = partial(
            arithmetic.derive_version,
            job.latest,
            round_id=round_id,
            config=config,
            plan=inputs.plan,
            total=accumulator.total,
            entries=list(accumulator.entries.values()),
            outliers=list(accumulator.outliers.values()),
            invalid_metric_counts=count_invalid_values(accumulator.metric_sums),
            noise_key=derive_noise_key(job.salt, round_id, input_digests),
            evaluation=summary.evaluation,
            sketch_sums=accumulator.sketch_sums,
            summary=summary.updates,
            unmasking=summary.unmasking,
        )

        async def create_step() -> Callable[[], Publication]:
            return partial(derive_from_blobs, blobs or await read_parent_blobs())

        if plugin_process and isinstance(config.optimizer, PluginConfig):
            publication = await plugin_process.run_function(config.optimizer, await create_step())
        elif job.latest.model_size >= _MIN_PARALLEL_MODEL_SIZE:
            publication = await self.steps.run_step(create_step)
        else:
            publication = await asyncio.to_thread(await create_step())
        timer.end_step("optimizer")
        logger.info(
            "job %s: round %d derivation seconds: %s; during the sum: %s",
            job.job_id,
            round_id,
            timer,
            reports_timer,
        )
        levels = inputs.reader.compute_levels(publication, summary, accumulator)
        return Derivation(publication, levels)

    def _schedule_preload(self, job_id: str, before: Job | None, job: Job | None) -> None:
        previous, active = (item and item.active_round for item in (before, job))
        if previous and active and previous.round_id == active.round_id:
            return
        if job_id in self._preloads:
            self._preloads.pop(job_id)[1].cancel()
        if active:
            loop = asyncio.get_running_loop()
            loop.call_later(_PRELOAD_DELAY_SECONDS, self._start_preload, job_id, active.round_id)

    def _preload_after_failure(self, snapshot: Snapshot) -> None:
        """This node may replace a lost deriver, and may not have caught up on the parent yet."""
        previous = self._ready_instances
        self._ready_instances = set(snapshot.get_ready_nodes("coordinator"))
        if previous - self._ready_instances:
            for job_id, heads in snapshot.shard_heads.items():
                self._start_preload(job_id, heads[0].round_id)

    def _start_preload(self, job_id: str, round_id: int) -> None:
        snapshot, node = self._view.snapshot, self._view.node
        job = snapshot.jobs.get(job_id)
        if not (job and (active := job.active_round) and active.phase is Phase.OPEN):
            return
        if active.evaluation_id or job_id in self._preloads:
            return
        is_asked = is_derived_in_parallel(job) and node in snapshot.list_derivers(job_id)
        if active.round_id == round_id and (
            is_asked or snapshot.get_job_assignment(job_id).is_led_by(node)
        ):
            self._preloads[job_id] = round_id, start_task(self._load_inputs(job, round_id))

    async def _load_inputs(self, job: Job, round_id: int) -> _Inputs:
        parent, stored = job.latest, set[str]()
        if parent.model_size >= _MIN_PARALLEL_MODEL_SIZE:
            # These are read after the close. Every job's would fill the memory all round.
            stored = await self._replicator.list_local_blobs(job, parent.version)
            stored.discard(parent.manifest_digest)
        digests = [
            d for d in _list_input_digests(job) if d == parent.model_digest or d not in stored
        ]
        blobs, planned = await asyncio.gather(
            self._replicator.read_blobs(job.job_id, parent, digests),
            read_planned_round(self._view, job.job_id, round_id),
        )

        def decode_inputs() -> _Inputs:
            base, roles = decode_model(job.config, blobs[parent.model_digest])
            plan = select_arithmetic(job.config).add_tensor_rules(
                planned.plan, job.config, base, roles
            )
            schema = tensors.get_schema(base)
            reader: SumReader
            if descriptor := derive_descriptor(job, round_id, planned, plan, schema):
                reader = MaskedSumReader(job.config, planned, descriptor, self.unmasker)
            else:
                manifest = decode_manifest(blobs[parent.manifest_digest])
                reader = PlainSumReader(job.config, plan, schema, manifest)
            return _Inputs({d: blobs[d] for d in blobs.keys() - stored}, plan, reader)

        return await asyncio.to_thread(decode_inputs)


def _list_input_digests(job: Job) -> list[str]:
    return [digest for digest in job.latest.digests if digest != job.latest.sum_digest]


def _get_key(job: Job, heads: Sequence[ShardHead]) -> tuple[int, list[str | None]]:
    assert job.active_round is not None
    return job.active_round.round_id, [head.digest for head in heads]


async def _wait_for_task(task: asyncio.Task[Result]) -> Result:
    """Neither the caller's cancellation nor that of `task` reaches the other."""
    await asyncio.wait([task])
    if task.cancelled():
        raise UnavailableError("the round has ended, or its checkpoints have changed")
    return task.result()
