"""The flagged versions of deleted jobs, whose models can return as files or in backups."""

import math
from collections.abc import Mapping, Sequence

import msgspec
from msgspec import Struct

from rookfl.core.records.quality import EvaluatedModel
from rookfl.core.rounds.jobs import Job
from rookfl.storage.etcd.transactions import MetadataStore, Transaction
from rookfl.storage.state.tombstones import compute_lineage_digest
from rookfl.storage.state.view import ClusterView

_PREFIX = "deleted-flags/"
# An entry has under 400 bytes, and a value at most 128 KiB.
_PAGE_SIZE = 300


class DeletedFlag(Struct, frozen=True, array_like=True):
    model: EvaluatedModel
    # Of the file without control variates, if the model has them and was readable.
    plain_digest: str | None = None
    # Of the file without control variates and metadata, if the model was readable.
    tensor_digest: str | None = None
    # If set, `model` is a changed copy of the model with this digest, and flagged only if that is.
    source_digest: str | None = None

    @property
    def digests(self) -> set[str]:
        return set(filter(None, [self.model.model_digest, self.plain_digest, self.tensor_digest]))


async def read_deleted_flags(store: MetadataStore, job: Job | None = None) -> list[DeletedFlag]:
    """With `job`, return only the flags from the deletions of that job."""
    pages = await store.transact(Transaction(_format_job_prefix(job) if job else _PREFIX))
    decoder = msgspec.msgpack.Decoder(list[DeletedFlag])
    return [flag for content in pages.values() for flag in decoder.decode(content)]


async def write_deleted_flags(
    view: ClusterView, job: Job, flags: Sequence[DeletedFlag], expected: Mapping[str, bytes | None]
) -> None:
    """Call it before the transaction that deletes `job`, with the same `expected` values."""
    prefix = f"{_format_job_prefix(job)}{job.generation}/"
    # The pages of an interrupted deletion may list a regression that has since been accepted.
    stored_count = len(await view.store.transact(Transaction(prefix)))
    for index in range(max(stored_count, math.ceil(len(flags) / _PAGE_SIZE))):
        page = flags[index * _PAGE_SIZE : (index + 1) * _PAGE_SIZE]
        await view.commit(expected, {f"{prefix}{index:08}": page})


def _format_job_prefix(job: Job) -> str:
    return f"{_PREFIX}{job.job_id}/{compute_lineage_digest(job)}/"
