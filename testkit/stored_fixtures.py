"""The cluster directories and backups in tests/fixtures, which earlier releases have written."""

import subprocess
from pathlib import Path

import msgspec

from rookfl.cluster.directory import NODE_FILE
from rookfl.cluster.local import LocalCluster, choose_loopback_address
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.releases import History
from rookfl.protocol.device import ServedRelease
from rookfl.storage.blobs import BlobStore
from rookfl.storage.objects import ObjectStore

FIXTURE_FORMATS = (1, 2, 3, 4, 5, 6)
_ARCHIVE_DIRECTORY = Path(__file__).parents[1] / "tests" / "fixtures"


class OpenRound(msgspec.Struct):
    job_id: str
    round_id: int
    # The receipts, by device ID. The other devices of the cohort have not reported.
    update_ids: dict[str, str]


class _Expected(msgspec.Struct):
    versions: dict[str, list[VersionRecord]]
    open_round: OpenRound


class ReleaseRead(msgspec.Struct):
    # The job that the device named.
    job_id: str
    device_id: str
    locale: str
    app_version: str | None
    reply: ServedRelease


class _ExpectedReleases(msgspec.Struct):
    releases: dict[str, History]
    reads: list[ReleaseRead]


class _StoredCluster:
    def __init__(self, name, directory):
        archive_file = _ARCHIVE_DIRECTORY / f"{name}.tar.xz"
        subprocess.run(["tar", "--no-same-owner", "-xf", archive_file, "-C", directory], check=True)
        self.cluster_directory = directory / "cluster"

    def open_cluster(self):
        """Return the stopped cluster, moved to a loopback address that no other test uses."""
        cluster, host = LocalCluster(self.cluster_directory), choose_loopback_address()
        stored_host = cluster.read_node_config("coordinator-0").listener.host
        for path in self.cluster_directory.glob(f"*/{NODE_FILE}"):
            path.write_text(path.read_text().replace(stored_host, host))
        return cluster


class StoredReleases(_StoredCluster):
    """A copy of the cluster with routed, staged, withdrawn and signed releases of format 6."""

    def __init__(self, directory):
        super().__init__("format_6_releases", directory)
        self._bucket_directory = directory / "bucket"
        content = (directory / "expected.json").read_bytes()
        expected = msgspec.json.decode(content, type=_ExpectedReleases)
        # The histories by job ID, and what that release answered each device.
        self.releases, self.reads = expected.releases, expected.reads

    def upload_backup(self, url):
        """Write the objects of the cluster's backup below the `s3://` URL."""
        store = ObjectStore(url)
        for path in filter(Path.is_file, sorted(self._bucket_directory.rglob("*"))):
            store.write_object(str(path.relative_to(self._bucket_directory)), path.read_bytes())


class StoredFixture(_StoredCluster):
    """A copy of the fixture of `format_version`, extracted into `directory`."""

    def __init__(self, format_version, directory):
        super().__init__(f"format_{format_version}", directory)
        self.format_version = format_version
        # Format 1 has no backups.
        self.backup_directory = directory / "backup"
        expected = msgspec.json.decode((directory / "expected.json").read_bytes(), type=_Expected)
        # By job ID, as the release's own API returned them.
        self.versions, self.open_round = expected.versions, expected.open_round

    def read_blobs(self, job_id, *records):
        """Return the coordinator's blobs of `records`, by digest."""
        store = BlobStore(self.cluster_directory / "coordinator-0" / "data" / "blobs")
        return {
            digest: content
            for record in records
            for digest in record.digests
            if (content := store.read_blob(BlobId(job_id, record.version, digest)))
        }
