"""The leader's count of an invited cohort's members."""

from rookfl.coordinator.leader.cohorts import TrackedCohort
from rookfl.core.devices.readiness import Readiness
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
