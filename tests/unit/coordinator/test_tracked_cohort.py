"""The leader's count of an invited cohort's members."""

import pytest

from rookfl.coordinator.leader.cohorts import TrackedCohort
from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import MemberStatus, Readiness, ReadyReport
from rookfl.core.devices.selection import select_cohort


def test_members_of_an_aggregator_that_stays_silent_stop_counting():
    pseudonyms = [bytes([index]) * 16 for index in range(12)]
    cohort = TrackedCohort(select_cohort(dict.fromkeys(pseudonyms, "en/0"), 12, set()))
    cohort.add_reply("kept", Readiness(present_count=4))
    cohort.add_reply("replaced", Readiness(present_count=8))
    counts = []
    for now, instances in [
        (0, {"kept", "replaced"}),
        (100, {"kept"}),
        (120, {"kept"}),
        (131, {"kept"}),
    ]:
        cohort.update_active_count(instances, now)
        present_count = sum(reply.present_count for reply in cohort.replies.values())
        counts.append((cohort.active_count, present_count))
    assert counts == [(12, 12), (None, 12), (None, 12), (4, 4)]


@pytest.mark.parametrize(
    ("previous_seconds", "finished_count", "whole_seconds", "expected_seconds"),
    [
        pytest.param(10, 240, 5, 10.75, id="refuted"),
        pytest.param(10, 150, 5, 26.1, id="half may still be downloading"),
        pytest.param(10, 240, 25, 26.1, id="confirmed"),
        pytest.param(0, 240, 5, 26.1, id="first cohort"),
    ],
)
def test_round_waits_longer_than_the_last_only_for_unrefuted_speeds(
    previous_seconds, finished_count, whole_seconds, expected_seconds
):
    """300 of 5,000 members first report a speed at which their prefetch takes 25 s."""
    pseudonyms, size = [index.to_bytes(16) for index in range(5000)], 10**6
    cohort = TrackedCohort(select_cohort(dict.fromkeys(pseudonyms, "en/0"), 5000, set(pseudonyms)))
    for members, seconds, has_prefetched in [
        (pseudonyms[300:], 1, True),
        (pseudonyms[:300], 25, False),
        (pseudonyms[:finished_count], whole_seconds, True),
    ]:
        status = MemberStatus(ReadyReport(size / seconds), has_prefetched)
        cohort.add_reply("node", Readiness(dict.fromkeys(members, status), prefetch_size=size))
    seconds = cohort.estimate_prefetch_seconds(JobConfig(), previous_seconds)
    assert seconds == pytest.approx(expected_seconds, abs=0.1)
