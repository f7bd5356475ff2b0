"""Turns the models that an operator names into versions on the cluster."""

from typing import TYPE_CHECKING

from rookfl.core.config import JobConfig
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.evaluations import VersionReference, format_file_job_id

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

# The privacy floor and the check of the model's tensors need these.
_INHERITED_KEYS = (
    "cohort_size",
    "quorum",
    "min_metric_group_size",
    "trained_tensors",
    "frozen_tensors",
)


async def resolve_reference(
    client: "OperatorClient", job_id: str, model: VersionReference | int | bytes
) -> VersionReference:
    """A file becomes version 0 of a stopped job, which stores it as durably as any version."""
    if isinstance(model, VersionReference):
        return model
    if not isinstance(model, bytes):
        return VersionReference(model)
    config = (await client.get_job(job_id)).config
    settings = {key: getattr(config, key) for key in _INHERITED_KEYS}
    file_job_id = format_file_job_id(model)
    try:
        await client.create_job(file_job_id, JobConfig(**settings), model)
    except RefusalError as error:
        if error.code != ErrorCode.JOB_EXISTS:
            raise
    return VersionReference(0, file_job_id)
