"""When a link counts as full, and how prefetches are then paced."""

import pytest

from rookfl.core.placement.pings import Ping, PingHistory, SegmentCounts
from rookfl.core.placement.prefetch_schedule import PrefetchSchedule
from rookfl.core.placement.traffic import Sample, TrafficHistory

MB = 10**6


def create_history(rates, cpu_utilization=0.3):
    """`rates` has the bytes that are sent in each second."""
    history, sent_bytes = TrafficHistory(Sample(0, 0, 0, 0)), 0
    for step in range(1, 10 * len(rates) + 1):
        sent_bytes += rates[(step - 1) // 10] // 10
        history.add_sample(Sample(step / 10, sent_bytes, 0, cpu_utilization * step / 10))
    return history


@pytest.mark.parametrize(
    ("rates", "is_queueing", "cpu_utilization", "expected"),
    [
        ([0, 10 * MB, 10 * MB], True, 0.3, 10 * MB),
        ([0, 10 * MB, 10 * MB], False, 0.3, 0),
        ([0, 10 * MB, 10 * MB], True, 0.9, 0),
        ([90 * MB, 10 * MB, 10 * MB], True, 0.3, 0),
        ([1000, 1000], True, 0.3, 0),
        ([0, 2 * MB, 2 * MB], True, 0.3, 0),
    ],
    ids=["full", "no queue", "busy event loop", "below the peak", "idle", "first contacts"],
)
def test_link_is_full_at_its_peak_with_a_queue(rates, is_queueing, cpu_utilization, expected):
    history = create_history(rates, cpu_utilization)
    assert history.detect_full_link(is_queueing) == bool(expected)
    assert history.get_send_capacity() == pytest.approx(expected)
    history.add_sample(Sample(700, sum(rates), 0, 0))
    assert history.get_send_capacity() == 0


@pytest.mark.parametrize(("rate", "expected"), [(11 * MB, 11 * MB), (17 * MB, 0)])
def test_higher_rate_refutes_a_full_link(rate, expected):
    history = create_history([0, 10 * MB, 10 * MB])
    assert history.detect_full_link(is_queueing=True)
    for step in range(1, 11):
        history.add_sample(Sample(3 + step / 10, 20 * MB + step * rate // 10, 0, 1))
    assert history.get_send_capacity() == pytest.approx(expected)


@pytest.mark.parametrize(("late_peers", "expected"), [("abc", True), ("ab", False)])
def test_queue_delays_the_pings_to_most_peers(late_peers, expected):
    history = PingHistory()
    for peer in "abcd":
        history.add_peer(peer, 0)
        for now in (0.4, 0.8, 1.2):
            seconds = 0.1 if now > 0.4 and peer in late_peers else 0.06
            history.add_reply(peer, now, Ping(seconds, [SegmentCounts(1, 0)] * 2))
    assert history.is_queueing(1.3) == expected
    for index in range(4, 100):
        for peer in "abcd":
            history.add_reply(peer, 0.4 * index, Ping(0.1, [SegmentCounts(1, 0)] * 2))
    assert not history.is_queueing(40)


@pytest.mark.parametrize(("is_link_full", "expected"), [(False, 72), (True, 9)])
def test_prefetches_start_in_order_at_a_part_of_the_capacity(is_link_full, expected):
    schedule, started = PrefetchSchedule(), []
    for step in range(101):
        schedule.advance_clock(is_link_full, 1000 + step / 10)
        for device in range(len(started), 500):
            if schedule.reserve_start(device.to_bytes(2), MB, 10 * MB) == 0:
                started.append(device)
    assert started == list(range(expected))
    assert schedule.has_backlog()
    schedule.advance_clock(False, 1100)
    assert not schedule.has_backlog() and schedule.reserve_start(b"new", MB, 10 * MB) == 0
