"""A directory of archived manifests. It has the layout of a backup, and may be one."""

from collections.abc import Iterable, Iterator, Sequence

from rookfl.cluster.backup.directories import BackupDirectory, DirectoryAddress, open_directory
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import Manifest, VersionRecord, decode_manifest
from rookfl.core.records.releases import ARTIFACT_VERSION


def read_unlisted_manifests(
    directory: BackupDirectory, blob_ids: Iterable[BlobId], versions: Sequence[VersionRecord]
) -> Iterator[tuple[BlobId, Manifest | None]]:
    """Yield the manifests that belong to none of `versions`, and None for a damaged such blob."""
    listed_digests = {digest for record in versions for digest in record.digests}
    for blob_id in blob_ids:
        if blob_id.digest in listed_digests:
            continue
        if (content := directory.read_blob(blob_id)) is None:
            yield blob_id, None
        elif content.startswith(b'{"format'):
            try:
                yield blob_id, decode_manifest(content)
            except Exception:
                # An artifact can be any JSON, and the migrations assume a manifest's structure.
                if blob_id.version != ARTIFACT_VERSION:
                    raise


class DirectoryArchive:
    """`directory` is a local path or an `s3://` URL."""

    def __init__(self, directory: DirectoryAddress) -> None:
        self._directory = open_directory(directory)
        self._directory.check_destination()

    def read_blob(self, job_id: str, version: int, digest: str) -> bytes | None:
        return self._directory.read_blob(BlobId(job_id, version, digest))

    def has_damaged_blob(self, job_id: str, versions: range) -> bool:
        """Return whether `read_blob` has returned None for a file of `versions` that exists."""
        blob_ids = self._directory.damaged_blobs
        return any(item.job_id == job_id and item.version in versions for item in blob_ids)

    def write_blob(self, job_id: str, version: int, digest: str, content: bytes) -> None:
        self._directory.write_blob(BlobId(job_id, version, digest), content)
