"""The part of a sum protocol that every coordinator runs on a closed training round."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import NamedTuple

from rookfl.coordinator.leader.unmasking import RoundUnmasker
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.secure_rounds import Unmasking
from rookfl.core.aggregation.tensor_scales import count_sum_values
from rookfl.core.config import JobConfig
from rookfl.core.legacy.selection import select_arithmetic
from rookfl.core.masking.descriptor import Descriptor
from rookfl.core.quality.trends import RoundLevels, compute_levels
from rookfl.core.records.evaluation import Evaluation, count_invalid_values
from rookfl.core.records.manifest import Manifest, RoundPlan, decode_manifest
from rookfl.core.rounds.jobs import PlannedRound, ShardHead
from rookfl.core.secure.sums import get_sum_length
from rookfl.core.versions.publication import Publication, RoundSummary
from rookfl.core.weighting.completion import create_cell_rows
from rookfl.tensors import Schema


class SumSummary(NamedTuple):
    """The arguments of `derive_version` that depend on the protocol."""

    evaluation: Evaluation
    updates: RoundSummary | None
    unmasking: Unmasking | None


class SumReader(ABC):
    # The length of a shard's sum.
    value_count: int

    @abstractmethod
    async def summarize_reports(
        self, heads: Sequence[ShardHead], accumulator: Accumulator
    ) -> SumSummary:
        """`accumulator.total` may still be in transit."""

    @abstractmethod
    def compute_levels(
        self, publication: Publication, summary: SumSummary, accumulator: Accumulator
    ) -> RoundLevels:
        """Return the metrics that the regression guard observes."""


class PlainSumReader(SumReader):
    def __init__(
        self, config: JobConfig, plan: RoundPlan, schema: Schema, parent: Manifest
    ) -> None:
        self.value_count = count_sum_values(plan, schema)
        self._config = config
        self._plan = plan
        self._parent = parent
        if cells := sorted(plan.cell_counts):
            # This fills a cache while the round is open.
            create_cell_rows(cells)

    async def summarize_reports(
        self, heads: Sequence[ShardHead], accumulator: Accumulator
    ) -> SumSummary:
        config, plan = self._config, self._plan
        entries, outliers = accumulator.entries.values(), accumulator.outliers.values()
        evaluation = await asyncio.to_thread(accumulator.summarize_metrics, config, plan)
        arguments = config, self._parent, plan, entries, outliers, evaluation
        updates = await asyncio.to_thread(
            select_arithmetic(config).summarize_updates, *arguments, accumulator.sketch_sums
        )
        return SumSummary(evaluation, updates, None)

    def compute_levels(
        self, publication: Publication, summary: SumSummary, accumulator: Accumulator
    ) -> RoundLevels:
        invalid_counts = count_invalid_values(accumulator.metric_sums)
        return compute_levels(self._config, summary.evaluation, invalid_counts)


class MaskedSumReader(SumReader):
    """The metrics are part of the masked sum, so only the new manifest has them."""

    def __init__(
        self,
        config: JobConfig,
        planned: PlannedRound,
        descriptor: Descriptor,
        unmasker: RoundUnmasker,
    ) -> None:
        self.value_count = get_sum_length(descriptor)
        self._config = config
        self._planned = planned
        self._descriptor = descriptor
        self._unmasker = unmasker

    async def summarize_reports(
        self, heads: Sequence[ShardHead], accumulator: Accumulator
    ) -> SumSummary:
        seeds = accumulator.sealed_seeds.values()
        unmasking = await self._unmasker.unmask_round(self._planned, self._descriptor, heads, seeds)
        return SumSummary({}, None, unmasking)

    def compute_levels(
        self, publication: Publication, summary: SumSummary, accumulator: Accumulator
    ) -> RoundLevels:
        manifest = decode_manifest(publication.blobs[publication.record.manifest_digest])
        return compute_levels(self._config, manifest.evaluation, manifest.invalid_metric_counts)
