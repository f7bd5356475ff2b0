"""What a device knows of its own training, and the report and the work that follow from it."""

import logging
import time
from typing import Self

import msgspec

from rookfl.client.training import (
    TrainingFunction,
    call_with_settings,
    check_result,
    create_trial_arguments,
)
from rookfl.core.config import TrainingSettings
from rookfl.core.devices.readiness import ReadyReport
from rookfl.core.devices.work_plan import plan_full_work, plan_work
from rookfl.protocol.device import Assignment, Invitation
from rookfl.protocol.encodings import decode_quantized

_SIGNIFICANT_BIT_COUNT = 3
# The bounds of a speed in a `ReadyReport`.
_MIN_SPEED, _MAX_SPEED = 1e-3, 1e12
_MAX_EXAMPLE_COUNT = 2**53
_MIN_TRAINING_SECONDS = 1e-6
_FIELD_TYPES: dict[str, type] = {
    "follows_plan": bool,
    "allows_trial": bool,
    "example_count": int,
    "examples_per_second": float,
    "has_read_plan": bool,
}

_logger = logging.getLogger(__name__)


class TrainingProfile(msgspec.Struct, frozen=True, kw_only=True):
    """Each round that the device trains replaces the last three fields."""

    # Whether the training function obeys `max_step_count` and `batch_size` in its settings.
    # With None, `has_read_plan` decides.
    follows_plan: bool | None = None
    # Whether the SDK may time the function once on a prefetched model, if the speed is unknown.
    # The result is discarded, so the function must have no lasting effect, such as deleting data.
    allows_trial: bool = False
    # The number that the function would return as its `example_count`.
    example_count: int | None = None
    examples_per_second: float | None = None
    # Whether the function's last call looked up both of those settings.
    has_read_plan: bool = False

    def __post_init__(self) -> None:
        count, speed = self.example_count, self.examples_per_second
        if count is not None and not (0 <= count <= _MAX_EXAMPLE_COUNT and count == int(count)):
            raise ValueError(f"example_count is {count!r}; expected an integer from 0 to 2**53")
        if speed is not None and not speed > 0:
            raise ValueError(f"examples_per_second is {speed!r}; expected a positive number")
        # A profile is stored and sent, and the encoders refuse NumPy's numbers.
        for name, convert in _FIELD_TYPES.items():
            if (value := getattr(self, name)) is not None:
                msgspec.structs.force_setattr(self, name, convert(value))

    def fill_missing(
        self, example_count: int | None, examples_per_second: float | None, has_read_plan: bool
    ) -> Self:
        return msgspec.structs.replace(
            self,
            example_count=example_count if self.example_count is None else self.example_count,
            examples_per_second=self.examples_per_second or examples_per_second,
            has_read_plan=self.has_read_plan or has_read_plan,
        )

    def record_training(
        self, example_count: int, settings: TrainingSettings, seconds: float, has_read_plan: bool
    ) -> Self:
        """Return the profile after a call that took `seconds` and returned `example_count`."""
        trained_count = plan_full_work(example_count, settings).example_count
        return msgspec.structs.replace(
            self,
            example_count=min(example_count, _MAX_EXAMPLE_COUNT),
            examples_per_second=trained_count / max(seconds, _MIN_TRAINING_SECONDS),
            has_read_plan=has_read_plan,
        )

    def create_report(
        self, download_speed: float, upload_speed: float | None, has_example_count: bool
    ) -> ReadyReport:
        """The speeds are in bytes per second."""
        count, speed = self.example_count if has_example_count else None, self.examples_per_second
        follows_plan = self.has_read_plan if self.follows_plan is None else self.follows_plan
        return ReadyReport(
            download_bytes_per_second=_clip_speed(download_speed),
            upload_bytes_per_second=upload_speed and _clip_speed(upload_speed),
            examples_per_second=speed and _clip_speed(speed),
            example_count=None if count is None else round_example_count(int(count)),
            # Without a speed the device does the full work, however long that takes.
            follows_plan=follows_plan and speed is not None,
        )


def round_example_count(count: int) -> int:
    """Round to 3 significant bits, which changes `count` by at most a ninth."""
    shift = max(0, count.bit_length() - _SIGNIFICANT_BIT_COUNT)
    return (count + (1 << shift >> 1)) >> shift << shift


async def run_trial(
    profile: TrainingProfile, train: TrainingFunction, content: bytes, invitation: Invitation
) -> TrainingProfile:
    """Time `train` on the prefetched `content`. Its result is discarded.

    The trial has the full settings, because one step would mostly measure the function's set-up.
    """
    started_at = time.monotonic()
    model, settings = create_trial_arguments(decode_quantized(content), invitation.training)
    try:
        result = check_result(await call_with_settings(train, model, settings))
    except Exception:
        # The prefetch may be a model under evaluation, and the round has its own call.
        _logger.exception("job %s: cannot time the training function", invitation.job_id)
        return profile
    if result is None:
        return profile
    seconds = time.monotonic() - started_at
    return profile.record_training(
        int(result.example_count), invitation.training, seconds, settings.has_read_plan
    )


def fit_training(assignment: Assignment, report: ReadyReport, elapsed_seconds: float) -> Assignment:
    """Return `assignment` with the work that fits its budget, once its download is complete."""
    if assignment.budget_seconds is None or assignment.evaluated_models:
        return assignment
    remaining_seconds = assignment.budget_seconds - elapsed_seconds
    training, limits = assignment.training, assignment.row_fractions
    plan = plan_work(remaining_seconds, report, 0, assignment.upload_size, training, limits)
    return msgspec.structs.replace(
        assignment,
        training={**training, **plan.training_overrides} if report.follows_plan else training,
        row_fractions=(plan.row_fraction, plan.row_fraction),
    )


def _clip_speed(speed: float) -> float:
    return float(min(max(speed, _MIN_SPEED), _MAX_SPEED))
