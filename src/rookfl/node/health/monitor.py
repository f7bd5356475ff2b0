"""Keeps `Heartbeat.health` current."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence

from msgspec import structs

from rookfl.core.placement import impairment, pings, traffic
from rookfl.core.placement.impairment import LinkLimits, LinkState
from rookfl.core.placement.overload import CongestionDetector
from rookfl.core.placement.weights import WEIGHT_INTERVAL_SECONDS, advance_weight
from rookfl.core.records.health import FLAPPING, LOSSY, SLOW, NodeHealth
from rookfl.core.rounds.nodes import Heartbeat, Node
from rookfl.node.health.pinger import PeerPinger
from rookfl.node.health.probes import Direction, LinkProber
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.system import host_counters

logger = logging.getLogger(__name__)

_REPORT_SECONDS = 0.5
_TEST_PEER_COUNT = 2
_EARLIER_SECONDS = 1.0
# A test fails only if one of its peers has answered a ping within this time.
_REACHABLE_SECONDS = 2.5
# Long enough for new connections to reach their rate at a round trip of 100 ms.
_RATE_TEST_SECONDS = 1.5
# An unpaced test would raise the peaks of three hosts, and so make the others suspect themselves.
_TEST_RATE_FACTOR = 2


class HealthMonitor:
    """It does nothing unless `Snapshot.compares_hosts`."""

    def __init__(self, view: ClusterView, prober: LinkProber) -> None:
        self._view = view
        self._prober = prober
        self._pinger = PeerPinger(view, prober)
        self._get_time = asyncio.get_running_loop().time
        self._interfaces = host_counters.InterfaceCounter()
        self._history = traffic.TrafficHistory(self._read_sample())
        self._congestion = CongestionDetector(view.timeout_seconds)
        self._link = LinkState()
        self._test_start_time = 0.0
        self._earlier_rates = traffic.Rates()
        self._last_heartbeat: Heartbeat | None = None
        self._outage_times: tuple[float, ...] = ()

    async def run(self) -> None:
        view = self._view
        view.events.listeners.append(self._record_outage)
        while not view.snapshot.compares_hosts:
            await view.events.changed.wait()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._sample_counters())
            tasks.create_task(self._pinger.run())
            tasks.create_task(self._report_health())
            tasks.create_task(self._test_link())
            if view.node.role == "aggregator":
                tasks.create_task(self._adjust_weight())

    def _read_sample(self) -> traffic.Sample:
        return traffic.Sample(
            self._get_time(),
            *self._interfaces.read_byte_counts(),
            host_counters.read_busy_seconds(),
        )

    async def _sample_counters(self) -> None:
        while True:
            await asyncio.sleep(traffic.SAMPLE_SECONDS)
            # At the descriptor limit, the counters' file cannot be opened.
            with contextlib.suppress(OSError):
                self._history.add_sample(self._read_sample())

    def _record_outage(self, snapshot: Snapshot) -> None:
        """An outage is a gap in this node's stored heartbeats, or a restart without a drain."""
        last, heartbeat = self._last_heartbeat, snapshot.heartbeats.get(self._view.node.name)
        self._last_heartbeat = heartbeat
        if last is None or heartbeat is None or heartbeat is last:
            return
        has_restarted = heartbeat.instance != last.instance
        if has_restarted and last.health:
            self._outage_times = last.health.outage_times
        gap_seconds, now = heartbeat.cluster_time - last.cluster_time, self._get_time()
        # The tests of an impaired link fill it, and so delay heartbeats.
        if has_restarted or self._link.impairment:
            gap_seconds = 0.0
        rates = self._history.compute_mean_rates(now - traffic.UTILIZATION_SECONDS)
        self._congestion.observe_heartbeat(gap_seconds, rates, now)
        has_gap = gap_seconds > self._view.timeout_seconds and not self._shares_overload()
        if last.is_ready and (has_restarted or has_gap):
            times = (*self._outage_times, heartbeat.cluster_time)
            self._outage_times = impairment.list_recent_outages(times, heartbeat.cluster_time)

    def _shares_overload(self) -> bool:
        """Return whether an overload explains late heartbeats and lost packets of this node."""
        if self._view.node.role == "coordinator":
            return self._view.snapshot.are_coordinators_overloaded
        return self._view.snapshot.is_overloaded

    async def _report_health(self) -> None:
        view, history = self._view, self._history
        while True:
            await asyncio.sleep(_REPORT_SECONDS)
            now, previous = self._get_time(), self._get_health()
            rates = history.compute_peak_rates(now - impairment.RECENT_SECONDS)
            start_time = now - traffic.UTILIZATION_SECONDS
            count = max(1, view.snapshot.host_aggregator_counts[view.node.host])
            is_link_full = history.detect_full_link(self._pinger.history.is_queueing(now))
            capacity = history.get_send_capacity()
            if capacity and not previous.send_capacity:
                logger.warning("this host's link is full at %.1f MB/s", capacity / 1e6)
            health = structs.replace(
                previous,
                send_capacity=round(capacity),
                is_link_full=is_link_full,
                is_congested=self._congestion.is_congested(now),
                traffic_rate=round(sum(history.compute_mean_rates(start_time)) / count),
                send_rate=round(rates.send),
                receive_rate=round(rates.receive),
                link_rate=round(min(history.get_link_rates())),
                loss=self._pinger.history.compute_loss(now),
                cpu_utilization=history.compute_cpu_utilization(start_time),
                link_utilization=history.compute_link_utilization(start_time),
                outage_times=impairment.list_recent_outages(
                    self._outage_times, view.clock.get_time()
                ),
            )
            if health.is_congested != previous.is_congested:
                logger.info("this node is %s congested", "now" if health.is_congested else "not")
            view.status.health = health
            self._report_impairment()

    def _report_impairment(self) -> None:
        health = self._get_health()
        finding = FLAPPING if self._is_flapping(health) else self._link.impairment
        if finding == health.impairment:
            return
        if finding:
            logger.warning("this node is %s, and asks to be set aside", finding)
        else:
            logger.info("this node is no longer %s", health.impairment)
        self._view.status.health = structs.replace(health, impairment=finding)
        self._view.request_read()

    def _is_flapping(self, health: NodeHealth) -> bool:
        """Every live node shares etcd's outages, also one that is impaired or not ready yet.

        The few nodes of one role may have been down during those, so all roles are compared too.
        """
        snapshot, own = self._view.snapshot, self._view.node
        peers = [
            (node.role, other)
            for node in snapshot.live_nodes.values()
            if node.host != own.host and (other := snapshot.heartbeats[node.name].health)
        ]
        if not peers:
            return health.impairment == FLAPPING and impairment.is_flapping(health, [])
        groups = [item for _, item in peers], [item for role, item in peers if role == own.role]
        return all(impairment.is_flapping(health, group) for group in groups)

    async def _adjust_weight(self) -> None:
        while True:
            await asyncio.sleep(WEIGHT_INTERVAL_SECONDS)
            health, snapshot = self._get_health(), self._view.snapshot
            others = [
                other
                for instance, other in snapshot.get_healths("aggregator").items()
                if instance != self._view.node.instance and not other.impairment
            ]
            weight = advance_weight(health, others) if snapshot.compares_hosts else 1.0
            self._view.status.health = structs.replace(health, weight=weight)

    async def _test_link(self) -> None:
        while True:
            await asyncio.sleep(
                traffic.SAMPLE_SECONDS if self._link.test_count else _REPORT_SECONDS
            )
            if not self._is_link_tester():
                self._link = structs.replace(self._link, test_count=0)
                continue
            now = self._get_time()
            recent = impairment.RecentActivity(
                self._history.compute_peak_rates(
                    now - impairment.RECENT_SECONDS, traffic.SUSTAINED_SAMPLE_COUNT
                ),
                self._history.compute_cpu_utilization(now - pings.OVERDUE_SECONDS),
                self._pinger.history.is_majority_overdue(now),
            )
            limits = impairment.plan_link_test(
                self._link, self._get_health(), recent, self._list_peer_healths(), now
            )
            if limits and self._view.status.accepts_work and (peers := self._pinger.list_peers()):
                finding = await self._run_test(limits, peers)
                self._link = impairment.advance_link_state(
                    self._link, limits, finding, self._get_time()
                )
                self._report_impairment()

    def _is_link_tester(self) -> bool:
        """One node of each role tests a host's link, and none does in an overload.

        On an impaired host every node tests, so that the finding outlasts the failure of one.
        """
        snapshot, own = self._view.snapshot, self._view.node
        if self._link.impairment or snapshot.get_impairment(own) in (SLOW, LOSSY):
            return True
        nodes = snapshot.get_ready_nodes(own.role).values()
        is_first = all(own.name <= node.name for node in nodes if node.host == own.host)
        return is_first and not self._shares_overload()

    async def _run_test(self, limits: LinkLimits, peers: Sequence[Node]) -> str | None:
        # The traffic of a rate test would delay a coordinator's etcd member.
        aggregators = [peer for peer in peers if peer.role == "aggregator"]
        if self._view.node.role == "coordinator" and not self._link.impairment:
            # Its idle link gets only a small share of a saturated one, in both directions.
            healths = self._view.snapshot.get_healths("aggregator")
            saturated = {key for key, item in healths.items() if impairment.is_saturated(item)}
            aggregators = [peer for peer in aggregators if peer.instance not in saturated]
        finding = await self._test_rate(limits, aggregators[:_TEST_PEER_COUNT])
        finding = finding or await self._test_loss(limits, peers[:_TEST_PEER_COUNT])
        # A node that is cut off is not slow, and is needed as soon as the partition ends.
        is_reachable = self._pinger.has_answered(peers, self._get_time() - _REACHABLE_SECONDS)
        return finding if is_reachable or self._link.impairment else None

    async def _test_rate(self, limits: LinkLimits, peers: Sequence[Node]) -> str | None:
        """The host's counters include its other traffic, so a busy link passes as an idle one."""
        if (min_rate := limits.min_rate) is None or not peers:
            return None
        now, snapshot = self._get_time(), self._view.snapshot
        healths = snapshot.get_healths("aggregator")
        utilizations = [healths.get(p.instance, NodeHealth()).link_utilization for p in peers]
        # A repetition includes the failed test, so the same direction must fail both.
        if self._link.impairment or not self._link.test_count:
            self._test_start_time = now
            self._earlier_rates = self._history.compute_mean_rates(now - _EARLIER_SECONDS)
        start_time = self._test_start_time

        async def measure_rate(direction: Direction) -> float:
            async with asyncio.TaskGroup() as tasks:
                filling = self._prober.fill_link(peers, direction, _TEST_RATE_FACTOR * min_rate)
                task, rate = tasks.create_task(filling), 0.0
                while rate < min_rate and self._get_time() < now + _RATE_TEST_SECONDS:
                    await asyncio.sleep(traffic.SAMPLE_SECONDS)
                    rates = self._history.compute_peak_rates(start_time, traffic.RATE_SAMPLE_COUNT)
                    rate = rates.send if direction == "send" else rates.receive
                task.cancel()
            return rate

        rates = await asyncio.gather(measure_rate("send"), measure_rate("receive"))
        logger.info(
            "link test: sent %.1f and received %.1f MB/s; expected %.1f",
            *(rate / 1e6 for rate in (*rates, min_rate)),
        )
        return impairment.judge_rates(
            self._link, min_rate, traffic.Rates(*rates), self._earlier_rates, utilizations
        )

    async def _test_loss(self, limits: LinkLimits, peers: Sequence[Node]) -> str | None:
        # With one peer, either end may cause the loss.
        if limits.max_loss is None or len(peers) < _TEST_PEER_COUNT:
            return None
        start_time = self._get_time()
        results = await asyncio.gather(*map(self._prober.measure_loss, peers))
        losses = [loss for loss in results if loss is not None]
        history = self._history
        utilization = history.compute_link_utilization(start_time, history.get_link_rates())
        logger.info(
            "link test: lost %s of the packets at a utilization of %.0f%%; expected at most %.1f%%",
            " and ".join(f"{loss:.1%}" for loss in losses) or "an unknown share",
            100 * utilization,
            100 * limits.max_loss,
        )
        return impairment.judge_loss(limits, losses, utilization)

    def _get_health(self) -> NodeHealth:
        return self._view.status.health or NodeHealth()

    def _list_peer_healths(self) -> list[NodeHealth]:
        snapshot, own = self._view.snapshot, self._view.node
        return [
            health
            for instance, health in snapshot.get_healths(own.role).items()
            if snapshot.live_nodes[instance].host != own.host and not health.impairment
        ]
