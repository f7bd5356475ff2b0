"""Paths and JSON messages of the operator API for nodes, secrets and backups (docs/runbook.md)."""

from datetime import datetime
from typing import Annotated

from msgspec import Meta, Struct

from rookfl.core.records.manifest import VersionRecord

NODE_PATH = "/v1/cluster/nodes/{name}"
CREDENTIALS_PATH = "/v1/cluster/credentials"
# If this query parameter is "true", the reply also has the certificate that each key holder serves.
KEY_HOLDERS_PARAMETER = "include_key_holders"
BACKUP_PATH = "/v1/jobs/{job_id}/backup"
# With this query parameter, the reply has a limited number of versions.
FIRST_VERSION_PARAMETER = "first_version"
RESTORE_PATH = "/v1/jobs/{job_id}/restore"
RESTORE_BLOB_PATH = "/v1/jobs/{job_id}/restore/{version}/{digest}"
RESTORE_PAGES_PATH = "/v1/jobs/{job_id}/restore/pages"
RESTORE_EVALUATIONS_PATH = "/v1/jobs/{job_id}/restore/evaluations"
# The SHA-256 of `Restore.salt`. It keeps concurrent restores from mixing their evaluations.
RESTORE_ID_PARAMETER = "restore_id"


class CertificateStatus(Struct, frozen=True):
    """The `[peer_tls]` files as the node loaded them at its start. Only `expires_at` follows."""

    issuer: str
    trusted_issuers: list[str]
    expires_at: datetime


class NodeCredentials(Struct, frozen=True):
    # Secret file name to the IDs of its accepted keys, the active one first.
    key_ids: dict[str, list[str]]
    certificate: CertificateStatus | None


class JobBackup(Struct, frozen=True):
    # As etcd stores it.
    job_record: bytes
    # From version 0, or from `FIRST_VERSION_PARAMETER`, with none omitted.
    versions: Annotated[list[VersionRecord], Meta(min_length=1)]
    # Identifies the aggregators' `cluster.key`. A private job continues only under the same key.
    cluster_key_id: str | None = None
    # True if `versions` ends before the latest version in `job_record`.
    is_partial: bool = False
    # Their records were lost, and are rebuilt from the manifests without a publication time.
    rebuilt_versions: list[int] = []


class RestoredBlob(Struct, frozen=True):
    # For `Restore.generation`.
    generation: int
    # The least free space above `min_free_disk_bytes` of the coordinators that store uploads.
    available_disk_bytes: int | None = None


class RestoredPage(Struct, frozen=True):
    digest: str


class Restore(Struct, frozen=True):
    backup: JobBackup
    # Replaces the job's salt, and identifies the retries of this request.
    salt: Annotated[str, Meta(pattern=r"\A[0-9a-f]{32}\Z")]
    # The stored pages of the versions that precede `backup.versions`, from version 0 on.
    page_digests: list[str] = []
    # Without it, the restore is refused if the cluster lacks the model of any release.
    withdraw_missing_releases: bool = False
    # The last saved release that was not withdrawn since, or 0. Required if one has a model.
    served_release: Annotated[int, Meta(ge=0, le=2**53)] | None = None
    # The lowest one in the replies to the uploads. With it, a refusal discards the uploads.
    generation: int | None = None
    # Saved jobs whose releases need this job. Its releases of their models stay if they are absent.
    cyclic_job_ids: list[str] = []
    # The number of retained blobs that the backup lacks. All others must be stored.
    missing_blob_count: int = 0
    # Of released models that other jobs have pruned. They are uploaded as blobs of version 0.
    pruned_model_digests: list[str] = []
    # The saved releases before `served_release` that were withdrawn since. Required if one remains.
    withdrawn_releases: list[int] | None = None
