"""What a node reports about itself in its heartbeats."""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field

from rookfl.core.config import FORMAT_VERSION
from rookfl.core.records.health import UNREACHABLE, WITHOUT_KEY_HOLDERS, NodeHealth
from rookfl.core.rounds.nodes import Heartbeat, ReturnTimes

# Every node reads every heartbeat, so its size must not grow with the number of jobs.
_MAX_LISTED_JOB_COUNT = 64
_MAX_FAILURE_COUNT = 16


@dataclass(slots=True)
class LocalStatus:
    """The node's components set these fields. `Heartbeat` describes most of them."""

    accepts_work: bool = False
    # The node then gets no new work. It still leads and runs the commands that free space.
    is_disk_low: bool = False
    # Returns why this process must not register, confirm a version or change its blobs.
    find_exclusion: Callable[[], str | None] = lambda: None
    # Returns False while the node's own etcd member has no vote.
    is_voting: Callable[[], bool] = lambda: True
    # True until a coordinator has the Numba kernels that a publication needs.
    is_compiling: bool = False
    # True while a coordinator fails to get blobs of a job. It still serves the other jobs.
    lacks_blobs: bool = False
    available_disk_bytes: int | None = None
    jobs_with_candidates: list[str] = field(default_factory=list)
    job_failures: dict[str, str] = field(default_factory=dict)
    min_quorum: int = 1
    requires_secure_aggregation: bool = False
    has_key_holders: bool = False
    has_webhook: bool = False
    reaches_key_holders: bool = False
    reaches_all_key_holders: bool = False
    lacks_key_holders: bool = False
    unreachable_instances: set[str] = field(default_factory=set)
    # True while a coordinator of the previous release can lead, which this one then must not.
    awaits_upgrade: bool = False
    is_unreachable: bool = False
    is_saturated: bool = False
    redirect_times: dict[str, float] = field(default_factory=dict)
    redirect_counts: dict[str, int] = field(default_factory=dict)
    return_times: dict[str, ReturnTimes] = field(default_factory=dict)
    upload_url: str | None = None
    artifact_store_url: str | None = None
    artifact_store_problem: str | None = None
    cluster_key_id: str | None = None
    # The node updates these collections in place.
    coordinator_names: Collection[str] = ()
    coordinator_urls: Mapping[str, str] = field(default_factory=dict)
    health: NodeHealth | None = None
    _candidate_offset: int = 0

    def create_heartbeat(self, instance: str, cluster_time: float, is_ready: bool) -> Heartbeat:
        """Successive heartbeats list successive parts of a long `jobs_with_candidates`."""
        self._candidate_offset += _MAX_LISTED_JOB_COUNT
        if self._candidate_offset >= len(self.jobs_with_candidates):
            self._candidate_offset = 0
        job_ids = self.jobs_with_candidates[self._candidate_offset :][:_MAX_LISTED_JOB_COUNT]
        isolation = WITHOUT_KEY_HOLDERS if self.lacks_key_holders else None
        return Heartbeat(
            instance=instance,
            cluster_time=cluster_time,
            is_ready=is_ready and not self.is_disk_low and self.is_voting(),
            jobs_with_candidates=job_ids,
            upload_url=self.upload_url,
            artifact_store_url=self.artifact_store_url,
            artifact_store_problem=self.artifact_store_problem,
            format_version=FORMAT_VERSION,
            job_failures=dict(list(self.job_failures.items())[-_MAX_FAILURE_COUNT:]),
            available_disk_bytes=self.available_disk_bytes,
            min_quorum=self.min_quorum,
            requires_secure_aggregation=self.requires_secure_aggregation,
            has_key_holders=self.has_key_holders,
            reaches_key_holders=self.reaches_key_holders,
            reaches_all_key_holders=self.reaches_all_key_holders,
            isolation=UNREACHABLE if self.is_unreachable else isolation,
            redirect_times=dict(self.redirect_times),
            redirect_counts=dict(self.redirect_counts),
            cluster_key_id=self.cluster_key_id,
            coordinator_names=sorted(self.coordinator_names) or None,
            coordinator_urls=dict(self.coordinator_urls) or None,
            health=self.health,
            is_saturated=self.is_saturated,
            return_times=self.return_times,
            is_compiling=self.is_compiling,
            lacks_blobs=self.lacks_blobs,
            has_resigned=self.awaits_upgrade,
            unreachable_instances=sorted(self.unreachable_instances),
        )
