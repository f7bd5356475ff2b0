"""What the member of a cohort is told to do."""

from typing import Annotated

from msgspec import Meta, Struct

from rookfl.core.config import Encoding, TrainingSettings
from rookfl.core.devices.work_plan import ALL_ROWS, RowFractions
from rookfl.core.masking.descriptor import Descriptor
from rookfl.protocol.device.downloads import ModelVersion
from rookfl.protocol.device.fields import NonNegativeInt, RetryWindow
from rookfl.protocol.device.slots import SlotSchedule

# In `CheckIn.encodings`: the device accepts an assignment with `secure`.
MASKED_ENCODING = "masked"
# In `CheckIn.encodings`, beside "masked": the device implements every field of a plan.
MASKED_EXACT_ENCODING = "masked_exact"
# A secure job needs both.
MASKED_ENCODINGS = frozenset({MASKED_ENCODING, MASKED_EXACT_ENCODING})
# In `CheckIn.encodings`: the device accepts `secure` together with `evaluated_models`.
MASKED_SCORES_ENCODING = "masked_scores"


class Invitation(Struct, frozen=True, tag_field="status", tag="invited"):
    """The device is in the cohort of a round that has not opened, and must not train yet."""

    job_id: str
    round_id: int
    # A file of the latest version to download now, or None if the device needs nothing yet.
    prefetch: ModelVersion | None
    # The round's settings, for a device that measures its training speed.
    training: TrainingSettings
    # The delay before the next check-in, unless the device has a new report or file.
    retry: RetryWindow
    asks_example_count: bool = False
    # As in `Assignment`.
    entry_job_id: str | None = None


class SecureAssignment(Struct, frozen=True):
    """The device uploads a masked report, and no metric or other value in the clear."""

    descriptor: Descriptor
    slice_index: NonNegativeInt
    # The report's weight is this times the example count, which the plan caps.
    correction: Annotated[int, Meta(ge=1, le=2**32)]
    # If the plan has `has_metric_factors`: the metrics' weight, in 4,096ths of the report's.
    metric_factor: int = 4096
    # The device is in an earlier sum of this model, so the key holders would refuse its report.
    is_summed: bool = False


class Assignment(Struct, frozen=True, tag_field="status", tag="assigned"):
    job_id: str
    round_id: int
    ticket: str
    model: ModelVersion
    update_url: str
    remaining_seconds: float
    training: TrainingSettings
    retry: RetryWindow
    # A smaller copy of `model`. An upload still names `model` as its base.
    quantized_model: ModelVersion | None = None
    upload_encoding: Encoding = "float32"
    # Large tensors that an upload keeps in float32.
    exact_tensors: tuple[str, ...] = ()
    # The evaluation metrics of `model` that an upload may report.
    metrics: tuple[str, ...] = ()
    # The minimum and maximum of each. If it is listed here, a non-finite value is sent as null.
    metric_ranges: dict[str, tuple[float, float]] = {}
    # The round does not change these tensors, and an upload should omit them.
    frozen_tensors: tuple[str, ...] = ()
    # In an evaluation round, the device scores these files and uploads `Scores`, not a delta.
    evaluated_models: tuple[ModelVersion, ...] = ()
    # The round may close this long after the reply. A later upload counts only while it is open.
    budget_seconds: float | None = None
    # With a budget: the bytes of a whole delta in `upload_encoding`.
    upload_size: int = 0
    # The least and the most of its rows that a device uploads. A whole delta is always accepted.
    row_fractions: RowFractions = ALL_ROWS
    # After a check-in with `other_job_ids`: the named job that is `job_id`, or routes to it.
    entry_job_id: str | None = None
    # Set in a job with secure aggregation.
    secure: SecureAssignment | None = None
    # As in `Rejection`.
    slots: tuple[SlotSchedule, ...] = ()

    @property
    def download(self) -> ModelVersion:
        """The file that the device trains."""
        return self.quantized_model or self.model
