"""The record and the first version of a restored job (journal/restore-numbering.md).

The lost cluster may have used any number that it could reach, so the job continues at the Unix
time: versions in milliseconds, and round IDs and releases in microseconds. Earlier releases let an
operator skip those two to 2**48. All stay below 2**53, the integer range of JavaScript.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from msgspec import UNSET, structs

from rookfl.core.privacy.accounting import close_account
from rookfl.core.quality.checks import list_needed_versions
from rookfl.core.records.guard import GuardState
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.releases import get_last_release, restore_releases
from rookfl.core.rounds import transitions
from rookfl.core.rounds.gate_candidates import renew_candidates
from rookfl.core.rounds.guard import flag_versions, get_guard_state
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.privacy import PrivacyAccount
from rookfl.core.versions.publication import Publication
from rookfl.core.versions.rollback import derive_rollback
from rookfl.protocol.administration import Restore
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state import records
from rookfl.storage.state.tombstones import Tombstone, compute_lineage_digest
from rookfl.storage.state.versions import PAGE_SIZE


@dataclass(frozen=True)
class RestorePlan:
    # Its latest version is the last saved one.
    job: Job
    # Of the version that repeats the last saved model.
    version: int
    privacy: PrivacyAccount | None
    now: float
    unix_time: float

    @property
    def input_digests(self) -> list[str]:
        """The blobs of the last saved version that `add_first_version` needs."""
        saved = self.job.latest
        digests = self.job.get_retained_digests(saved)
        states = (saved.privacy_digest, saved.optimizer_digest) if self.job.is_private else ()
        return [*saved.permanent_digests, *(digest for digest in digests if digest in states)]


def plan_restore(
    job_id: str,
    restore: Restore,
    tombstone: Tombstone,
    cluster_key_id: str | None,
    now: float,
    unix_time: float,
) -> RestorePlan:
    """Raises `ValueError` for an invalid backup, and `RefusalError` for an unsuitable cluster."""
    job = transitions.upgrade_job(records.decode_job(restore.backup.job_record))
    saved = restore.backup.versions[-1]
    if job.job_id != job_id:
        raise ValueError(f"it holds job {job.job_id!r}")
    index = PAGE_SIZE * len(restore.page_digests) + len(restore.backup.versions) - 1
    if saved.is_lost or saved.version != job.numbering.get_version(index):
        raise ValueError(f"its {index + 1} records end with version {saved.version}, or a lost one")
    if saved.version > job.latest.version:
        raise ValueError("a command of release 0.5 has added versions to it; upgrade the command")
    version, number = int(unix_time * 1e3), int(unix_time * 1e6)
    last_numbers = job.last_used_round_id, get_last_release(job.releases).number
    if version <= max(job.latest.version, tombstone.last_version) + 1 or number <= max(
        *last_numbers, tombstone.last_round_id, tombstone.last_release
    ):
        raise RefusalError(
            ErrorCode.INVALID_REQUEST,
            f"this coordinator's Unix time, {unix_time:.0f}, is before an earlier restore of job "
            f"{job_id!r}; correct its clock",
        )
    lineage_digest, saved_numbering = compute_lineage_digest(job), job.numbering
    is_stopped, account = job.requested_state == "stopped", saved.privacy
    if (budget := job.config.privacy) and account:
        # The participation limit needs the participants of every published round, and their tags.
        is_last = saved.version == job.latest.version and (
            is_stopped or tombstone.last_versions.get(lineage_digest) == saved.version
        )
        if saved.privacy_digest not in (None, *job.get_retained_digests(saved)):
            job, is_stopped = structs.replace(job, is_privacy_state_erased=True), True
        if not is_last:
            account, is_stopped = close_account(budget, account), True
        # The restore's version has no optimizer state, in which a query keeps its earlier sums.
        is_stopped |= bool(job.config.query and 0 < account.spent_round_count < budget.round_count)
        is_stopped = is_stopped or not _has_saved_key(job_id, restore, cluster_key_id)
    needed_versions = list_needed_versions(get_guard_state(job))
    if not all(n <= saved.version and job.retained.has_model(n) for n in needed_versions):
        job = structs.replace(job, guard=GuardState())
    if job.regression and job.requested_state == "running":
        # Only the restore pauses this job, so the resumption must not accept its regression.
        job = structs.replace(job, regression=structs.replace(job.regression, is_unseen=True))
    job = structs.replace(
        renew_candidates(job, now),
        # Tickets and privacy noise from before the restore must never be valid or used again.
        salt=restore.salt,
        pseudonym_salt=(job.pseudonym_salt or job.salt) if job.is_private else None,
        earlier_salts=UNSET if job.is_private else (*(job.earlier_salts or ()), job.salt),
        lineage_digest=lineage_digest,
        generation=tombstone.next_generation,
        recent_versions=[saved],
        version_gaps=job.numbering.add_gap(saved.version, version).gaps,
        version_page_count=len(restore.page_digests),
        requested_state="stopped" if is_stopped else "paused",
        releases=restore_releases(
            job.releases, number, restore.served_release, unix_time, restore.withdrawn_releases
        ),
        idempotency_keys=(),
        pending_evaluations=(),
        webhook_event_count=0,
        blocked_reason=None,
    )
    job = transitions.skip_round_ids(job, number, "the job was restored from a backup", now)
    if max_version := job.config.max_version:
        # The saved numbering also has the gaps between the backup's damaged versions.
        remaining_count = len(saved_numbering.list_indices(saved.version, max_version))
        config = structs.replace(job.config, max_version=version + remaining_count)
        job = structs.replace(job, config=config)
    return RestorePlan(job, version, account, now, unix_time)


def _has_saved_key(job_id: str, restore: Restore, cluster_key_id: str | None) -> bool:
    if cluster_key_id is None and restore.backup.cluster_key_id:
        raise RefusalError(
            ErrorCode.INVALID_REQUEST,
            f"private job {job_id!r} continues only with its cluster.key, and this cluster's is "
            "unknown; start the aggregators, remove those with another key, and repeat the restore",
        )
    return cluster_key_id is not None and cluster_key_id == restore.backup.cluster_key_id


def add_first_version(plan: RestorePlan, blobs: Mapping[str, bytes]) -> tuple[Job, Publication]:
    """Publish the last saved model again, because devices refuse a version below their highest."""
    job, saved = plan.job, plan.job.latest
    publication = derive_rollback(
        structs.replace(saved, version=plan.version - 1, privacy=plan.privacy),
        decode_manifest(blobs[saved.manifest_digest]),
        job.config,
        saved.version,
        blobs[saved.model_digest],
        privacy_state=blobs.get(saved.privacy_digest or "", b""),
        optimizer_state=blobs.get(saved.optimizer_digest or ""),
    )
    record = structs.replace(publication.record, published_unix_time=plan.unix_time)
    if job.is_flagged(saved.version):
        job = flag_versions(job, record.version, record.version)
    # Aggregators expect the versions that they serve to be consecutive.
    job = transitions.add_version(structs.replace(job, recent_versions=[]), record)
    return transitions.apply_requests(job, plan.now), publication
