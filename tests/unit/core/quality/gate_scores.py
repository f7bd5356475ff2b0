"""Scores for the tests of the release gate."""

from rookfl.core.records.quality import Estimate, GroupCounts, GroupScores, MetricScores


def create_group(low, high):
    baseline = Estimate(1, 1, 1, 0)
    return GroupScores(1, baseline, baseline, Estimate((low + high) / 2, low, high, 0))


LOWER = create_group(-0.2, -0.1)


def create_scores(overall, group=LOWER, counts=(100, 100, 0, 0), failure_counts=(0, 0)):
    """`group` and `counts` are those of one app version, among 1,000 invited devices."""
    all_counts = GroupCounts(1000, 1000 - failure_counts[0], *failure_counts)
    return MetricScores(
        overall,
        {},
        groups={"app=2": group} if group else {},
        counts={"all": all_counts, "app=2": GroupCounts(*counts)},
    )
