"""The exact running sum of a round's updates, and its checkpoint format."""

import contextlib
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
from msgspec import UNSET, Struct, UnsetType, structs

from rookfl.core.aggregation import delta_parts, kernels, packing, sketches
from rookfl.core.aggregation.clipping import compute_scale, get_max_amplification
from rookfl.core.aggregation.masked_updates import MaskedUpdate, SealedSeeds
from rookfl.core.aggregation.metric_weights import correct_metrics, format_cell
from rookfl.core.aggregation.outliers import BaseVector, measure_update
from rookfl.core.aggregation.planning import compute_weight, estimate_work
from rookfl.core.aggregation.sampled_rows import SAMPLE_BATCH_SIZE, Delta, add_samples
from rookfl.core.aggregation.tensor_scales import list_exact_indices
from rookfl.core.config import JobConfig
from rookfl.core.outlier_verdicts import find_outlier_cause
from rookfl.core.quality.scores import DeviceScores, encode_scores
from rookfl.core.records.directions import SketchSums
from rookfl.core.records.evaluation import (
    Evaluation,
    MetricSums,
    add_metric_sums,
    compute_metric_weight,
    create_metric_sums,
    export_metric_sums,
    import_metric_sums,
)
from rookfl.core.records.manifest import ExactValues, RoundPlan, UpdateEntry
from rookfl.core.records.outliers import UNKNOWN_APP_VERSION, OutlierEntry
from rookfl.system.serialization.messagepack import encode_parts, resize_last_field
from rookfl.tensors import Buffer, FloatVector, IntVector

# Between these bounds, the queue holds the bytes of four float32 updates.
_MIN_QUEUE_BYTES, _MAX_QUEUE_BYTES = 32 * 2**20, 128 * 2**20


class NonFiniteUpdateError(ValueError):
    """The delta holds NaN or infinity. Nothing was added."""


class _Checkpoint(Struct, frozen=True, kw_only=True):
    entries: list[UpdateEntry]
    aborted: list[str]
    outliers: list[OutlierEntry] = msgspec.field(default_factory=list)
    metric_sums: MetricSums | bytes = msgspec.field(default_factory=dict)
    scores: dict[str, bytes] = msgspec.field(default_factory=dict)
    # As int64 values.
    sketch_sums: bytes | UnsetType = UNSET
    sealed_seeds: dict[str, SealedSeeds] | UnsetType = UNSET
    # The length of the sum that `total` packs.
    packed_count: int = 0
    total: memoryview


class _CheckpointTotal(Struct, frozen=True):
    total: memoryview
    packed_count: int = 0


class Accumulator:
    """An int64 sum and the entries in it. The result does not depend on the order of additions."""

    def __init__(
        self,
        parameter_count: int,
        base: BaseVector | None = None,
        classifier: sketches.Classifier | None = None,
    ) -> None:
        self.total: IntVector = np.zeros(parameter_count, np.int64)
        self.entries: dict[str, UpdateEntry] = {}
        self.aborted: set[str] = set()
        self.outliers: dict[str, OutlierEntry] = {}
        self.metric_sums: MetricSums = {}
        self.scores: dict[str, bytes] = {}
        self.sealed_seeds: dict[str, SealedSeeds] = {}
        self._base, self._classifier = base, classifier
        self._sketch_sums = sketches.create_empty_sums()
        self._queue_size = min(max(4 * 4 * parameter_count, _MIN_QUEUE_BYTES), _MAX_QUEUE_BYTES)
        self._queued: dict[str, tuple[UpdateEntry, Delta]] = {}
        # By pseudonym: the plan's exact values, and the bits of a limb.
        self._queued_exact: dict[str, tuple[ExactValues, int]] = {}
        # By pseudonym: the controls and their scale.
        self._queued_controls: dict[str, tuple[Delta, float]] = {}
        self._queued_masked: list[tuple[UpdateEntry, MaskedUpdate]] = []
        self._is_frozen = False

    @property
    def update_count(self) -> int:
        return len(self.entries) + len(self._queued)

    @property
    def report_count(self) -> int:
        return self.update_count + len(self.aborted) + len(self.outliers)

    @property
    def sketch_sums(self) -> SketchSums | UnsetType:
        return sketches.export_sums(self._sketch_sums) if self._sketch_sums.any() else UNSET

    def has_report(self, pseudonym: str) -> bool:
        collections = self.entries, self.aborted, self.outliers, self._queued
        return any(pseudonym in reports for reports in collections)

    def add_update(
        self,
        delta: FloatVector,
        config: JobConfig,
        plan: RoundPlan,
        *,
        pseudonym: str,
        **fields: Any,
    ) -> UpdateEntry:
        """Like `queue_update`, but add a flat vector at once. The caller applies tensor scales."""
        self.queue_update(kernels.wrap_vector(delta), config, plan, pseudonym=pseudonym, **fields)
        self.flush_updates()
        return self.entries[pseudonym]

    def queue_update(
        self,
        delta: Delta,
        config: JobConfig,
        plan: RoundPlan,
        *,
        pseudonym: str,
        update_id: str,
        stratum: str,
        example_count: int,
        metrics: Mapping[str, float] | None = None,
        app_version: str = UNKNOWN_APP_VERSION,
        arrival_seconds: float = 0.0,
        device_class: int = 0,
    ) -> None:
        """Clip and weight `delta`, or list it in `outliers`. An exception changes nothing.

        `total` and `entries` include it after the next flush, and until then its content must not
        change. One pass over the sum then adds several updates, which saves memory traffic.
        """
        self._check_unreported([pseudonym])
        limb_count = kernels.LIMB_COUNT * plan.exact.value_count if plan.exact else 0
        self._check_size(delta.dense.size + limb_count)
        weight_inputs = config, plan, stratum, example_count, arrival_seconds, device_class
        capped_count = min(example_count, config.max_example_count)
        metric_key = format_cell(stratum, device_class)
        metric_weight = compute_metric_weight(config, example_count)
        metric_sums = create_metric_sums(config, metric_key, metric_weight, metrics or {})
        amplification, control_norm, control_count = get_max_amplification(config), 0.0, 0
        if plan.control_span:
            delta, controls = delta_parts.split_delta(delta, plan.control_span)
            control_norm = measure_update(controls, None, amplification).norm
            control_count = len(range(*plan.control_span))
        measurement = measure_update(delta, self._base, amplification, control_count)
        if selection := delta_parts.omit_averaged_values(config, plan, delta, control_count):
            trained, omitted_count = selection
            density = measure_update(trained, None, amplification, omitted_count).density
            measurement = measurement._replace(density=density)
        norm, density, base_projection, sample_norm = measurement
        if not math.isfinite(norm + control_norm):
            raise NonFiniteUpdateError("the update holds NaN or infinity")
        if cause := find_outlier_cause(plan.outlier_rule, measurement):
            outlier = OutlierEntry(
                pseudonym, update_id, stratum, app_version, cause, norm, density, base_projection
            )
            self.outliers[pseudonym] = outlier
            return
        scale = compute_scale(plan, norm)
        step_count, text_class = estimate_work(config, example_count, device_class)
        direction_class = 0
        if self._classifier:
            classification = self._classifier.classify_update(delta.dense, stratum, text_class)
            direction_class = classification.direction_class
            self._sketch_sums += classification.addend
        entry = UpdateEntry(
            pseudonym,
            update_id,
            stratum,
            capped_count,
            compute_weight(*weight_inputs, direction_class),
            norm,
            scale,
            0,
            arrival_seconds,
            step_count=step_count,
            device_class=device_class,
            text_class=text_class,
            sample_norm=sample_norm,
            direction_class=direction_class,
            averaged_norm=delta_parts.measure_averaged_norm(plan, delta),
            control_norm=control_norm,
        )
        if plan.outlier_rule:
            entry = structs.replace(entry, density=density, base_projection=base_projection)
            if not config.privacy:
                entry = structs.replace(entry, app_version=app_version)
        self._queued[pseudonym] = entry, delta
        if control_norm:
            control_scale = delta_parts.compute_control_scale(config, plan, control_norm)
            self._queued_controls[pseudonym] = controls, control_scale
        if plan.exact:
            self._queued_exact[pseudonym] = plan.exact, config.fixed_point_bits
        add_metric_sums(self.metric_sums, metric_sums)
        queued_size = sum(delta.dense.content.size for _, delta in self._queued.values())
        is_full = len(self._queued) >= SAMPLE_BATCH_SIZE or queued_size >= self._queue_size
        if is_full and not self._is_frozen:
            self.flush_updates()

    def queue_masked_update(self, entry: UpdateEntry, update: MaskedUpdate) -> None:
        """`total` includes it, and `entry` has its checksum, after the next flush."""
        self._check_unreported([entry.pseudonym])
        self.entries[entry.pseudonym] = entry
        self.sealed_seeds[entry.pseudonym] = update.seeds
        self._queued_masked.append((entry, update))
        if not self._is_frozen:
            self.flush_updates()

    def flush_updates(self) -> None:
        while self._queued_masked:
            entry, update = self._queued_masked[-1]
            checksum = update.add_words(self.total)
            self.entries[entry.pseudonym] = structs.replace(entry, checksum=checksum)
            self._queued_masked.pop()
        for pseudonym, (exact, bit_count) in list(self._queued_exact.items()):
            entry, delta = self._queued[pseudonym]
            arguments = list_exact_indices(exact), max(entry.norm, exact.clip_norm), bit_count
            checksum = kernels.add_exact_values(self.total, delta.dense, *arguments, entry.weight)
            self._queued[pseudonym] = structs.replace(entry, checksum=checksum), delta
            del self._queued_exact[pseudonym]
        for pseudonym, (controls, scale) in list(self._queued_controls.items()):
            entry, delta = self._queued[pseudonym]
            factors = [scale], [entry.weight]
            checksum = entry.checksum + add_samples(self.total, [controls], *factors)[0]
            checksum += kernels.add_fixed_point(self.total, [controls.dense], *factors)[0]
            self._queued[pseudonym] = structs.replace(entry, checksum=checksum), delta
            del self._queued_controls[pseudonym]
        if not self._queued:
            return
        entries, deltas = zip(*self._queued.values(), strict=True)
        scales, weights = [entry.scale for entry in entries], [entry.weight for entry in entries]
        sample_checksums = add_samples(self.total, deltas, scales, weights)
        batches = defaultdict(list)
        for index, delta in enumerate(deltas):
            batches[index // kernels.MAX_BATCH_SIZE, delta.dense.layout.tobytes()].append(index)
        for indices in batches.values():
            checksums = kernels.add_fixed_point(
                self.total,
                [deltas[index].dense for index in indices],
                [scales[index] for index in indices],
                [weights[index] for index in indices],
            )
            for index, dense_checksum in zip(indices, checksums, strict=True):
                entry = entries[index]
                checksum = entry.checksum + dense_checksum + sample_checksums[index]
                checksum %= kernels.CHECKSUM_MODULUS
                self.entries[entry.pseudonym] = structs.replace(entry, checksum=checksum)
                del self._queued[entry.pseudonym]

    def add_scores(self, config: JobConfig, entry: UpdateEntry, scores: DeviceScores) -> None:
        """Count a device's report in an evaluation round."""
        self._check_unreported([entry.pseudonym])
        self.scores[entry.pseudonym] = encode_scores(config, scores)
        self.entries[entry.pseudonym] = entry

    def release_sum(self) -> None:
        """Keep only the reports. Nothing may be added or encoded afterwards."""
        self.total, self._base = np.zeros(0, np.int64), None

    def summarize_metrics(self, config: JobConfig, plan: RoundPlan) -> Evaluation:
        """Return the means of a closed training round."""
        return correct_metrics(config, plan, self.entries.values(), self.metric_sums)

    def add_abort(self, pseudonym: str) -> None:
        self._check_unreported([pseudonym])
        self.aborted.add(pseudonym)

    def add_outlier(self, outlier: OutlierEntry) -> None:
        """Count the verdict of a secure round's device on its own update."""
        self._check_unreported([outlier.pseudonym])
        self.outliers[outlier.pseudonym] = outlier

    def encode_checkpoint(self) -> bytes:
        with self.freeze_checkpoint() as parts:
            output = memoryview(bytearray(get_max_checkpoint_size(parts)))
            return bytes(pack_checkpoint(parts, output))

    @contextlib.contextmanager
    def freeze_checkpoint(self) -> Iterator[list[memoryview]]:
        """Yield the parts for `pack_checkpoint` in a thread. `queue_update` then only queues."""
        self.flush_updates()
        checkpoint = _Checkpoint(
            entries=list(self.entries.values()),
            aborted=sorted(self.aborted),
            outliers=list(self.outliers.values()),
            metric_sums=export_metric_sums(self.metric_sums),
            scores=self.scores,
            sketch_sums=self._sketch_sums.tobytes() if self._sketch_sums.any() else UNSET,
            sealed_seeds=self.sealed_seeds or UNSET,
            packed_count=self.total.size,
            total=self.total.data,
        )
        self._is_frozen = True
        try:
            yield encode_parts(checkpoint)
        finally:
            self._is_frozen = False

    def add_checkpoint(self, content: Buffer) -> None:
        """Add another accumulator's `encode_checkpoint` output to this one."""
        total, packed_count = structs.astuple(
            msgspec.msgpack.decode(content, type=_CheckpointTotal)
        )
        self._check_size(packed_count)
        self.add_reports(content)
        packing.add_values(self.total, total, 0)

    def add_reports(self, content: Buffer) -> None:
        """Add everything in a checkpoint except its sum, which the caller adds to `total`."""
        checkpoint = msgspec.msgpack.decode(content, type=_Checkpoint)
        entries = {entry.pseudonym: entry for entry in checkpoint.entries}
        outliers = {entry.pseudonym: entry for entry in checkpoint.outliers}
        self._check_unreported([*entries, *checkpoint.aborted, *outliers])
        self.outliers.update(outliers)
        self.entries.update(entries)
        self.aborted.update(checkpoint.aborted)
        add_metric_sums(self.metric_sums, import_metric_sums(checkpoint.metric_sums))
        self.scores.update(checkpoint.scores)
        self.sealed_seeds.update(checkpoint.sealed_seeds or {})
        if checkpoint.sketch_sums:
            self._sketch_sums += np.frombuffer(checkpoint.sketch_sums, np.int64)

    def _check_unreported(self, pseudonyms: Iterable[str]) -> None:
        for pseudonym in pseudonyms:
            if self.has_report(pseudonym):
                raise ValueError(f"pseudonym {pseudonym} has already reported")

    def _check_size(self, size: int) -> None:
        # The compiled loops do not check bounds.
        if size != self.total.size:
            raise ValueError(f"the vector has {size} values; expected {self.total.size}")


def get_max_checkpoint_size(parts: Sequence[memoryview]) -> int:
    return len(parts[0]) + packing.get_max_packed_size(len(parts[1]) // 8)


def pack_checkpoint(parts: Sequence[memoryview], output: memoryview) -> memoryview:
    """Return the used part of `output`, which needs `get_max_checkpoint_size` bytes."""
    head, total = parts
    size = len(packing.pack_values(np.frombuffer(total, np.int64), output[len(head) :]))
    output[: len(head)] = resize_last_field(head, size)
    return output[: len(head) + size]


def slice_checkpoint(content: Buffer, start: int, stop: int) -> Buffer:
    """Return the values `start:stop` of the checkpoint's sum, packed."""
    checkpoint = msgspec.msgpack.decode(content, type=_CheckpointTotal)
    return packing.slice_values(checkpoint.total, checkpoint.packed_count, start, stop)


def encode_checkpoint_reports(content: Buffer) -> bytes:
    """Return the checkpoint with an empty sum."""
    checkpoint = msgspec.msgpack.decode(content, type=_Checkpoint)
    return msgspec.msgpack.encode(structs.replace(checkpoint, total=memoryview(b"")))


def is_checksum_valid(total: IntVector, entries: Iterable[UpdateEntry]) -> bool:
    """Return whether `total` is the weighted sum of exactly the updates in `entries`."""
    expected = sum(entry.weight * entry.checksum for entry in entries) % kernels.CHECKSUM_MODULUS
    return kernels.compute_checksum(total) == expected
