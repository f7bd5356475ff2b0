"""When a node counts as slow, lossy or flapping, and which coordinator should lead."""

import random

import msgspec
import pytest
from msgspec import structs

from rookfl.core.placement import impairment, leadership
from rookfl.core.placement.impairment import LinkLimits, LinkState, RecentActivity
from rookfl.core.placement.traffic import Rates, Sample, TrafficHistory
from rookfl.core.records.budgets import RoundArrivals, RoundBudget
from rookfl.core.records.health import FLAPPING, LOSSY, SLOW, NodeHealth
from rookfl.core.rounds.nodes import Heartbeat

MB = 10**6


def create_health(rate, loss=0.0):
    return NodeHealth(send_rate=rate, receive_rate=rate, link_rate=rate, loss=loss)


def run_link(get_link, seconds, get_peer=lambda now: create_health(200 * MB)):
    """Return the times and results of the changes of the impairment, and the number of tests.

    `get_link(now)` returns the node's counters, and the rate and loss that a test would find.
    """
    state, now, changes, test_count = LinkState(), 0.0, [], 0
    while now < seconds:
        own, rate, loss = get_link(now)
        recent = RecentActivity(Rates(own.send_rate, own.receive_rate))
        if limits := impairment.plan_link_test(state, own, recent, [get_peer(now)] * 3, now):
            is_slow = rate < (limits.min_rate or 0)
            finding = SLOW if is_slow else impairment.judge_loss(limits, [loss, loss], 0.2)
            now, test_count, previous = now + 1.5, test_count + 1, state.impairment
            state = impairment.advance_link_state(state, limits, finding, now)
            if state.impairment != previous:
                changes.append((now, state.impairment))
        now += 0.5
    return changes, test_count


@pytest.mark.parametrize(
    ("rate", "loss", "expected"),
    [(2.5 * MB, 0, SLOW), (12.5 * MB, 0, SLOW), (200 * MB, 0.1, LOSSY)],
)
def test_impaired_link_is_found_within_seconds_and_taken_back(rate, loss, expected):
    def get_link(now):
        link = (rate, loss) if 100 <= now < 400 else (200 * MB, 0)
        return create_health(*link), *link

    [(start_time, finding), (end_time, recovery)], _ = run_link(get_link, 1000)
    assert (finding, recovery) == (expected, None)
    assert 100 < start_time < 105 and 400 < end_time < 430


def test_slow_node_stays_impaired_while_the_cluster_is_idle():
    def get_peer(now):
        return create_health(200 * MB if now < 50 else 0)

    changes, _ = run_link(lambda _: (create_health(12 * MB), 12 * MB, 0), 2000, get_peer)
    assert [finding for _, finding in changes] == [SLOW]


@pytest.mark.parametrize(
    ("own", "peer"),
    [
        (create_health(15 * MB), create_health(30 * MB)),
        (create_health(50 * MB), create_health(1000 * MB)),
        (create_health(2 * MB, 0.15), create_health(2 * MB, 0.1)),
        (create_health(0), create_health(200 * MB)),
        (structs.replace(create_health(15 * MB), cpu_utilization=0.95), create_health(90 * MB)),
    ],
    ids=["half the rate", "fast enough", "all slow and lossy", "idle", "busy processor"],
)
def test_healthy_node_runs_no_test(own, peer):
    assert run_link(lambda _: (own, 0, 1), 100, lambda _: peer) == ([], 0)


def test_suspicious_counters_and_single_failed_tests_impair_no_node():
    def get_link(now):
        return create_health(5 * MB), MB if now % 50 < 1 else 200 * MB, 0

    changes, test_count = run_link(get_link, 3000)
    assert changes == []
    assert 0 < test_count < 3000 / 15


def test_backoff_of_passed_tests_does_not_delay_the_detection_of_loss():
    def get_link(now):
        loss = 0.1 if now > start_time else 0
        return create_health(5 * MB, loss), 200 * MB, loss

    for start_time in range(100, 125):
        [(time, finding)], _ = run_link(get_link, 140)
        assert finding == LOSSY and time < start_time + 8.5


@pytest.mark.parametrize(
    ("is_overdue", "cpu_utilization", "expected"),
    [(True, 0.3, 20 * MB), (False, 0.3, None), (True, 0.95, None)],
    ids=["overdue pings", "answered pings", "busy event loop"],
)
def test_full_link_is_tested_while_its_peers_wait_for_it(is_overdue, cpu_utilization, expected):
    own, peers = create_health(200 * MB), [NodeHealth(link_rate=200 * MB)] * 3
    recent = RecentActivity(Rates(100 * MB, 0), cpu_utilization, is_overdue)
    limits = impairment.plan_link_test(LinkState(), own, recent, peers, 0)
    assert (limits and limits.min_rate) == expected


def test_each_relapse_doubles_the_wait():
    state, limits, now, holds = LinkState(), LinkLimits(MB), 0.0, []
    for _ in range(4):
        for finding in (SLOW, SLOW):
            state = impairment.advance_link_state(state, limits, finding, now)
        holds.append(state.next_test_time - now)
        now = state.next_test_time
        while state.impairment:
            state = impairment.advance_link_state(state, limits, None, now)
    assert holds == [10, 20, 40, 80]


@pytest.mark.parametrize(
    ("losses", "utilization", "expected"),
    [([0.1, 0.08], 0.2, LOSSY), ([0.1, 0.0], 0.2, None), ([0.2, 0.2], 0.9, None), ([], 0, None)],
    ids=["lossy", "lossy peer", "full queue", "no reply"],
)
def test_loss_must_be_the_nodes_own(losses, utilization, expected):
    assert impairment.judge_loss(LinkLimits(max_loss=0.03), losses, utilization) == expected


@pytest.mark.parametrize(
    ("finding", "rates", "earlier_rate", "utilizations", "expected"),
    [
        (None, (2, 2), 2, [0.9, 0.9], SLOW),
        (None, (29, 5), 5, [0.1, 0.9], SLOW),
        (None, (29, 5), 5, [0.9, 0.9], None),
        (None, (29, 5), 28, [0.1, 0.1], None),
        (SLOW, (29, 5), 28, [0.9], SLOW),
        (SLOW, (29, 13), 0, [0.9], None),
    ],
)
def test_one_slow_direction_counts_only_without_a_full_link(
    finding, rates, earlier_rate, utilizations, expected
):
    state, earlier_rates = LinkState(finding), Rates(earlier_rate, 0)
    assert impairment.judge_rates(state, 12, Rates(*rates), earlier_rates, utilizations) == expected


def test_flapping_ignores_shared_outages_and_ends_with_the_last_one():
    outages = NodeHealth(outage_times=(10, 20, 30))
    assert impairment.is_flapping(outages, [NodeHealth(), NodeHealth(), outages])
    assert not impairment.is_flapping(outages, [NodeHealth(), outages, outages])
    last_times = impairment.list_recent_outages(outages.outage_times, 145)
    assert not impairment.is_flapping(NodeHealth(outage_times=last_times), [])
    assert impairment.is_flapping(NodeHealth(FLAPPING, outage_times=last_times), [])
    assert impairment.list_recent_outages(outages.outage_times, 150) == ()


@pytest.mark.parametrize(("seconds", "expected"), [(10, [0, 1, 5]), (150, [0, 1, 2, 3, 5])])
def test_rounds_before_an_impairment_set_no_budget(seconds, expected):
    history = [RoundArrivals(index, index * seconds, RoundBudget()) for index in range(6)]
    remaining = impairment.remove_impaired_rounds(history, [4.1 * seconds])
    assert [item.round_id for item in remaining] == expected


def test_traffic_history_separates_peaks_from_means():
    history = TrafficHistory(Sample(0, 0, 0, 0))
    for step in range(1, 21):
        # The host sends 100 MB/s for the first half second, and always receives 10 MB/s.
        sent_bytes = 10 * MB * min(step, 5)
        history.add_sample(Sample(step / 10, sent_bytes, step * MB, step / 40))
    assert history.compute_peak_rates(0) == pytest.approx((100 * MB, 10 * MB))
    assert history.compute_peak_rates(0, 10) == pytest.approx((50 * MB, 10 * MB))
    assert history.compute_mean_rates(0) == pytest.approx((25 * MB, 10 * MB))
    assert history.compute_link_utilization(0) == pytest.approx(1)
    assert history.compute_cpu_utilization(0) == 0.25
    assert history.compute_peak_rates(1).send == 0 < history.get_link_rates().send
    history.add_sample(Sample(700, 50 * MB, 20 * MB, 0.5))
    assert history.get_link_rates() == (0, 0)


@pytest.mark.parametrize(
    ("round_trips", "peer_commit_seconds", "expected"),
    [
        ([1.2, 1.2], [0.01, 0.01], True),
        ([0.4, 0.4], [0.01, 0.01], False),
        ([0.01, 1.2], [0.01, 0.01], False),
        ([0.6, 0.6], [0.6, 0.6], False),
        ([0.6], [0.0, 0.6], False),
        ([0.6], [0.0, None], False),
        ([], [0.01, 0.01], False),
        ([1.2] * 3, [0.01, 0.01, 0.01, 0.0], True),
        ([0.6] * 2, [0.0, 0.0, 0.6, 0.6], False),
    ],
)
def test_etcd_leader_resigns_only_if_a_fast_majority_can_replace_it(
    round_trips, peer_commit_seconds, expected
):
    assert leadership.should_resign_from_etcd(round_trips, peer_commit_seconds, 0.5) == expected


def test_leadership_never_moves_in_a_cycle():
    generator, move_count = random.Random(1), 0
    for _ in range(500):
        healths = {
            name: NodeHealth(
                generator.choice([None, None, SLOW]),
                commit_seconds=generator.choice([None, generator.uniform(0, 0.3)]),
            )
            for name in "abcde"
        }
        if successor := leadership.find_better_leader(healths["a"], healths):
            move_count += 1
            assert not healths[successor].impairment
            assert leadership.find_better_leader(healths[successor], healths) is None
    assert move_count > 100


@pytest.mark.parametrize(
    ("round_trips", "fsync_seconds", "is_replaced"),
    [
        ([0.07, 0.09], 0.01, False),
        ([0.06, 2.0], 0.002, False),
        ([0.16] * 2, 0, True),
        ([0.06], 0.1, True),
    ],
    ids=["another site", "one slow peer", "slow link", "slow disk"],
)
def test_only_a_clearly_slower_leader_is_replaced(round_trips, fsync_seconds, is_replaced):
    leader = NodeHealth(
        commit_seconds=leadership.estimate_commit_seconds(round_trips, 3, fsync_seconds)
    )
    assert leadership.is_better_leader(NodeHealth(commit_seconds=0.062), leader) == is_replaced


def test_health_of_a_later_release_is_decoded():
    health = NodeHealth(SLOW, 0.5, outage_times=(1.0,))
    fields = structs.asdict(Heartbeat("a", 0, True, []))
    content = msgspec.msgpack.encode(fields | {"health": [*structs.astuple(health), "later"]})
    assert msgspec.msgpack.decode(content, type=Heartbeat).health == health
