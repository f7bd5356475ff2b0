"""Checks a version before a job's devices get it, for an evaluation or as a release."""

import asyncio

from rookfl.coordinator.api.settings_checks import refuse_query
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.jobs import Job
from rookfl.core.tensor_ties import decode_aliases
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.tensors import InvalidModelError, decode_tensors, get_metadata
from rookfl.tensors.control_variates import is_control


async def read_usable_version(
    replicator: BlobReplicator, job: Job, source: Job, version: int, *, allows_other_shapes: bool
) -> tuple[VersionRecord, bool]:
    """Return `version` of `source`, and whether its shapes differ from those of `job`.

    Raises `RefusalError` if the devices of `job` cannot use it. Only an evaluation shows whether
    they can load other shapes, such as a larger vocabulary, or other views of shared memory.
    """
    refuse_query(job)
    refuse_query(source)
    record = await replicator.versions.read_version(source, version)
    check_model_exists(source, record)
    if source.job_id == job.job_id:
        return record, False
    shapes, owners = await _read_layout(replicator, source, record)
    expected_shapes, expected_owners = await _read_layout(replicator, job, job.latest)
    common_names, unmatched_names = shapes.keys() & expected_shapes, shapes.keys() ^ expected_shapes
    # A private job omits the views of shared memory, and an adapter loads them from their owners.
    owners |= expected_owners
    if names := [name for name in unmatched_names if owners.get(name) not in common_names]:
        raise RefusalError(
            ErrorCode.INVALID_MODEL,
            f"the devices of job {job.job_id!r} cannot load {source.job_id}:{version}: only "
            f"one of the two has the tensor {min(names)!r}",
        )
    if shapes != expected_shapes and not allows_other_shapes:
        if unmatched_names:
            difference = (
                f"only one of {source.job_id}:{version} and job {job.job_id!r} has the view "
                f"{min(unmatched_names)!r} of shared memory"
            )
        else:
            name = min(name for name in shapes if shapes[name] != expected_shapes[name])
            difference = (
                f"tensor {name!r} of {source.job_id}:{version} has shape {shapes[name]}, and job "
                f"{job.job_id!r} has {expected_shapes[name]}"
            )
        raise RefusalError(
            ErrorCode.INVALID_MODEL,
            f"{difference}; release it through a gate, which shows whether the devices can load it",
        )
    return record, shapes != expected_shapes


def check_model_exists(job: Job, record: VersionRecord) -> None:
    if record.is_lost or not job.retained.has_model(record.version):
        message = f"the model of {job.job_id}:{record.version} is pruned or lost"
        raise RefusalError(ErrorCode.NOT_FOUND, message)


async def _read_layout(
    replicator: BlobReplicator, job: Job, record: VersionRecord
) -> tuple[dict[str, tuple[int, ...]], dict[str, str]]:
    """Return the shape of each tensor, and the owner of each recorded view."""
    content = await replicator.read_blob(job.create_blob_id(record.version, record.model_digest))
    model = await asyncio.to_thread(decode_tensors, content)
    shapes = {name: tensor.shape for name, tensor in model.items() if not is_control(name)}
    try:
        return shapes, decode_aliases(get_metadata(content))
    except InvalidModelError:
        # Only the creation of a private job validates that record.
        return shapes, {}
