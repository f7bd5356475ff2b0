"""Requests that store blobs and check the quality of versions."""

from rookfl.core.records.identifiers import BlobId
from rookfl.node.peers import ContentRequest, PeerRequest, PollRequest


class PutBlob(ContentRequest, frozen=True):
    """To a coordinator. The reply is its instance, sent after the fsync."""

    blob_id: BlobId
    content: memoryview


class RenewBlob(PeerRequest, frozen=True):
    """To a coordinator: treat the blob as written now. The reply is empty if it lacks the blob."""

    blob_id: BlobId


class ListBlobs(PeerRequest, frozen=True):
    """To a coordinator. The reply is a list of `BlobId`, of the job's last generation there."""

    job_id: str
    first_version: int
    # Exclusive. None for no limit.
    stop_version: int | None = None


class AwaitCatchUp(PeerRequest, frozen=True):
    """To a coordinator. The reply is the ID of a job whose published blobs it lacks, or empty."""


class GetScores(PollRequest, frozen=True):
    """To an aggregator. The reply has each `DeviceReport` of the guard's check, by device tag."""

    job_id: str
    check_id: int
