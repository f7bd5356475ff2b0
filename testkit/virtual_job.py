"""Trains a job in one process, with the cluster's `core` functions and a virtual clock."""

import functools
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple, Protocol

import numpy as np
from msgspec import Struct

from rookfl import tensors
from rookfl.core.aggregation.accumulator import Accumulator, NonFiniteUpdateError
from rookfl.core.aggregation.kernels import wrap_vector
from rookfl.core.aggregation.outliers import choose_relaxation, create_base_vector
from rookfl.core.aggregation.planning import create_plan
from rookfl.core.aggregation.tensor_scales import (
    add_tensor_rules,
    expand_tensor_scales,
    get_sum_schema,
)
from rookfl.core.config import TrainingSettings
from rookfl.core.devices.selection import format_stratum
from rookfl.core.privacy.mechanism import derive_noise_key
from rookfl.core.records import rounds
from rookfl.core.records.evaluation import summarize_metrics
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.outliers import count_outliers
from rookfl.core.tensor_roles import decode_model
from rookfl.core.versions.publication import (
    InvalidRoundError,
    create_initial_version,
    derive_version,
)
from rookfl.protocol.encodings import find_exact_tensors
from rookfl.simulator.model import parse_sgd_settings
from rookfl.simulator.population import Behavior, Phone
from rookfl.tensors import FloatVector, Tensors
from testkit import timeline
from testkit.codecs import Codec, count_encoded_bytes

# The third value is the phone's data, which only the task reads.
Invitation = tuple[Phone, Behavior, Any]


class LocalUpdate(NamedTuple):
    """The result of `invitations[index]`. The job overwrites the flat `delta`, and keeps it."""

    index: int
    delta: FloatVector
    example_count: int
    metrics: Mapping[str, float] | None = None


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

    def __init__(self, config, initial_model, population: InvitationSource, task: Task, seed):
        self.config, self.population, self.task, self.seed = config, population, task, seed
        self._cohort_size = config.cohort_size
        self.last_round = None
        self.set_latest(create_initial_version("virtual", config, initial_model))

    def set_latest(self, publication):
        self.latest = publication
        content = publication.blobs[publication.record.model_digest]
        self.model, self._roles = decode_model(self.config, content)
        self.manifest = decode_manifest(publication.blobs[publication.record.manifest_digest])

    def run_attempts(self, attempt_count):
        return [self.run_attempt(round_id) for round_id in range(1, attempt_count + 1)]

    def run_attempt(self, round_id):
        config = self.config
        invitations = self.population.draw_invitations(round_id, self._cohort_size)
        strata = [format_stratum(phone.locale, phone.link_class) for phone, _, _ in invitations]
        plan = add_tensor_rules(self.create_plan(Counter(strata)), config, self.model, self._roles)

        sizes = [
            count_encoded_bytes(timeline.PARAMETER_COUNT, name)
            for name in (config.download_encoding, config.assigned_upload_encoding)
        ]
        settings = parse_sgd_settings(config.assigned_training)
        transfers = [timeline.Transfer(p, b, settings, *sizes) for p, b, _ in invitations]
        finishers = [index for index, (_, b, _) in enumerate(invitations) if not b.dropout]
        arrival_times = {index: transfers[index].arrival_time for index in finishers}
        close_time, accumulator = self._close_round(
            round_id, plan, invitations, strata, arrival_times
        )

        try:
            self.set_latest(self.derive_version(round_id, plan, accumulator))
            accuracies = self.task.compute_accuracies(self.model)
        except InvalidRoundError:
            accuracies = None
        update_count = len(accumulator.entries)
        self.last_round = rounds.Round(
            round_id,
            rounds.Phase.ABANDONED if accuracies is None else rounds.Phase.PUBLISHED,
            close_time,
            update_count=update_count,
            outlier_counts=count_outliers(accumulator.outliers.values()),
        )
        self._cohort_size = rounds.get_next_cohort_size(config, len(invitations), update_count)
        return Attempt(
            seconds=close_time + timeline.ROUND_OVERHEAD_SECONDS,
            phone_bytes=sum(transfer.count_bytes(close_time) for transfer in transfers),
            invited_count=len(invitations),
            dropout_count=len(invitations) - len(finishers),
            update_count=update_count,
            accuracies=accuracies,
        )

    def _close_round(self, round_id, plan, invitations, strata, arrival_times):
        """Return the close time and the reports. A rejected update does not fill the quorum."""
        config, rejected = self.config, set()
        while True:
            arrivals = [(time, strata[i]) for i, time in arrival_times.items() if i not in rejected]
            close_time = timeline.find_close_time(config, plan, len(invitations), arrivals)
            counted = [index for index, time in arrival_times.items() if time <= close_time]
            columns = [
                [values[i] for i in counted] for values in (invitations, strata, arrival_times)
            ]
            accumulator = self.sum_updates(round_id, plan, *columns)
            previous, rejected = (
                rejected,
                rejected | {counted[int(key)] for key in accumulator.outliers},
            )
            if len(accumulator.entries) >= config.quorum or rejected == previous:
                return close_time, accumulator

    def create_plan(self, invited_counts):
        relaxation = choose_relaxation(self.config, self.manifest, self.last_round)
        return create_plan(self.config, self.manifest.learning_state, invited_counts, relaxation)

    def iterate_uploads(self, round_id, invitations):
        """Yield each phone's `LocalUpdate` as an aggregator would decode it."""
        config, schema = self.config, tensors.get_schema(self.model)
        base = tensors.flatten_tensors(self.model).astype(np.float32)
        find_exact = functools.partial(find_exact_tensors, config, self.model, self._roles)
        Codec(schema, config.download_encoding, None, find_exact(is_download=True)).apply_encoding(
            base
        )
        generator = np.random.default_rng([self.seed, self.latest.record.version])
        codec = Codec(
            schema, config.assigned_upload_encoding, generator, find_exact(is_download=False)
        )
        for update in self.task.train_phones(
            tensors.split_vector(base, schema), config.assigned_training, invitations, round_id
        ):
            codec.apply_encoding(update.delta)
            yield update

    def sum_updates(self, round_id, plan, invitations, strata, arrival_times):
        model_schema = tensors.get_schema(self.model)
        schema = get_sum_schema(plan, model_schema)
        spans = [span for name, span in tensors.iterate_slices(model_schema) if name in schema]
        accumulator = Accumulator(
            tensors.count_parameters(schema), create_base_vector(plan, self.model)
        )
        factors = expand_tensor_scales(plan.tensor_scales, schema)
        for index, delta, example_count, metrics in self.iterate_uploads(round_id, invitations):
            if plan.frozen_tensors:
                delta = np.concatenate([delta[span] for span in spans])
            try:
                accumulator.queue_update(
                    wrap_vector(delta * factors if plan.tensor_scales else delta),
                    self.config,
                    plan,
                    pseudonym=str(index),
                    update_id="",
                    stratum=strata[index],
                    example_count=example_count,
                    metrics=metrics,
                    arrival_seconds=arrival_times[index],
                )
            except NonFiniteUpdateError:
                accumulator.add_abort(str(index))
        accumulator.flush_updates()
        return accumulator

    def derive_version(self, round_id, plan, accumulator):
        return derive_version(
            self.latest.record,
            self.latest.blobs,
            round_id=round_id,
            config=self.config,
            plan=plan,
            total=accumulator.total,
            entries=accumulator.entries.values(),
            outliers=accumulator.outliers.values(),
            evaluation=summarize_metrics(self.config, accumulator.metric_sums),
            noise_key=derive_noise_key(str(self.seed), round_id, []),
        )
