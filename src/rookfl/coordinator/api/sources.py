"""The initial model of a job that starts from another job's version."""

import asyncio
import contextlib
from collections.abc import Mapping

from msgspec import structs

from rookfl.coordinator.api.model_age import read_model_age
from rookfl.coordinator.api.settings_checks import refuse_query
from rookfl.coordinator.releases.provenance import read_provenance
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.aggregation.outliers import EARLY_STEP_COUNT
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.migrations import have_equal_settings
from rookfl.core.records.provenance import Provenance
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.source import SourceConfig, remove_provenance
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import InvalidModelError, Metadata, Tensors, decode_tensors, get_metadata
from rookfl.tensors.control_variates import split_controls
from rookfl.tensors.vocabulary import (
    VOCABULARY_KEY,
    extend_vocabulary,
    format_vocabulary,
    get_vocabulary,
    parse_vocabulary,
    remap_vocabulary,
)


def check_live_settings(job: Job, config: JobConfig) -> None:
    """Refuse to create the existing `job` with `config`. Its source may be pruned or deleted."""
    live = job.next_config or job.config
    if (
        config.source
        and live.source
        and config.source.model_digest in (None, live.source.model_digest)
    ):
        live, config = (
            structs.replace(item, source=item.source and remove_provenance(item.source))
            for item in (live, config)
        )
    if not have_equal_settings(live, config):
        message = f"job {job.job_id!r} exists with other settings; `rookfl job update` changes them"
        raise RefusalError(ErrorCode.JOB_EXISTS, message)


async def check_live_vocabulary(replicator: BlobReplicator, job: Job, content: bytes) -> None:
    """Refuse to create the existing `job` with the vocabulary file `content`."""
    blob_id = job.create_blob_id(job.latest.version, job.latest.model_digest)
    with contextlib.suppress(InvalidModelError):
        live_words = get_vocabulary(get_metadata(await replicator.read_blob(blob_id)))
        if live_words == await asyncio.to_thread(parse_vocabulary, content, "vocabulary_file"):
            return
    raise RefusalError(ErrorCode.JOB_EXISTS, f"job {job.job_id!r} exists with another vocabulary")


async def load_source_model(
    view: ClusterView,
    replicator: BlobReplicator,
    config: JobConfig,
    source: SourceConfig,
    files: Mapping[str, bytes],
) -> tuple[JobConfig, Tensors, Metadata, int | None, Provenance]:
    """Return the completed `config`, and version 0's model, metadata, age and provenance."""
    job = await view.read_job(source.job_id)
    refuse_query(job)
    record = await replicator.versions.read_version(job, source.version)
    if record.model_digest not in job.get_retained_digests(record):
        cause = "was lost in a restore" if record.is_lost else "is pruned"
        message = f"source: the model of version {source.version} of job {job.job_id!r} {cause}"
        raise RefusalError(ErrorCode.NOT_FOUND, message)
    provenance = await read_provenance(replicator.versions, view.snapshot.jobs, job, record)
    _check_privacy(config, source, job)
    content = await replicator.read_blob(job.create_blob_id(record.version, record.model_digest))
    try:
        model, metadata = await asyncio.to_thread(_derive_model, content, source, files)
    except InvalidModelError as error:
        raise RefusalError(ErrorCode.INVALID_CONFIG, f"source: {error}") from error
    config = structs.replace(config, source=_add_provenance(source, record, provenance))
    age = await read_model_age(replicator, job, record)
    early_age = age if age and age < EARLY_STEP_COUNT else None
    return config, model, metadata, early_age, provenance


def _check_privacy(config: JobConfig, source: SourceConfig, job: Job) -> None:
    has_device_data = source.version > 0 or job.config.source is not None
    is_changed = job.is_private != (config.privacy is not None)
    if has_device_data and is_changed and not source.allow_privacy_change:
        private_job = f"job {job.job_id!r}" if job.is_private else "the new job"
        raise RefusalError(
            ErrorCode.INVALID_CONFIG,
            f"only {private_job} has [privacy], so no guarantee would cover all data in the new "
            "models; set source.allow_privacy_change = true if that is intended",
        )


def _add_provenance(
    source: SourceConfig, record: VersionRecord, provenance: Provenance
) -> SourceConfig:
    if source.model_digest not in (None, record.model_digest):
        message = f"source.model_digest differs from that version's, {record.model_digest}"
        raise RefusalError(ErrorCode.INVALID_CONFIG, message)
    epsilon, delta = provenance.spent_epsilon, provenance.spent_delta
    return structs.replace(
        source, model_digest=record.model_digest, spent_epsilon=epsilon, spent_delta=delta
    )


def _derive_model(
    content: bytes, source: SourceConfig, files: Mapping[str, bytes]
) -> tuple[Tensors, Metadata]:
    model, metadata = split_controls(decode_tensors(content))[0], get_metadata(content)
    old_size, new_size = source.old_vocabulary_size, source.new_vocabulary_size
    if old_size and new_size:
        metadata.pop(VOCABULARY_KEY, None)
        return extend_vocabulary(model, old_size, new_size, source.vocabulary_tensors), metadata
    # The plan of a portfolio may lack the files.
    if not (source.files and source.files.keys() <= files.keys()):
        return model, metadata
    lists = {name: parse_vocabulary(files[name], path) for name, path in source.files.items()}
    recorded_words = get_vocabulary(metadata)
    if (old_words := lists.get("old_vocabulary", recorded_words)) is None:
        raise InvalidModelError("the model records no word list; set old_vocabulary_file too")
    if recorded_words not in (None, old_words):
        raise InvalidModelError("old_vocabulary_file differs from the list that the model records")
    model = remap_vocabulary(model, old_words, lists["vocabulary"], source.vocabulary_tensors)
    return model, metadata | {VOCABULARY_KEY: format_vocabulary(lists["vocabulary"])}
