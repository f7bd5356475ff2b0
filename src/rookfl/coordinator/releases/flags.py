"""Finds the flagged version whose model another version repeats.

A rollback, a restore, `[source]` and an exported file all give a model a further version number,
possibly before the guard flags the original.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence

import msgspec
from msgspec import UNSET, structs

from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.quality.flags import add_flagged_range
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.quality import EvaluatedModel, describe_version
from rookfl.core.records.releases import ModelFile
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.transitions import flag_versions
from rookfl.protocol.errors import RefusalError, UnavailableError
from rookfl.storage.state.deleted_flags import DeletedFlag
from rookfl.storage.state.versions import VersionIndex
from rookfl.tensors import (
    Metadata,
    compute_digest,
    encode_tensors,
    get_metadata,
    get_schema,
    view_tensors,
)
from rookfl.tensors.control_variates import remove_controls, split_controls

BlobReader = Callable[[BlobId], Awaitable[bytes]]


class LostBlobError(UnavailableError):
    """If a `BlobReader` raises this, a search omits only the comparisons that need that blob."""


class UnreachableBlobError(UnavailableError):
    """A coordinator that does not answer may have the blob, so a search that needs it fails."""


async def find_flagged_original(
    versions: VersionIndex,
    jobs: Mapping[str, Job],
    deleted_flags: Sequence[DeletedFlag],
    job: Job,
    version: int,
    plain_file: ModelFile | None = None,
    read_blob: BlobReader | None = None,
    searched_ids: Collection[str] = (),
) -> EvaluatedModel | None:
    """Return a flagged version that has the model of `version` of `job`, possibly that one.

    `plain_file` describes that model without its control variates. Those of other versions are
    removed only if `read_blob` is given. The caller searches from version 0 of `searched_ids`.
    """
    record = await versions.read_version(job, version)
    if job.is_flagged(version):
        return describe_version(job.job_id, record)
    for flagged in await _read_flagged_versions(versions, job) if version else ():
        if flagged.version < version and flagged.model_digest == record.model_digest:
            return describe_version(job.job_id, flagged)
    if record.model_digest != (await versions.read_version(job, 0)).model_digest:
        return None
    others = {job_id: other for job_id, other in jobs.items() if job_id != job.job_id}
    # A copy with a larger vocabulary or other control variates has another digest.
    source = job.config.source
    if source and (origin := others.get(source.job_id)) and source.version <= origin.latest.version:
        copied = await versions.read_version(origin, source.version)
        if copied.model_digest == source.model_digest:
            return await find_flagged_original(
                versions,
                others,
                deleted_flags,
                origin,
                source.version,
                None,
                read_blob,
                searched_ids,
            )
    plain_file = plain_file or await _find_plain_file(read_blob, job, record)
    digests = {
        record.model_digest,
        record.tensor_digest or None,
        source and source.model_digest,
        plain_file and plain_file.digest,
    }
    sizes = {plain_file.size} if plain_file else set()
    flagged_versions: dict[str, list[VersionRecord]] = {job_id: [] for job_id in others}
    # By job ID. They matter only if the search finds no original.
    errors: dict[str, UnavailableError] = {}
    for job_id, other in others.items():
        with _defer_error(errors, job_id), contextlib.suppress(LostBlobError):
            flagged_versions[job_id] = await _read_flagged_versions(versions, other)
    variants: list[Metadata] = []
    if read_blob and job.retained.has_model(version):
        # A tool that saves the file again can change its metadata, and so its digest.
        variants = list_metadata_variants(deleted_flags)
        for job_id, records in flagged_versions.items():
            other, substitutes = others[job_id], list(others[job_id].recent_versions)
            for number in {0, max(0, records[0].version - 1)} if records else ():
                with contextlib.suppress(UnavailableError, RefusalError):
                    substitutes.append(await versions.read_version(other, number))
            variants += await _read_metadata(read_blob, other, records, substitutes, errors)
        if variants:
            content = await read_blob(job.create_blob_id(version, record.model_digest))
            for variant in await _describe_variants(content, [{}, *variants]):
                digests.add(variant.digest)
                sizes.add(variant.size)
    source_digests = _trace_sources(deleted_flags, digests)
    if source or source_digests - digests:
        # A source with a smaller vocabulary has another size.
        sizes.clear()
    digests |= source_digests
    for other in others.values():
        reader = read_blob
        for flagged in flagged_versions[other.job_id]:
            flagged_file = None
            # `sizes` is empty if `digests` has a source's, whose tensor digest may be unknown.
            if not (flagged.tensor_digest and sizes and (record.tensor_digest or variants)):
                try:
                    flagged_file = await _find_plain_file(reader, other, flagged)
                except UnavailableError as read_error:
                    errors[other.job_id] = read_error
            if flagged_file and sizes and flagged_file.size not in sizes:
                # All models of a job have one size, so no further one needs to be read.
                reader = None
            is_copy = digests & {flagged.model_digest, flagged.tensor_digest} or (
                flagged_file and flagged_file.digest in digests
            )
            # Many jobs share an initial model, which a job repeats if its deltas are zero.
            if is_copy and (other.is_flagged(0) or not await _is_initial(versions, other, flagged)):
                return describe_version(other.job_id, flagged)
    # The job of a changed copy has its flag only through its own source.
    reader = read_blob if variants else None
    copy_errors: dict[str, UnavailableError] = {}
    record_errors: dict[str, Exception] = {}
    unsearched = [other for other in others.values() if other.job_id not in searched_ids]
    copies = await _list_changed_copies(
        versions, unsearched, digests, reader, copy_errors, record_errors
    )
    copies += [others[job_id] for job_id in copy_errors]
    # Otherwise the copies would find each other, in every order.
    searched_ids = {*searched_ids, *(other.job_id for other in copies)}
    for other in copies:
        with _defer_error(errors, other.job_id):
            if original := await find_flagged_original(
                versions, others, deleted_flags, other, 0, None, read_blob, searched_ids
            ):
                if other.job_id in copy_errors:
                    raise copy_errors[other.job_id]
                return original
    if original := await find_deleted_original(versions, others, deleted_flags, digests):
        return original
    for job_id, error in errors.items():
        other, first = others[job_id], await versions.read_version(job, 0)
        if other not in copies and _is_published_before(first, flagged_versions[job_id]):
            continue
        if not (sizes and read_blob and await _has_other_schema(versions, read_blob, job, other)):
            raise error
    # Without `read_blob`, no schema can show that an extension is unrelated.
    if read_blob:
        await _check_unreadable_extensions(
            versions, others, deleted_flags, job, read_blob, flagged_versions, record_errors
        )
    return None


async def _check_unreadable_extensions(
    versions: VersionIndex,
    others: Mapping[str, Job],
    deleted_flags: Sequence[DeletedFlag],
    job: Job,
    read_blob: BlobReader,
    flagged_versions: Mapping[str, Sequence[VersionRecord]],
    record_errors: Mapping[str, Exception],
) -> None:
    """Fail if version 0 of `job` may repeat a flagged extension among the `record_errors` jobs."""
    readable = {job_id: other for job_id, other in others.items() if job_id not in record_errors}
    for job_id, error in record_errors.items():
        other = others[job_id]
        source = other.config.source
        if not (source and source.new_vocabulary_size):
            continue
        origin_id = None
        if (origin := others.get(source.job_id)) and origin.is_flagged(source.version):
            origin_id = origin.job_id
        else:
            # The source's digest replaces the unreadable one, so only the source is compared.
            record = structs.replace(
                other.latest, version=0, model_digest=source.model_digest, tensor_digest=UNSET
            )
            substitute = structs.replace(
                other, recent_versions=[record], first_model_version=1, kept_versions=()
            )
            with contextlib.suppress(UnavailableError, RefusalError):
                original = await find_flagged_original(
                    versions, readable, deleted_flags, substitute, 0, read_blob=read_blob
                )
                origin_id = original.job_id if original else None
        if origin_id is None:
            continue
        first = await versions.read_version(job, 0)
        if _is_published_before(first, flagged_versions.get(origin_id, ())):
            continue
        if await _has_other_schema(versions, read_blob, job, other):
            continue
        if isinstance(error, RefusalError):
            raise error
        # A caller would omit the comparison after a `LostBlobError`.
        message = f"job {job_id!r} extends a flagged model, and its version 0 is unreadable"
        raise UnavailableError(message, str(error)) from error


@contextlib.contextmanager
def _defer_error(errors: dict[str, UnavailableError], job_id: str) -> Iterator[None]:
    try:
        yield
    except UnreachableBlobError as error:
        errors[job_id] = error


def _is_published_before(record: VersionRecord, others: Sequence[VersionRecord]) -> bool:
    """Return False if `others` is empty or a publication time is unknown."""
    first_time = min((other.published_unix_time or 0 for other in others), default=0)
    return record.published_unix_time is not None and record.published_unix_time < first_time


async def _has_other_schema(
    versions: VersionIndex, read_blob: BlobReader, job: Job, other: Job
) -> bool:
    """All models of a job have one schema. Return False if that of either job is unreadable."""
    schemas = []
    for item in (job, other):
        for version in (0, item.latest.version):
            with contextlib.suppress(UnavailableError, RefusalError):
                record = await versions.read_version(item, version)
                content = await read_blob(item.create_blob_id(version, record.model_digest))
                schemas.append(get_schema(split_controls(view_tensors(content))[0]))
                break
    return len(schemas) == 2 and schemas[0] != schemas[1]


async def _is_initial(versions: VersionIndex, job: Job, record: VersionRecord) -> bool:
    with contextlib.suppress(LostBlobError):
        return record.model_digest == (await versions.read_version(job, 0)).model_digest
    return False


def list_metadata_variants(deleted_flags: Sequence[DeletedFlag]) -> list[Metadata]:
    """Return each metadata with which a copy can have a digest of `deleted_flags`."""
    variants = {flag.metadata for flag in deleted_flags} - {b""}
    return [{}, *map(msgspec.json.decode, variants)] if deleted_flags else []


async def _list_changed_copies(
    versions: VersionIndex,
    jobs: Iterable[Job],
    digests: Collection[object],
    read_blob: BlobReader | None,
    errors: dict[str, UnavailableError],
    record_errors: dict[str, Exception],
) -> list[Job]:
    """Return the `jobs` whose version 0 differs from its source, and has one of `digests`.

    With `read_blob`, its digest without metadata and control variates counts too.
    `errors` gets the jobs whose version 0 is unreachable, and `record_errors` those whose record
    of it is unreadable.
    """
    copies: dict[str | None, Job] = {}
    for job in jobs:
        if (source := job.config.source) and source.model_digest not in digests:
            try:
                record = await versions.read_version(job, 0)
            except (UnavailableError, RefusalError) as error:
                # An index that cannot rebuild a lost page raises `blob_lost`.
                record_errors[job.job_id] = error
                continue
            digest = record.model_digest
            if read_blob and digest not in {*digests, source.model_digest}:
                if record.tensor_digest:
                    digest = record.tensor_digest
                elif job.retained.has_model(0):
                    with contextlib.suppress(UnavailableError), _defer_error(errors, job.job_id):
                        digest = await read_tensor_digest(read_blob, job.create_blob_id(0, digest))
            if digest in digests:
                copies[source.model_digest] = job
    return list(copies.values())


async def find_deleted_original(
    versions: VersionIndex,
    jobs: Mapping[str, Job],
    deleted_flags: Sequence[DeletedFlag],
    digests: Collection[object],
) -> EvaluatedModel | None:
    """Return a flagged version that has one of `digests`, and that none of `jobs` contains."""
    digests = {*digests, *_trace_sources(deleted_flags, digests)}
    flags = (flag for flag in deleted_flags if flag.source_digest is None)
    for model in (flag.model for flag in flags if not flag.digests.isdisjoint(digests)):
        restored = jobs.get(model.job_id)
        if restored is None or model.version > restored.latest.version:
            return model
        # A restored version has its own flag, which an operator may have accepted.
        record = await versions.read_version(restored, model.version)
        if record.is_lost or record.model_digest != model.model_digest:
            return model
    return None


async def list_flags_for_deletion(
    replicator: BlobReplicator,
    jobs: Mapping[str, Job],
    deleted_flags: Sequence[DeletedFlag],
    job: Job,
) -> list[DeletedFlag]:
    try:
        # The copies of a changed copy lead to the original only through the job of that copy.
        source_ids = {item.config.source.job_id for item in jobs.values() if item.config.source}
        if job.config.source or job.job_id in source_ids:
            arguments = replicator.versions, jobs, deleted_flags, job, 0
            original = await find_flagged_original(*arguments)
            with contextlib.suppress(UnavailableError):
                original = original or await find_flagged_original(
                    *arguments, read_blob=replicator.read_blob
                )
            if original:
                job = flag_versions(job, 0, 0)
        flagged = await _read_flagged_versions(replicator.versions, job)
        initial = await replicator.versions.read_version(job, 0) if flagged else None
        links = await _list_source_links(replicator, job)
    except UnavailableError:
        # A job whose version records are lost must stay deletable, so that it can be restored.
        for index in range(job.version_page_count):
            if await replicator.is_blob_lost(await replicator.versions.read_page_id(job, index)):
                return []
        raise
    by_digest = {record.model_digest: record for record in reversed(flagged)}
    if initial and not job.is_flagged(0):
        # Other jobs may share the initial model.
        by_digest.pop(initial.model_digest, None)
    flags, metadata_by_size = [], dict[int, bytes]()
    for record in by_digest.values():
        digests = await _find_plain_digests(replicator, job, record)
        flag, size = DeletedFlag(describe_version(job.job_id, record), *digests), record.model_size
        if flag.tensor_digest is None and not job.config.control_variates:
            if size not in metadata_by_size:
                records = [r for r in [*flagged, initial] if r and r.model_size == size]
                (metadata,) = await _read_metadata(replicator.read_blob, job, records)
                metadata_by_size[size] = msgspec.json.encode(metadata) if metadata else b""
            flag = structs.replace(flag, metadata=metadata_by_size[size])
        flags.append(flag)
    return links + flags


async def list_variant_links(
    replicator: BlobReplicator,
    jobs: Mapping[str, Job],
    deleted_flags: Sequence[DeletedFlag],
    job: Job,
) -> list[DeletedFlag]:
    """Link version 0 of `job`, if it is a source, to its digests with the other jobs' metadata.

    It may be a version of one of them, which its changed copies cannot show once it is deleted.
    """
    others = [other for other in jobs.values() if other.job_id != job.job_id]
    sources = {other.config.source.model_digest for other in others if other.config.source}
    sources |= {flag.source_digest for flag in deleted_flags}
    try:
        record = await replicator.versions.read_version(job, 0)
    except UnavailableError:
        # A job with lost blobs must stay deletable.
        return []
    if record.model_digest not in sources:
        return []
    variants: list[Metadata] = [{}]
    for other in others:
        if other.latest.version:
            records = [other.latest]
            with contextlib.suppress(UnavailableError):
                records.append(await replicator.versions.read_version(other, 0))
            variants += await _read_metadata(replicator.read_blob, other, records)
    digests = {record.tensor_digest or record.model_digest}
    # After a rollback, a source can name a later version with the model of version 0.
    numbers = {
        source.version
        for source in (other.config.source for other in others)
        if source and (source.job_id, source.model_digest) == (job.job_id, record.model_digest)
    }
    for version in filter(job.retained.has_model, sorted({0, *numbers})):
        with contextlib.suppress(UnavailableError):
            content = await replicator.read_blob(job.create_blob_id(version, record.model_digest))
            digests |= {variant.digest for variant in await _describe_variants(content, variants)}
            break
    model = describe_version(job.job_id, record)
    return [DeletedFlag(model, source_digest=digest) for digest in digests - {record.model_digest}]


async def _list_source_links(replicator: BlobReplicator, job: Job) -> list[DeletedFlag]:
    """The guard may flag the source of `job` after its deletion, while its copies remain."""
    source = job.config.source
    if source is None or job.is_flagged(0):
        return []
    record = await replicator.versions.read_version(job, 0)
    if record.model_digest == source.model_digest:
        return []
    digests: tuple[str | None, str | None] = None, None
    # Only an uploaded copy needs them, and a job without a flag must stay deletable.
    with contextlib.suppress(UnavailableError):
        digests = await _find_plain_digests(replicator, job, record)
    return [DeletedFlag(describe_version(job.job_id, record), *digests, source.model_digest)]


def _trace_sources(deleted_flags: Sequence[DeletedFlag], digests: Collection[object]) -> set[str]:
    """Return the digests of the models from which deleted jobs derived one of `digests`."""
    sources: set[str] = set()
    while True:
        known = {*digests, *sources}
        found = {f.source_digest for f in deleted_flags if f.source_digest and f.digests & known}
        if found <= sources:
            return sources
        sources |= found


async def list_copy_ids(
    replicator: BlobReplicator, jobs: Iterable[Job], flags: Sequence[DeletedFlag]
) -> set[str]:
    """Return the IDs of the `jobs` whose version 0 has the model of one of `flags`."""
    flags = [flag for flag in flags if flag.source_digest is None]
    digests, job_ids = {digest for flag in flags for digest in flag.digests}, set()
    for job in jobs if flags else ():
        if job.config.source and job.config.source.model_digest in digests:
            job_ids.add(job.job_id)
        # A release still compares an unreadable copy with the stored `flags`.
        with contextlib.suppress(UnavailableError):
            record = await replicator.versions.read_version(job, 0)
            if digests & {record.model_digest, *await _find_plain_digests(replicator, job, record)}:
                job_ids.add(job.job_id)
            elif any(flag.metadata for flag in flags):
                content = await replicator.read_blob(job.create_blob_id(0, record.model_digest))
                variants = await _describe_variants(content, list_metadata_variants(flags))
                if any(variant.digest in digests for variant in variants):
                    job_ids.add(job.job_id)
    return job_ids


def restore_flags(job: Job, flags: Iterable[DeletedFlag]) -> Job:
    """Add the `flags` that `job` got between its backup and its deletion."""
    for version in sorted(flag.model.version for flag in flags if flag.source_digest is None):
        if not job.is_flagged(version):
            job = flag_versions(job, version, version)
    return job


async def read_plain_file(read_blob: BlobReader, job: Job, record: VersionRecord) -> ModelFile:
    """Describe the model of `record` without its control variates."""
    stored = await read_blob(job.create_blob_id(record.version, record.model_digest))
    content = await asyncio.to_thread(remove_controls, stored)
    return ModelFile(await asyncio.to_thread(compute_digest, content), len(content))


async def read_tensor_digest(read_blob: BlobReader, blob_id: BlobId) -> str:
    """Return the digest of a model without its metadata and control variates."""
    return (await asyncio.to_thread(_describe_variant, await read_blob(blob_id), {})).digest


async def _find_plain_file(
    read_blob: BlobReader | None, job: Job, record: VersionRecord
) -> ModelFile | None:
    if not job.config.control_variates:
        return ModelFile(record.model_digest, record.model_size)
    if read_blob and job.retained.has_model(record.version):
        with contextlib.suppress(LostBlobError):
            return await read_plain_file(read_blob, job, record)
    return None


async def _find_plain_digests(
    replicator: BlobReplicator, job: Job, record: VersionRecord
) -> tuple[str | None, str | None]:
    """Return the two digests of a `DeletedFlag`. Only the second can outlast the model."""
    if not job.retained.has_model(record.version):
        return None, record.tensor_digest or None
    blob_id, plain_digest = job.create_blob_id(record.version, record.model_digest), None
    try:
        content = await replicator.read_blob(blob_id)
    except UnavailableError:
        if await replicator.is_blob_lost(blob_id):
            return None, record.tensor_digest or None
        raise
    if job.config.control_variates:
        metadata = get_metadata(content)
        plain_digest = (await asyncio.to_thread(_describe_variant, content, metadata)).digest
    return plain_digest, (await asyncio.to_thread(_describe_variant, content, {})).digest


def _describe_variant(content: bytes, metadata: Metadata) -> ModelFile:
    """Describe the model in `content`, with `metadata` and no control variates."""
    model, _ = split_controls(view_tensors(content))
    variant = encode_tensors(model, metadata)
    return ModelFile(compute_digest(variant), len(variant))


async def _describe_variants(content: bytes, variants: Iterable[Metadata]) -> list[ModelFile]:
    return [
        await asyncio.to_thread(_describe_variant, content, dict(items))
        for items in {frozenset(metadata.items()) for metadata in variants}
    ]


async def _read_metadata(
    read_blob: BlobReader,
    job: Job,
    records: Sequence[VersionRecord],
    substitutes: Sequence[VersionRecord] = (),
    errors: dict[str, UnavailableError] | None = None,
) -> list[Metadata]:
    """Return the metadata of `records`. A job only adds to it, so equal sizes imply equal metadata.

    One of `substitutes` with the same size stands in for pruned and unreadable ones, or else the
    latest version. `errors` gets the job if the models of one size are unreachable.
    """
    variants: list[Metadata] = []
    for size in sorted({record.model_size for record in records}):
        retained = [
            r
            for r in [*records, *substitutes]
            if r.model_size == size and job.retained.has_model(r.version)
        ]
        metadata: Metadata = {}
        size_errors: dict[str, UnavailableError] = {}
        for record in [*retained, job.latest]:
            # The lost models of one job must not block the releases of all others.
            with contextlib.suppress(UnavailableError), _defer_error(size_errors, job.job_id):
                blob_id = job.create_blob_id(record.version, record.model_digest)
                metadata = get_metadata(await read_blob(blob_id))
                if record.model_size == size:
                    size_errors.clear()
                break
        if errors is not None:
            errors.update(size_errors)
        variants.append(metadata)
    return variants


async def _read_flagged_versions(versions: VersionIndex, job: Job) -> list[VersionRecord]:
    ranges = job.flagged_ranges
    if job.regression:
        first_version = job.regression.last_good_version + 1
        ranges = add_flagged_range(ranges, first_version, job.latest.version)
    return [
        record
        for first, last in ranges
        for record in await versions.read_all_versions(job, first, last - first + 1)
        # A lost version has the digest of the last saved model.
        if not record.is_lost
    ]
