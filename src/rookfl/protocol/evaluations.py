"""Paths and JSON messages of the operator API for evaluations (docs/experiments.md)."""

import hashlib
from typing import Annotated

from msgspec import UNSET, Meta, UnsetType

from rookfl.core.settings.base import Settings
from rookfl.core.settings.targeting import JOB_ID_PATTERN
from rookfl.protocol.device import NonNegativeInt
from rookfl.protocol.operator import DEFAULT_LIST_COUNT, MAX_LIST_COUNT

EVALUATIONS_PATH = "/v1/jobs/{job_id}/evaluations"
EVALUATION_PATH = "/v1/jobs/{job_id}/evaluations/{evaluation_id}"
CANCEL_EVALUATION_PATH = "/v1/jobs/{job_id}/evaluations/{evaluation_id}/cancel"
# The ID of a stopped job whose version 0 is an evaluated model file.
FILE_JOB_PATTERN = r"file-[0-9a-f]{16}"


class VersionReference(Settings, frozen=True):
    version: NonNegativeInt
    # The default is the job whose devices evaluate.
    job_id: Annotated[str, Meta(pattern=rf"\A{JOB_ID_PATTERN}\Z")] | None = None
    # Devices score the 8-bit copy that a release with `has_quantized_copy` serves.
    is_quantized: bool | UnsetType = UNSET


class EvaluationRequest(Settings, frozen=True):
    candidate: VersionReference
    baseline: VersionReference | None = None
    # Only the devices that would get the job's next release take part.
    is_gate: bool | UnsetType = UNSET


class EvaluationQuery(Settings, frozen=True):
    """The query of `EVALUATIONS_PATH`: the last `count` evaluations with an ID below `before`."""

    before: NonNegativeInt | None = None
    count: Annotated[int, Meta(ge=1, le=MAX_LIST_COUNT)] = DEFAULT_LIST_COUNT


def format_file_job_id(model_content: bytes) -> str:
    return f"file-{hashlib.sha256(model_content).hexdigest()[:16]}"
