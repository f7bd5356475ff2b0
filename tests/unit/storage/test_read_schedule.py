"""The spacing of linearizable reads."""

import pytest

from rookfl.storage.state.read_schedule import ReadSchedule, Urgency


@pytest.mark.parametrize("round_trip_seconds", [0.002, 0.15])
def test_only_congestion_spaces_reads_and_only_ordinary_ones(round_trip_seconds):
    schedule = ReadSchedule(serves_devices=False, max_interval_seconds=0.25)
    for excess_seconds, expected_seconds in [(0, 0), (0.2, 0.25), (0, 0)]:
        for _ in range(30):
            schedule.observe_duration(round_trip_seconds + excess_seconds)
        due_at = schedule.plan_read(Urgency.ORDINARY, last_started_at=10, now=10)
        assert due_at == pytest.approx(10 + expected_seconds, abs=0.001)
        assert schedule.plan_read(Urgency.URGENT, last_started_at=10, now=10) == 10


def test_shared_reads_are_spaced_further():
    intervals = []
    for caller_count in (0, 1, 5):
        schedule = ReadSchedule(serves_devices=False, max_interval_seconds=0.25)
        for seconds in [0.002, *[0.012] * 30]:
            schedule.observe_duration(seconds, caller_count)
        intervals.append(schedule.plan_read(Urgency.ORDINARY, last_started_at=0, now=0))
    assert intervals == pytest.approx([0.04, 0.04, 0.2], rel=0.05)
