"""A coordinator's Prometheus metrics. Of the label values, only app versions come from devices."""

from collections.abc import Iterator
from typing import get_args

from prometheus_client.core import Metric
from prometheus_client.registry import Collector

from rookfl.coordinator.dashboard.history import VersionHistory
from rookfl.coordinator.dashboard.monitor import ActivityMonitor
from rookfl.coordinator.monitoring.outlier_metrics import OutlierMetrics
from rookfl.core.records.identifiers import JobState
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.nodes import get_node_name
from rookfl.core.rounds.secure_rounds import compute_spent_account
from rookfl.node.key_holders.monitor import KeyHolderMonitor
from rookfl.node.monitoring.activity import EventKind
from rookfl.node.monitoring.metrics import create_metric
from rookfl.protocol.disclosure import can_disclose
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView


class CoordinatorCollector(Collector):
    def __init__(
        self,
        view: ClusterView,
        monitor: ActivityMonitor,
        history: VersionHistory,
        key_holders: KeyHolderMonitor,
    ) -> None:
        self._key_holders = key_holders
        self._view = view
        self._monitor = monitor
        self._history = history
        self._outlier_metrics = OutlierMetrics()
        self._evaluations: dict[tuple[str, str], float] = {}
        # By the digest of each job's latest manifest, so that a scrape reads only new ones.
        self._means: dict[str, dict[str, float]] = {}

    async def load_evaluations(self) -> None:
        """Read the latest manifests, which `collect` cannot wait for."""
        evaluations, means = {}, {}
        for job in self._view.snapshot.jobs.values():
            if not can_disclose("metric_values", "monitoring", job.is_private):
                continue
            digest = job.latest.manifest_digest
            if digest in self._means:
                means[digest] = self._means[digest]
            elif details := await self._history.load_details(job, job.latest.version):
                means[digest] = {name: item.mean for name, item in details.evaluation.items()}
            for name, mean in means.get(digest, {}).items():
                evaluations[job.job_id, name] = mean
        self._evaluations, self._means = evaluations, means

    def collect(self) -> Iterator[Metric]:
        view, monitor = self._view, self._monitor
        snapshot = view.snapshot
        is_leader = view.is_ready and snapshot.leader.instance == view.node.instance
        yield create_metric("leader", "1 if this coordinator leads.", is_leader)
        yield create_metric(
            "events_total",
            "Failovers and other events that this coordinator has observed.",
            {kind: monitor.event_counts[kind] for kind in get_args(EventKind)},
            ["kind"],
        )
        yield create_metric(
            "rounds_total",
            "Attempts that this coordinator has seen end.",
            {
                (job_id, phase.value): monitor.round_counts[job_id, phase]
                for job_id in snapshot.jobs
                for phase in (Phase.PUBLISHED, Phase.EVALUATED, Phase.ABANDONED)
            },
            ["job_id", "outcome"],
        )
        yield create_metric(
            "cluster_key_holder_ready",
            "1 if a key holder answers this coordinator, and signs with a listed key.",
            {status.name: status.is_ready for status in self._key_holders.list_statuses()},
            ["node"],
        )
        # The last snapshot of a coordinator that is cut off would contradict the current ones.
        if view.is_ready:
            ready_nodes = snapshot.get_ready_nodes_with_history()
            yield create_metric(
                "cluster_node_ready",
                "1 if a registered node sends heartbeats, accepts work and lacks no blobs.",
                {(n.name, n.role): n.instance in ready_nodes for n in snapshot.nodes.values()},
                ["node", "role"],
            )
            yield create_metric(
                "cluster_node_weight",
                "A ready aggregator's relative share of the devices. 0 if it is set aside.",
                dict.fromkeys(map(get_node_name, snapshot.set_aside_instances), 0.0)
                | {get_node_name(key): weight for key, weight in snapshot.weights.items()},
                ["node"],
            )
            yield create_metric(
                "cluster_node_impaired",
                "Present while a node is slow, lossy or flapping.",
                {(n.name, c): 1 for n in ready_nodes.values() if (c := snapshot.get_impairment(n))},
                ["node", "cause"],
            )
            yield create_metric(
                "cluster_overloaded",
                "1 while the heartbeats of most aggregator hosts are late, and jobs are throttled.",
                snapshot.is_overloaded,
            )
            yield create_metric(
                "cluster_artifact_store_failing",
                "Present while an aggregator finds its artifact store down, slow or wrong.",
                dict.fromkeys(snapshot.get_store_problems(), 1),
                ["node"],
            )
            yield from self._collect_job_metrics(snapshot)
            yield self._outlier_metrics.collect_counts(
                snapshot.jobs.values(), view.clock.get_time()
            )

    def _collect_job_metrics(self, snapshot: Snapshot) -> Iterator[Metric]:
        jobs = snapshot.jobs.items()
        states = {(i, state): job.state == state for i, job in jobs for state in get_args(JobState)}
        states |= {(job_id, "blocked"): True for job_id in snapshot.unreadable_jobs}
        yield create_metric("job_state", "1 for the job's state.", states, ["job_id", "state"])
        yield create_metric(
            "job_evaluation",
            "The means that devices reported in the latest manifest.",
            self._evaluations,
            ["job_id", "metric"],
        )
        ended = {job_id: job.ended_rounds[-1] for job_id, job in jobs if job.ended_rounds}
        gauges: list[tuple[str, str, dict[str, float]]] = [
            ("job_version", "The latest version.", {i: job.latest.version for i, job in jobs}),
            ("job_quorum", "The configured quorum.", {i: job.config.quorum for i, job in jobs}),
            (
                "job_last_good_version",
                "Present while the regression guard reports a regression.",
                {i: job.regression.last_good_version for i, job in jobs if job.regression},
            ),
            (
                "job_unconfirmed_version",
                "Present while a metric's mean is worse, and the guard cannot confirm it.",
                {i: job.guard.alert.version for i, job in jobs if job.guard and job.guard.alert},
            ),
            (
                "job_spent_epsilon",
                "The privacy loss of a private job's versions.",
                {i: x.spent_epsilon for i, job in jobs if (x := compute_spent_account(job))},
            ),
            (
                "job_epsilon_budget",
                "A private job's configured epsilon.",
                {i: job.config.privacy.epsilon for i, job in jobs if job.config.privacy},
            ),
            (
                "active_round_updates",
                "Committed updates in the active round.",
                {job_id: snapshot.get_progress(job_id).update_count for job_id in snapshot.jobs},
            ),
            (
                "last_round_invitations",
                "Devices invited to the last ended attempt.",
                {job_id: round_.invited_count for job_id, round_ in ended.items()},
            ),
            (
                "last_round_updates",
                "Updates accepted in the last ended attempt.",
                {job_id: round_.update_count for job_id, round_ in ended.items()},
            ),
            (
                "last_round_duration_seconds",
                "The time from the opening to the end of the last ended attempt.",
                {i: round_.phase_started_at - round_.opened_at for i, round_ in ended.items()},
            ),
        ]
        for name, documentation, values in gauges:
            yield create_metric(name, documentation, values, ["job_id"])
