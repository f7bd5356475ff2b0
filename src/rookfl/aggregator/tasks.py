"""The aggregator's half of a task, which is what a round computes (journal/tasks-and-sums.md)."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from rookfl import tensors
from rookfl.aggregator.uploads.parser import UpdateParser, get_max_update_size
from rookfl.auth.tickets import Ticket
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.masked_evaluations import compute_scored_ranges
from rookfl.core.config import JobConfig
from rookfl.core.legacy.selection import select_arithmetic
from rookfl.core.quality.scores import DeviceScores
from rookfl.core.records.manifest import RoundPlan, UpdateEntry
from rookfl.core.records.quality import EvaluatedModel, FleetEvaluation
from rookfl.protocol.device import SCORES_UPDATE_ID, Scores
from rookfl.protocol.encodings import find_exact_tensors
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.messages import decode_message
from rookfl.tensors.role_inference import Roles

MAX_SCORES_SIZE = 8192

# Adds one report to an accumulator, given the round's age in seconds, and returns the bytes that
# it has summed. An exception changes nothing.
Addition = Callable[[Accumulator, float], int]


class Report(NamedTuple):
    """A complete upload."""

    ticket: Ticket
    device_id: str
    update_id: str
    example_count: int
    metrics: Mapping[str, float]
    app_version: str
    content: memoryview


@dataclass(eq=False)
class Task(ABC):
    """What the devices of one round send, before a sum protocol masks it."""

    config: JobConfig
    # With its tensor rules.
    plan: RoundPlan
    # By pseudonym.
    device_classes: dict[bytes, int]
    # The tensors in the sum.
    schema: tensors.Schema
    max_body_size: int
    # Follows "expected" in the refusal of a larger body.
    expected_body: str
    exact_tensors: tuple[str, ...] = ()
    evaluated_models: Sequence[EvaluatedModel] = ()

    def get_metric_ranges(self) -> dict[str, tuple[float, float]]:
        return self.config.metrics

    @abstractmethod
    def validate_report(self, report: Report) -> Addition:
        """This method or its result raises `RefusalError` if the unmasked `report` is invalid."""


class TrainingTask(Task):
    def __init__(
        self,
        config: JobConfig,
        stored_plan: RoundPlan,
        device_classes: dict[bytes, int],
        content: bytes,
        model: tensors.Tensors,
        roles: Roles,
    ) -> None:
        """`model` and `roles` are decoded from `content`, which is the round's base."""
        # The delta of a narrow integer tensor is larger than the tensor.
        extra_size = sum(tensor.size * max(0, 4 - tensor.itemsize) for tensor in model.values())
        super().__init__(
            config,
            select_arithmetic(config).add_tensor_rules(stored_plan, config, model, roles),
            device_classes,
            tensors.get_schema(model),
            max_body_size=get_max_update_size(content) + extra_size,
            expected_body=str(len(content)),
            exact_tensors=find_exact_tensors(config, model, roles, is_download=False),
        )
        frozen_names = self.plan.frozen_tensors or ()
        self._parser = UpdateParser(
            self.schema,
            self.plan.tensor_scales,
            frozen_names,
            tuple(name for name in frozen_names if np.isfinite(model[name]).all()),
            accepts_samples=config.row_fraction_limit < 1,
        )

    def validate_report(self, report: Report) -> Addition:
        """Only the result parses the body, so a report that is no longer needed costs nothing."""
        ticket = report.ticket

        def add_update(accumulator: Accumulator, arrival_seconds: float) -> int:
            accumulator.queue_update(
                self._parser.parse_update(report.content),
                self.config,
                self.plan,
                pseudonym=ticket.pseudonym,
                update_id=report.update_id,
                stratum=ticket.stratum,
                example_count=report.example_count,
                metrics=report.metrics,
                app_version=report.app_version,
                arrival_seconds=arrival_seconds,
                device_class=self.device_classes.get(bytes.fromhex(ticket.pseudonym), 0),
            )
            return len(report.content)

        return add_update


class EvaluationTask(Task):
    def __init__(
        self,
        config: JobConfig,
        plan: RoundPlan,
        device_classes: dict[bytes, int],
        evaluation: FleetEvaluation,
    ) -> None:
        super().__init__(
            config,
            plan,
            device_classes,
            schema={},
            max_body_size=MAX_SCORES_SIZE,
            expected_body="JSON scores",
            evaluated_models=evaluation.models,
        )
        self._metric_ranges = compute_scored_ranges(config, evaluation)

    def get_metric_ranges(self) -> dict[str, tuple[float, float]]:
        return self._metric_ranges

    def validate_report(self, report: Report) -> Addition:
        scores = parse_scores(len(self.evaluated_models), report.update_id, report.content)
        # The leader weights the scores at the close.
        fields = report.ticket.pseudonym, SCORES_UPDATE_ID, report.ticket.stratum, 1, 1, 0.0, 0.0, 0

        def add_scores(accumulator: Accumulator, arrival_seconds: float) -> int:
            entry = UpdateEntry(*fields, arrival_seconds=arrival_seconds)
            accumulator.add_scores(self.config, entry, scores)
            return 0

        return add_scores


def parse_scores(model_count: int, update_id: str, body: memoryview) -> DeviceScores:
    if update_id != SCORES_UPDATE_ID:
        message = f"the update ID of scores must be {SCORES_UPDATE_ID}"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message)
    try:
        metrics = decode_message(bytes(body), Scores, "the body").metrics
    except RefusalError as error:
        raise RefusalError(ErrorCode.MALFORMED_UPDATE, error.message) from error
    if len(metrics) != model_count:
        message = f"metrics has {len(metrics)} items; expected {model_count}"
        raise RefusalError(ErrorCode.MALFORMED_UPDATE, message)
    return metrics
