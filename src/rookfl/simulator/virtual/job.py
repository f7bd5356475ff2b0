"""Trains a job in one process, with the cluster's `core` functions and a virtual clock."""

import functools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np
from msgspec import Struct

from rookfl import tensors
from rookfl.copies import ModelStep
from rookfl.core.aggregation.accumulator import Accumulator, NonFiniteUpdateError
from rookfl.core.aggregation.kernels import wrap_vector
from rookfl.core.aggregation.outliers import choose_relaxation, create_base_vector
from rookfl.core.aggregation.planning import plan_round
from rookfl.core.aggregation.sketches import create_classifier
from rookfl.core.aggregation.tensor_scales import (
    add_tensor_rules,
    count_sum_values,
    expand_tensor_scales,
    get_sum_schema,
)
from rookfl.core.config import JobConfig, TrainingSettings
from rookfl.core.devices.readiness import Member
from rookfl.core.devices.selection import format_stratum
from rookfl.core.devices.work_plan import WorkPlan
from rookfl.core.privacy.mechanism import derive_noise_key
from rookfl.core.records import rounds
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.manifest import RoundPlan, decode_manifest
from rookfl.core.records.outliers import count_outliers
from rookfl.core.rounds.downloads import VARIANT_COUNT, Grid
from rookfl.core.tensor_roles import decode_model, select_tensors
from rookfl.core.versions.publication import (
    InvalidRoundError,
    Publication,
    create_initial_version,
    derive_version,
)
from rookfl.core.weighting.weight_limit import sum_correction_weights
from rookfl.protocol.encodings import decode_quantized, find_exact_tensors
from rookfl.simulator.population import Behavior, Phone
from rookfl.simulator.virtual.codecs import Codec, DecodedSample
from rookfl.simulator.virtual.masking import VirtualMaskedSum
from rookfl.simulator.virtual.timeline import Timeline, VirtualRound
from rookfl.tensors import FloatVector, Metadata, Schema, Tensors

# The third value is the phone's data, which only the task reads.
Invitation = tuple[Phone, Behavior, Any]


class LocalUpdate(NamedTuple):
    """The result of `invitations[index]`. The job overwrites the flat `delta`, and keeps it."""

    index: int  # type: ignore[assignment]
    delta: FloatVector
    example_count: int
    metrics: Mapping[str, float] | None = None
    # Set by the job if `delta` is a sample: the part of its squared norm that sampling adds.
    added_square_sum: float | None = None


class InvitationSource(Protocol):
    def draw_invitations(self, round_id: int, count: int) -> list[Invitation]: ...


class Task(Protocol):
    def train_phones(
        self,
        base: Tensors,
        training: TrainingSettings,
        invitations: list[Invitation],
        round_id: int,
    ) -> Iterable[LocalUpdate]:
        """Yield one update per invitation, in any order."""

    def compute_accuracies(self, model: Tensors) -> list[float]:
        """Return the held-out accuracy, in percent, of each dialect or source."""


class Attempt(Struct, frozen=True):
    """`accuracies` has one value per dialect, and is None if the attempt was abandoned."""

    seconds: float
    phone_bytes: float
    invited_count: int
    dropout_count: int
    update_count: int
    accuracies: list[float] | None


class VirtualJob:
    """`latest` is the last publication, and `model` its tensors. Experiments override methods."""

    model: Tensors
    # The indices of a round's counted phones that this process trains.
    shard = slice(None)

    def __init__(
        self,
        config: JobConfig,
        initial_model: Tensors,
        population: InvitationSource,
        task: Task,
        seed: int,
        metadata: Metadata | None = None,
    ) -> None:
        self.config, self.population, self.task, self.seed = config, population, task, seed
        self._cohort_size = config.cohort_size
        self.last_round: rounds.Round | None = None
        self.timeline = Timeline(seed)
        self.set_latest(create_initial_version("virtual", config, initial_model, metadata))
        self.timeline.tensor_lengths = [tensor.size for tensor in self.model.values()]

    def set_latest(self, publication: Publication) -> None:
        self.latest, self._copies = publication, list[Tensors]()
        content = publication.blobs[publication.record.model_digest]
        self.model, self.roles = decode_model(self.config, content)
        self.manifest = decode_manifest(publication.blobs[publication.record.manifest_digest])

    def export_training_state(self) -> "VirtualJob":
        """Return a copy that can run only `sum_updates`, once it has a task."""
        job = object.__new__(type(self))
        for name in "config", "seed", "model", "roles", "manifest", "_copies":
            setattr(job, name, getattr(self, name))
        return job

    def run_attempts(self, attempt_count: int) -> list[Attempt]:
        return [self.run_attempt(round_id) for round_id in range(1, attempt_count + 1)]

    def run_attempt(self, round_id: int) -> Attempt:
        config = self.config
        invitations = self.population.draw_invitations(round_id, self._cohort_size)
        phones = [(phone, behavior) for phone, behavior, _ in invitations]
        strata = [self.get_stratum(phone) for phone, _ in phones]
        round_ = self.timeline.open_round(round_id, config, self.manifest, phones, strata)
        plan, device_classes = self.plan_round(round_.members, round_.budget)
        plan = add_tensor_rules(plan, config, self.model, self.roles)
        columns = invitations, strata, round_.arrival_times, device_classes, round_.work_plans
        close_time, accumulator = self._close_round(round_id, plan, round_, columns)
        seconds, phone_bytes = round_.end_round(close_time)

        abandon_reason = None
        try:
            parent = self.latest
            self.set_latest(self.derive_version(round_id, plan, accumulator))
            self._copies = self.create_variants(parent, round_.budget.copy_spacing)
            accuracies = self.task.compute_accuracies(self.model)
        except InvalidRoundError as error:
            accuracies, abandon_reason = None, str(error)
            # A virtual phone aborts for no other cause.
            if aborted_count := len(accumulator.aborted):
                abandon_reason += (
                    f". The training of {aborted_count} phones gave NaN or infinity; "
                    "check the training function, or lower training.learning_rate"
                )
        update_count = len(accumulator.entries)
        self.last_round = rounds.Round(
            round_id,
            rounds.Phase.ABANDONED if accuracies is None else rounds.Phase.PUBLISHED,
            close_time,
            update_count=update_count,
            abandon_reason=abandon_reason,
            outlier_counts=count_outliers(accumulator.outliers.values()),
        )
        self._cohort_size = rounds.get_next_cohort_size(config, len(invitations), update_count)
        return Attempt(
            seconds=seconds,
            phone_bytes=phone_bytes,
            invited_count=len(invitations),
            dropout_count=len(invitations) - len(round_.arrival_times),
            update_count=update_count,
            accuracies=accuracies,
        )

    def _close_round(
        self, round_id: int, plan: RoundPlan, round_: VirtualRound, columns: tuple[Any, ...]
    ) -> tuple[float, Accumulator]:
        """Return the close time and the reports. A rejected or declined update fills no quorum."""
        rejected: set[int] = set()
        min_close_time = 0.0
        while True:
            close_time = max(min_close_time, round_.find_close_time(plan, rejected))
            counted = [index for index, time in round_.arrival_times.items() if time <= close_time]
            selected = [[values[index] for index in counted] for values in columns]
            accumulator = self.sum_updates(round_id, plan, *selected)
            outliers = set(counted) - {counted[int(key)] for key in accumulator.entries}
            total_weight = sum_correction_weights(accumulator.entries.values())
            if total_weight < (plan.weight_quorum or 0) and not min_close_time:
                # Weights are known only after training. A real round may close earlier.
                min_close_time = self.config.deadline_seconds
            elif len(accumulator.entries) >= self.config.quorum or outliers <= rejected:
                return close_time, accumulator
            rejected |= outliers

    def get_stratum(self, phone: Phone) -> str:
        values = map(dict(phone.attributes).get, self.config.stratum_attributes)
        return format_stratum(phone.locale, phone.link_class, values)

    def get_pseudonym(self, index: int, phone: Phone) -> str:
        """It decides the phone's slice in a secure job."""
        return str(index)

    def plan_round(
        self, members: Sequence[Member], budget: RoundBudget
    ) -> tuple[RoundPlan, list[int]]:
        relaxation = choose_relaxation(self.config, self.manifest, self.last_round)
        return plan_round(self.config, self.manifest.learning_state, members, budget, relaxation)

    def create_variants(self, parent: Publication, spacing: float | None) -> list[Tensors]:
        """Return the coarse copies of the latest model that phones train, if any."""
        if not spacing:
            return []
        record = self.latest.record
        parent_content = parent.blobs[parent.record.model_digest]
        content = self.latest.blobs[record.model_digest]
        step = ModelStep(self.config, content, parent_content, record.copy_lookahead or 0)
        files = [step.encode_copy(Grid(spacing, variant=index)) for index in range(VARIANT_COUNT)]
        return [decode_quantized(file) for file in files if file]

    def iterate_uploads(
        self, round_id: int, invitations: Sequence[Invitation], work_plans: Sequence[WorkPlan]
    ) -> Iterator[LocalUpdate]:
        """Yield each phone's `LocalUpdate` as an aggregator would decode it."""
        config, schema = self.config, tensors.get_schema(self.model)
        base = tensors.flatten_tensors(self.model).astype(np.float32)
        find_exact = functools.partial(find_exact_tensors, config, self.model, self.roles)
        Codec(schema, config.download_encoding, None, find_exact(is_download=True)).apply_encoding(
            base
        )
        generator = np.random.default_rng([self.seed, self.manifest.version])
        skipped_names = *find_exact(is_download=False), *select_tensors(self.roles, "frozen")
        encoding = "float32" if config.secure_aggregation else config.assigned_upload_encoding
        codec = Codec(schema, encoding, generator, skipped_names)
        bases = [base, *(tensors.flatten_tensors(copy).astype(np.float32) for copy in self._copies)]
        indices_by_work = defaultdict(list)
        for index in range(len(invitations))[self.shard]:
            phone, plan = invitations[index][0], work_plans[index]
            has_variant = self._copies and phone.can_prefetch
            base_index = 1 + index % len(self._copies) if has_variant else 0
            indices_by_work[base_index, tuple(plan.training_overrides.items())].append(index)
        for (base_index, overrides), indices in indices_by_work.items():
            training = config.assigned_training | dict(overrides)
            selected = [invitations[index] for index in indices]
            model = tensors.split_vector(bases[base_index], schema)
            for update in self.task.train_phones(model, training, selected, round_id):
                index = indices[update.index]
                codec.set_generator(np.random.default_rng([self.seed, round_id, 2, index]))
                square_sum = codec.apply_sampling(update.delta, work_plans[index].row_fraction)
                yield update._replace(index=index, added_square_sum=square_sum)

    def create_accumulator(
        self, round_id: int, plan: RoundPlan, model_schema: Schema
    ) -> Accumulator:
        if plan.secure:
            generator = np.random.default_rng([self.seed, round_id, 1])
            arguments = self.config, plan, self.manifest, self.model, round_id
            return VirtualMaskedSum(*arguments, generator, self.seed)
        return Accumulator(
            count_sum_values(plan, model_schema),
            create_base_vector(plan, self.model),
            create_classifier(plan, model_schema),
        )

    def sum_updates(
        self,
        round_id: int,
        plan: RoundPlan,
        invitations: Sequence[Invitation],
        strata: Sequence[str],
        arrival_times: Sequence[float],
        device_classes: Sequence[int],
        work_plans: Sequence[WorkPlan],
    ) -> Accumulator:
        model_schema = tensors.get_schema(self.model)
        schema = get_sum_schema(plan, model_schema)
        spans = [span for name, span in tensors.iterate_slices(model_schema) if name in schema]
        accumulator = self.create_accumulator(round_id, plan, model_schema)
        factors = expand_tensor_scales(plan.tensor_scales, schema)
        uploads = self.iterate_uploads(round_id, invitations, work_plans)
        for index, delta, example_count, metrics, added_square_sum in uploads:
            if plan.frozen_tensors:
                delta = np.concatenate([delta[span] for span in spans])
            if plan.tensor_scales:
                delta = delta * factors
            if isinstance(accumulator, VirtualMaskedSum):
                pseudonym = self.get_pseudonym(index, invitations[index][0])
                report = strata[index], example_count, metrics, device_classes[index]
                accumulator.generator = np.random.default_rng([self.seed, round_id, 3, index])
                accumulator.add_delta(str(index), pseudonym, delta, *report)
                continue
            dense = wrap_vector(delta)
            try:
                accumulator.queue_update(
                    dense if added_square_sum is None else DecodedSample(dense, added_square_sum),
                    self.config,
                    plan,
                    pseudonym=str(index),
                    update_id="",
                    stratum=strata[index],
                    example_count=example_count,
                    metrics=metrics,
                    arrival_seconds=arrival_times[index],
                    device_class=device_classes[index],
                )
            except NonFiniteUpdateError:
                accumulator.add_abort(str(index))
        accumulator.flush_updates()
        return accumulator

    def derive_version(
        self, round_id: int, plan: RoundPlan, accumulator: Accumulator
    ) -> Publication:
        unmasking = (
            accumulator.create_unmasking() if isinstance(accumulator, VirtualMaskedSum) else None
        )
        return derive_version(
            self.latest.record,
            self.latest.blobs,
            round_id=round_id,
            config=self.config,
            plan=plan,
            total=accumulator.total,
            entries=accumulator.entries.values(),
            outliers=accumulator.outliers.values(),
            evaluation=accumulator.summarize_metrics(self.config, plan),
            sketch_sums=accumulator.sketch_sums,
            noise_key=derive_noise_key(str(self.seed), round_id, []),
            unmasking=unmasking,
        )
