"""What etcd keeps of a deleted job, so that no later job with its ID is mistaken for it."""

from msgspec import Struct

from rookfl.core.rounds.jobs import Job
from rookfl.storage.etcd.transactions import MetadataStore
from rookfl.storage.state import records
from rookfl.tensors import compute_digest


class Tombstone(Struct, frozen=True):
    """The defaults describe an ID that has never been deleted."""

    # The blobs of lower generations are deleted.
    next_generation: int = 0
    # Nodes identify a round by its job ID and round ID, so a new job continues the round IDs.
    last_round_id: int = 0
    # Those of the most recent deletions, oldest first.
    idempotency_keys: tuple[str, ...] = ()
    # These let a restore of the deleted job detect the versions that its backup lacks.
    salt_digest: str = ""
    last_version: int = 0
    # A new job continues the release numbers, because devices refuse lower ones.
    last_release: int = 0
    # The `salt_digest` and `last_version` of the most recent earlier deletions, oldest first.
    earlier_deletions: tuple[tuple[str, int], ...] = ()

    @property
    def last_versions(self) -> dict[str, int]:
        """By lineage digest: the version at which that job was last deleted."""
        return dict([*self.earlier_deletions, (self.salt_digest, self.last_version)])


def compute_lineage_digest(job: Job) -> str:
    """Return `Tombstone.salt_digest`. A job keeps it across restores."""
    return job.lineage_digest or compute_digest((job.pseudonym_salt or job.salt).encode())


def format_tombstone_key(job_id: str) -> str:
    return f"tombstones/{job_id}/"


async def read_tombstone(
    store: MetadataStore, job_id: str
) -> tuple[Tombstone, dict[str, bytes | None]]:
    """Also return the expected value that keeps a delayed creation from undoing a deletion."""
    key = format_tombstone_key(job_id)
    content = await store.read_value(key)
    return records.decode_record(content, Tombstone) if content else Tombstone(), {key: content}
