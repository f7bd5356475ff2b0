"""The flagged versions of deleted jobs, whose models can return as files or in backups."""

import hashlib
import math
from collections.abc import Mapping, Sequence

import msgspec
from msgspec import Struct, structs

from rookfl.core.records.quality import EvaluatedModel
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.etcd.transactions import MetadataStore, Transaction
from rookfl.storage.state.tombstones import compute_lineage_digest
from rookfl.storage.state.view import ClusterView

_PREFIX = "deleted-flags/"
# An entry has under 400 bytes, and a value at most 128 KiB.
_PAGE_SIZE = 300
# Metadata can exceed a value, and many models share it, so it is stored in chunks by its digest.
_METADATA_PREFIX = "deleted-metadata/"
_CHUNK_SIZE = 120 * 1024


class DeletedFlag(Struct, frozen=True, array_like=True):
    model: EvaluatedModel
    # Of the file without control variates, if the model has them and was readable.
    plain_digest: str | None = None
    # Of the file without control variates and metadata, if the model was readable.
    tensor_digest: str | None = None
    # If set, `model` is a changed copy of the model with this digest, and flagged only if that is.
    source_digest: str | None = None
    # The JSON metadata with which the tensors have the digest of `model`, if that was unreadable.
    metadata: bytes = b""
    # A page has this in place of `metadata`.
    metadata_digest: str | None = None

    @property
    def digests(self) -> set[str]:
        return set(filter(None, [self.model.model_digest, self.plain_digest, self.tensor_digest]))


async def read_deleted_flags(store: MetadataStore, job: Job | None = None) -> list[DeletedFlag]:
    """With `job`, return only the flags from the deletions of that job."""
    pages = await store.transact(Transaction(_format_job_prefix(job) if job else _PREFIX))
    decoder = msgspec.msgpack.Decoder(list[DeletedFlag])
    flags = [flag for content in pages.values() for flag in decoder.decode(content)]
    metadata: dict[str | None, bytes] = {None: b""}
    for digest in {flag.metadata_digest for flag in flags} - {None}:
        chunks = await store.transact(Transaction(f"{_METADATA_PREFIX}{digest}/"))
        metadata[digest] = b"".join(msgspec.msgpack.decode(chunks[key]) for key in sorted(chunks))
        if hashlib.sha256(metadata[digest]).hexdigest() != digest:
            raise UnavailableError(f"etcd has sent damaged values of {_METADATA_PREFIX}{digest}")
    return [structs.replace(flag, metadata=metadata[flag.metadata_digest]) for flag in flags]


async def write_deleted_flags(
    view: ClusterView, job: Job, flags: Sequence[DeletedFlag], expected: Mapping[str, bytes | None]
) -> None:
    """Call it before the transaction that deletes `job`, with the same `expected` values."""
    digests: dict[bytes, str] = {}
    # The chunks precede the pages, so that no page names incomplete metadata.
    for metadata in {flag.metadata for flag in flags} - {b""}:
        digests[metadata] = hashlib.sha256(metadata).hexdigest()
        for start in range(0, len(metadata), _CHUNK_SIZE):
            key = f"{_METADATA_PREFIX}{digests[metadata]}/{start:010}"
            await view.commit({}, {key: metadata[start : start + _CHUNK_SIZE]})
    flags = [
        structs.replace(flag, metadata=b"", metadata_digest=digests.get(flag.metadata))
        for flag in flags
    ]
    prefix = f"{_format_job_prefix(job)}{job.generation}/"
    # The pages of an interrupted deletion may list a regression that has since been accepted.
    stored_count = len(await view.store.transact(Transaction(prefix)))
    for index in range(max(stored_count, math.ceil(len(flags) / _PAGE_SIZE))):
        page = flags[index * _PAGE_SIZE : (index + 1) * _PAGE_SIZE]
        await view.commit(expected, {f"{prefix}{index:08}": page})


async def write_variant_links(view: ClusterView, links: Sequence[DeletedFlag]) -> None:
    """Each link states that two digests have the same tensors, so no deletion replaces it."""
    for link in links:
        await view.commit({}, {f"{_PREFIX}/{link.model.model_digest}/{link.source_digest}": [link]})


def _format_job_prefix(job: Job) -> str:
    return f"{_PREFIX}{job.job_id}/{compute_lineage_digest(job)}/"
