import pytest

from rookfl.core.records.manifest import RoundPlan, StratumPlan, UpdateEntry
from rookfl.core.weighting.round_statistics import StratumStatistics, compute_round_statistics


def test_rates_and_effective_sample_size_follow_from_the_entries():
    strata = {"a/0": StratumPlan(4, 1), "b/0": StratumPlan(10, 6), "c/0": StratumPlan(5, 1)}
    updates = [
        UpdateEntry("", "", stratum, 1, weight, norm, 1.0, 0)
        for stratum, weight, norm in [("a/0", 1, 2.0), ("a/0", 1, 2.5), ("b/0", 6, 0.5)]
    ]
    statistics = compute_round_statistics(RoundPlan(2.0, 1.0, strata), updates)
    assert statistics.effective_sample_size == pytest.approx(8**2 / (1 + 1 + 36))
    assert statistics.strata == {
        "a/0": StratumStatistics(4, completion_rate=0.5, clip_rate=0.5, weight_share=0.25),
        "b/0": StratumStatistics(10, completion_rate=0.1, clip_rate=0, weight_share=0.75),
        "c/0": StratumStatistics(5, completion_rate=0, clip_rate=0, weight_share=0),
    }
