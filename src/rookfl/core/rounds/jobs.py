"""The records of a job and of its active round."""

from collections.abc import Sequence
from typing import Literal

import msgspec
from msgspec import UNSET, Struct, UnsetType

from rookfl.core.config import FORMAT_VERSION, MAX_COHORT_SIZE, JobConfig
from rookfl.core.devices.selection import Cohort, compute_pseudonym
from rookfl.core.devices.slots import SLOT_LIFETIME_SECONDS, Pacing
from rookfl.core.masking.descriptor import Attempt, AttemptKey
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.core.masking.policy import HolderPolicy, SliceTotals
from rookfl.core.numbering import VersionGaps, VersionNumbering
from rookfl.core.records.guard import GuardState
from rookfl.core.records.identifiers import BlobId, JobState
from rookfl.core.records.manifest import RoundPlan, VersionRecord
from rookfl.core.records.outliers import OutlierCount, merge_outlier_counts
from rookfl.core.records.provenance import Provenance
from rookfl.core.records.quality import FleetEvaluation, Regression
from rookfl.core.records.releases import ARTIFACT_VERSION, History
from rookfl.core.records.rounds import Progress, Round
from rookfl.core.records.secure import BaseCounts
from rookfl.core.rounds.opening import get_interval_end
from rookfl.core.settings.privacy import PrivacyAccount
from rookfl.core.settings.retention import RetainedBlobs
from rookfl.core.settings.targeting import TargetingConfig
from rookfl.system.serialization.unknown_fields import (
    ExtensibleRecord,
)
from rookfl.tensors import compute_digest


class GateCandidate(Struct, frozen=True):
    job_id: str
    version: int
    # A cluster time.
    expires_at: float


class Job(ExtensibleRecord, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    job_id: str
    # Makes the job's keys differ from those of an earlier job with the same ID and cluster key.
    # It is also the secret behind a private job's noise.
    salt: str
    config: JobConfig
    # The versions that aggregators serve, oldest first.
    recent_versions: list[VersionRecord]
    selecting_round: Round | None
    # How many devices the next round invites.
    cohort_size: int
    # The rounds whose cohorts are stored and that have not opened, oldest first.
    invited_rounds: tuple[Round, ...] = ()
    # The ID of a cancelled round is not used again.
    last_invited_round_id: int = 0
    # What the last selection took, and what slow devices of the last cohort needed to prefetch.
    selection_seconds: float = 0.0
    prefetch_seconds: float = 0.0
    # Both apply only if `config.is_steered`. No earlier slot counts, and with None no slot does.
    pacing: Pacing = Pacing()
    first_slot_time: float | None = -SLOT_LIFETIME_SECONDS
    active_round: Round | None = None
    ended_rounds: list[Round] = msgspec.field(default_factory=list)
    requested_state: Literal["running", "paused", "stopped"] = "running"
    # Replaces `config` when the active round ends.
    next_config: JobConfig | None = None
    # The fields of `RetainedBlobs`.
    first_model_version: int = 0
    kept_versions: tuple[int, ...] = ()
    first_sum_version: int = 0
    first_manifest_version: int = 0
    last_erased_version: int = 0
    is_privacy_state_erased: bool = False
    pinned_versions: tuple[int, ...] = ()
    # That of version 0. A job from before format 6 has none.
    provenance: Provenance | UnsetType = UNSET
    releases: History = ()
    # By the ID of another job: the versions of this one that its releases and evaluations need.
    release_pins: dict[str, tuple[int, ...]] = msgspec.field(default_factory=dict)
    # By the ID of a job that has this entry job, and rounds or releases: a copy of its targeting,
    # which applies while its own record is unreadable.
    routes: dict[str, TargetingConfig] | UnsetType = UNSET
    # The routed jobs that have a released model. After a restore, their devices wait for them.
    releasing_route_ids: tuple[str, ...] | UnsetType = UNSET
    # By job ID: the routes of its releases that differ from its entry in `routes`.
    earlier_routes: dict[str, tuple[TargetingConfig, ...]] | UnsetType = UNSET
    webhook_event_count: int = 0
    # This many pages of version records have moved from etcd to blobs.
    version_page_count: int = 0
    # The number of deleted jobs that had this ID.
    generation: int = 0
    # The first `salt` of a restored private job, which keeps the tags of its devices.
    pseudonym_salt: str | None = None
    # In a restored job: the salts of the pseudonyms in its earlier manifests.
    earlier_salts: tuple[str, ...] | UnsetType = UNSET
    # In a restored job: what tombstones identify it by, across all of its restores.
    lineage_digest: str | UnsetType = UNSET
    # In a restored job: identifies the releases, pins and evaluations of the backup's record.
    source_digest: str | UnsetType = UNSET
    # The salt digest, last round ID and latest version of that record, if it was a snapshot.
    source_position: tuple[str, int, int] | UnsetType = UNSET
    # Digests of that record's last `idempotency_keys` that a further command has followed.
    source_commands: tuple[str, ...] | UnsetType = UNSET
    # In a restored job: what is absent because a restore lacked a blob, and not by a command.
    # The versions of models, the first and last version of sums and states, the ranks of releases.
    omitted_versions: tuple[int, ...] | UnsetType = UNSET
    omitted_sum_range: tuple[int, int] | UnsetType = UNSET
    omitted_ranks: tuple[int, ...] | UnsetType = UNSET
    # Those of the most recent operator commands, oldest first. `format_command_key` has more.
    idempotency_keys: tuple[str, ...] = ()
    blocked_reason: str | None = None
    # Identifies each change of `state`, so that its observers record one event for it.
    state_change_count: int = 0
    # The next rounds run these, oldest first. Ended ones have their own keys.
    pending_evaluations: tuple[FleetEvaluation, ...] = ()
    evaluation_count: int = 0
    # The candidates of recent comparisons, whose models stay so that they can be released.
    gate_candidates: tuple[GateCandidate, ...] | UnsetType = UNSET
    # In a restored job: the version numbers that its restores have skipped.
    version_gaps: VersionGaps | UnsetType = UNSET
    # The state of the regression guard, and its finding.
    guard: GuardState | UnsetType = UNSET
    regression: Regression | None = None
    # The first and last version of each earlier regression that no operator accepted, oldest first.
    flagged_ranges: tuple[tuple[int, int], ...] = ()
    # In a secure job: those of the last opened round's base.
    base_counts: BaseCounts | UnsetType = UNSET
    # Once sums that were released and never published have used up the budget: their account.
    final_privacy: PrivacyAccount | UnsetType = UNSET
    # The aggregators that hold its devices, files and shards. Unset, all do.
    aggregator_names: tuple[str, ...] | UnsetType = UNSET

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "format_version", self.config.format_version)

    @property
    def latest(self) -> VersionRecord:
        return self.recent_versions[-1]

    @property
    def numbering(self) -> VersionNumbering:
        return VersionNumbering(self.version_gaps or ())

    @property
    def latest_index(self) -> int:
        return self.numbering.get_index(self.latest.version)

    def has_version(self, version: int) -> bool:
        return 0 <= version <= self.latest.version and not self.numbering.is_skipped(version)

    @property
    def privacy_account(self) -> PrivacyAccount | None:
        return self.final_privacy or self.latest.privacy

    @property
    def state(self) -> JobState:
        max_version = self.config.max_version
        budget, account = self.config.privacy, self.privacy_account
        is_complete = (max_version and self.latest.version >= max_version) or (
            budget and account and account.spent_round_count >= budget.round_count
        )
        if self.requested_state != "stopped" and is_complete:
            return "finished"
        if self.requested_state == "running" and self.blocked_reason:
            return "blocked"
        return self.requested_state

    @property
    def is_running(self) -> bool:
        """Whether the job starts further rounds. A blocked job keeps trying to."""
        return self.state in ("running", "blocked")

    @property
    def is_upgraded(self) -> bool:
        """If not, a rolling upgrade is under way, and this release only ends the active round."""
        return self.format_version == FORMAT_VERSION

    @property
    def is_private(self) -> bool:
        return self.config.privacy is not None

    @property
    def is_secure(self) -> bool:
        return self.config.secure_aggregation is not None

    @property
    def retrained_version(self) -> int:
        """The latest version if a secure job got it from a rollback or a restore, or else 0."""
        is_retrained = self.latest.sum_digest is None and self.is_secure
        return self.latest.version if is_retrained else 0

    @property
    def targeting(self) -> TargetingConfig | None:
        """A change applies at once, because the next selection overlaps the active round."""
        return (self.next_config or self.config).targeting

    @property
    def candidate_limit(self) -> int:
        """How many candidates an aggregator offers. Only the leader omits the excluded ones."""
        return MAX_COHORT_SIZE if self.is_private or self.retrained_version else self.cohort_size

    @property
    def max_period_seconds(self) -> float:
        """The longest check-in period of any device, or 0 if the job has no slots."""
        if self.config.is_steered:
            return self.pacing.max_period_seconds
        return self.config.check_in_period_seconds or 0.0

    @property
    def is_finished(self) -> bool:
        return self.state in ("stopped", "finished")

    @property
    def last_round_id(self) -> int:
        """The last round that has opened, or 0."""
        if self.active_round is not None:
            return self.active_round.round_id
        return self.ended_rounds[-1].round_id if self.ended_rounds else 0

    @property
    def next_round_id(self) -> int | None:
        """The round whose cohort is selected next, even if its selection has not started."""
        return self.last_used_round_id + 1 if self.is_running or self.pending_evaluations else None

    @property
    def last_used_round_id(self) -> int:
        """The last round that has had a cohort, or 0."""
        return max(self.last_round_id, self.last_invited_round_id)

    @property
    def live_rounds(self) -> tuple[Round, ...]:
        """The active round and the invited ones. A device is in at most one of their cohorts."""
        active = self.active_round
        return (active, *self.invited_rounds) if active else self.invited_rounds

    @property
    def has_rounds(self) -> bool:
        """Whether the job needs devices, now or once it is resumed."""
        return not self.is_finished or bool(self.pending_evaluations)

    @property
    def next_evaluation(self) -> FleetEvaluation | None:
        """The evaluation for which the next cohort is selected."""
        if not self.pending_evaluations:
            return None
        invited_ids = {round_.evaluation_id for round_ in self.live_rounds}
        evaluations = (e for e in self.pending_evaluations if e.evaluation_id not in invited_ids)
        return next(evaluations, None)

    def get_evaluation(self, round_: Round | None) -> FleetEvaluation | None:
        """Return the pending evaluation that `round_` runs."""
        evaluation_id = round_ and round_.evaluation_id
        return next((e for e in self.pending_evaluations if e.evaluation_id == evaluation_id), None)

    def compute_pseudonym(self, job_key: bytes, round_id: int, device_id: str) -> bytes:
        """A private job's pseudonyms have the device tag that its participation limit needs."""
        return compute_pseudonym(job_key, round_id, device_id, has_tag=self.is_private)

    @property
    def earliest_selection_time(self) -> float:
        """The cluster time before which `round_interval_seconds` allows no next selection."""
        config = self.next_config or self.config
        if not config.round_interval_seconds or self.next_evaluation:
            return 0.0
        opens_at = get_interval_end(config, self.last_training_round)
        for round_ in self.invited_rounds:
            if round_.evaluation_id is None:
                opens_at = max(opens_at, round_.phase_started_at) + config.round_interval_seconds
        return opens_at and opens_at - config.selection_window_seconds - self.prefetch_seconds

    @property
    def active_evaluation(self) -> FleetEvaluation | None:
        return self.get_evaluation(self.active_round)

    @property
    def last_training_round(self) -> Round | None:
        opened_rounds = filter(None, [self.active_round, *reversed(self.ended_rounds)])
        return next((item for item in opened_rounds if item.evaluation_id is None), None)

    @property
    def salt_digest(self) -> str:
        """Tells this job from every other with its ID, and is no secret."""
        return compute_digest(self.salt.encode())

    @property
    def retained(self) -> RetainedBlobs:
        return msgspec.convert(self, RetainedBlobs, from_attributes=True)

    def is_flagged(self, version: int) -> bool:
        """Whether `version` belongs to a regression that the guard has reported."""
        if self.regression and version > self.regression.last_good_version:
            return True
        return any(first <= version <= last for first, last in self.flagged_ranges)

    def replace_retained(self, retained: RetainedBlobs) -> "Job":
        return msgspec.structs.replace(self, **msgspec.structs.asdict(retained))

    @property
    def artifact_digests(self) -> tuple[str, ...]:
        """Those of the releases that are not withdrawn."""
        tables = (item.artifacts or {} for item in self.releases if not item.is_withdrawn)
        return tuple(sorted({file.digest for table in tables for file in table.values()}))

    def get_retained_digests(self, record: VersionRecord) -> list[str]:
        """Re-deriving a version needs its sum, and its parent's model and optimizer state."""
        version = record.version
        is_recent = version >= max(self.first_model_version, self.first_sum_version)
        has_privacy_state = version >= self.last_erased_version and not self.is_privacy_state_erased
        conditions = [
            (record.manifest_digest, version >= self.first_manifest_version),
            (record.model_digest, self.retained.has_model(version) and not record.is_lost),
            (record.sum_digest, is_recent and version > self.last_erased_version),
            (record.optimizer_digest, is_recent),
            (record.privacy_digest, is_recent and has_privacy_state),
        ]
        digests = [digest for digest, is_retained in conditions if digest and is_retained]
        if version == ARTIFACT_VERSION:
            digests += [digest for digest in self.artifact_digests if digest not in digests]
        return digests

    def create_blob_id(self, version: int, digest: str) -> BlobId:
        return BlobId(self.job_id, version, digest, self.generation)

    def create_attempt(self, round_id: int) -> Attempt:
        """Return what the key holders know of a round on the latest version."""
        return Attempt(self.job_id, round_id, self.latest.version, self.latest.model_digest)

    def has_round_ended(self, round_id: int) -> bool:
        return bool(self.ended_rounds) and round_id <= self.ended_rounds[-1].round_id


class PlannedRound(Struct, frozen=True, omit_defaults=True):
    """What the transaction that opens a round stores beside the job."""

    # None if the round was invited earlier, which stored its cohort under a key of its own.
    cohort: Cohort | None
    plan: RoundPlan
    # In the cohort's order.
    device_classes: list[int] = []
    # One byte per member.
    shard_indices: bytes = b""
    # In a secure job. Every node derives the round's descriptor from the keys and `plan`.
    attempt_keys: tuple[AttemptKey, ...] = ()
    holder_policy: HolderPolicy | None = None
    noise: NoisePlan | None = None
    # A key holder refuses their tokens, so an aggregator that has one waits for every holder.
    removed_enrollment_keys: tuple[bytes, ...] = ()


class ShardHead(ExtensibleRecord, frozen=True, kw_only=True):
    """A shard's owner and its last committed checkpoint."""

    job_id: str
    round_id: int
    index: int
    epoch: int = 0
    owner: str
    sequence: int = 0
    digest: str | None = None
    # The instances that hold the checkpoint. Before the first one: some that were ready.
    holders: list[str]
    update_count: int = 0
    stratum_update_counts: dict[str, int] = msgspec.field(default_factory=dict)
    abort_count: int = 0
    outlier_counts: tuple[OutlierCount, ...] = ()
    is_drained: bool = False
    # By slice index, in a secure job.
    slice_totals: dict[int, SliceTotals] | UnsetType = UNSET
    # The hash buckets of the tickets that got status 409 or 422 and stayed valid.
    refusal_buckets: bytes | UnsetType = UNSET
    # See `Progress`.
    total_weight: int | UnsetType = UNSET
    # Of the round's encoded `PlannedRound`, which the leader sends beside the opening.
    plan_digest: str | UnsetType = UNSET


def select_summed_heads(heads: Sequence[ShardHead]) -> list[ShardHead]:
    return [head for head in heads if head.update_count or head.outlier_counts]


def sum_progress(heads: Sequence[ShardHead]) -> Progress:
    return Progress(
        update_count=sum(head.update_count for head in heads),
        abort_count=sum(head.abort_count for head in heads),
        outlier_counts=merge_outlier_counts(c for head in heads for c in head.outlier_counts),
        total_weight=sum(head.total_weight or 0 for head in heads),
    )
