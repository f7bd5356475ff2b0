"""Requests that move models to the aggregators."""

from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.releases import ReleasedModel
from rookfl.node.peers import FileRequest, PeerRequest, TransferRequest

# The reply to `GetBlob` after a read error. It has no blob's digest, and does not confirm a loss.
UNREADABLE_REPLY = b"unreadable"


class GetBlob(FileRequest, frozen=True):
    """To a coordinator, or to an aggregator for a model. Without a copy, the reply is empty."""

    blob_id: BlobId


class GetModelPart(TransferRequest, frozen=True):
    """To a coordinator, or to an aggregator that relays it. Without a copy, the reply is empty."""

    blob_id: BlobId
    index: int
    part_count: int

    def select_part(self, content: bytes) -> bytes:
        size = -(-len(content) // self.part_count)
        return content[self.index * size : (self.index + 1) * size]


class StageVersion(PeerRequest, frozen=True):
    """To an aggregator: `record` is likely to be published next. This only saves time."""

    job_id: str
    record: VersionRecord


class FindEntry(PeerRequest, frozen=True):
    """To an aggregator. The reply is the `UpdateEntry` in the version's manifest, or nil."""

    job_id: str
    record: VersionRecord
    pseudonym: str


# A copy's version, the parent whose step sets its grid, and its kind.
CopyFields = tuple[VersionRecord, VersionRecord | None, str]


class GetDerivedFile(FileRequest, frozen=True):
    """To the aggregator that owns `copy`. The reply is its `DerivedBytes`, or nil."""

    job_id: str
    # Describes the settings that determine a copy, which must be the owner's too.
    settings: str
    copy: CopyFields
    is_difference: bool
    base: CopyFields | None


class StoreReleasedFile(PeerRequest, frozen=True):
    """To an aggregator. The reply says why its `[artifact_store]` lacks the file, or is empty."""

    job_id: str
    file: ReleasedModel


class MeasureRoundTrip(PeerRequest, frozen=True):
    """To an aggregator. The reply is empty."""
