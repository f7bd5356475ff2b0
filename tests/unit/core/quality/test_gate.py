"""The release gate's rule. The baseline's mean is 1, so the default tolerance is 0.02."""

import pytest
from msgspec import structs

from rookfl.core.config import JobConfig
from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.records.quality import (
    FleetEvaluation,
    GroupCounts,
    MetricScores,
)
from rookfl.core.records.releases import Gate
from tests.unit.core.quality.gate_scores import LOWER, create_group, create_scores

UNREPORTED = MetricScores(None, {}, 1000, 1000, counts={"all": GroupCounts(1000, 0, 0, 0)})


def get_failures(loss, goals=None, gate=None, **metrics):
    evaluation = FleetEvaluation(1, None, device_count=1000, metrics={"loss": loss, **metrics})
    config = JobConfig(metrics=dict.fromkeys(evaluation.metrics, (0, 9)), metric_goals=goals or {})
    return "; ".join(list_gate_failures(gate or Gate(), evaluation, config))


@pytest.mark.parametrize(
    ("scores", "expected"),
    [
        (create_scores(LOWER), ""),
        (create_scores(create_group(0, 0)), ""),
        (create_scores(create_group(-0.01, 0.019)), ""),
        (create_scores(create_group(0.001, 0.002)), "loss is worse"),
        (create_scores(create_group(-0.1, 0.03)), "loss may be over 2% worse"),
        (create_scores(LOWER, create_group(-0.04, 0.05)), ""),
        (create_scores(LOWER, create_group(-0.1, 0.1)), "loss with app=2 may be over 5% worse"),
        (create_scores(LOWER, create_group(-0.04, 0.05), (50, 50, 0, 0)), ""),
        (
            create_scores(LOWER, create_group(-0.1, 0.1), (50, 50, 0, 0)),
            "loss with app=2 may be over 5% worse",
        ),
        (create_scores(LOWER, create_group(0.001, 0.002)), "loss with app=2 is worse"),
        (create_scores(LOWER, create_group(0.1, 0.2), (38, 15, 0, 0)), "loss with app=2 is worse"),
        (create_scores(LOWER, create_group(0.1, 0.2), (37, 37, 0, 0)), ""),
        (
            create_scores(LOWER, counts=(200, 49, 0, 0)),
            "only 49 of 200 invited devices with app=2 scored the candidate",
        ),
        (create_scores(LOWER, None, (37, 0, 0, 0)), ""),
        (
            create_scores(LOWER, None),
            "loss has a hidden mean with app=2, and no test for its goal; repeat the evaluation",
        ),
        # The last count has the baseline's failures that are known to be no interruptions.
        (create_scores(LOWER, failure_counts=(30, 20, 0, 0, 20)), ""),
        (create_scores(LOWER, failure_counts=(45, 20, 0, 0, 20)), ""),
        (
            create_scores(LOWER, failure_counts=(46, 20, 0, 0, 20)),
            "loss is missing, not finite or out of range on 26 more devices",
        ),
        (
            create_scores(LOWER, failure_counts=(30, 20)),
            "loss is missing, not finite or out of range on 30 more devices",
        ),
        (create_scores(LOWER, failure_counts=(9, 20)), ""),
        (create_scores(LOWER, failure_counts=(10, 0)), ""),
        (
            create_scores(LOWER, failure_counts=(11, 0)),
            "loss is missing, not finite or out of range on 11 more devices",
        ),
        (
            create_scores(LOWER, counts=(50, 45, 5, 0), failure_counts=(5, 0)),
            "loss is missing, not finite or out of range on 5 more devices with app=2",
        ),
        (
            create_scores(LOWER, counts=(200, 100, 100, 0), failure_counts=(100, 100)),
            "loss is missing, not finite or out of range on 100 more devices",
        ),
        (
            create_scores(LOWER, counts=(200, 100, 100, 0), failure_counts=(100, 100, 0, 0, 100)),
            "loss is missing, not finite or out of range on 100 more devices with app=2",
        ),
        (create_scores(None), "loss has valid values on fewer than min_metric_group_size devices"),
        (UNREPORTED, 'every metric has the goal "none", or no device reported it'),
        (
            structs.replace(create_scores(LOWER), max_omitted_group_size=50),
            "the result has no room for a large group; raise min_locale_share",
        ),
        (
            MetricScores(LOWER, {}),
            "it has no counts by group, because an earlier release ran it; repeat it",
        ),
    ],
)
def test_verdict_names_its_cause(scores, expected):
    assert get_failures(scores, accuracy=UNREPORTED).partition(":")[0] == expected


def test_each_selected_metric_is_checked_in_its_direction():
    lower = create_scores(LOWER)
    assert get_failures(lower, accuracy=lower).startswith("accuracy is worse")
    assert get_failures(lower, gate=Gate(("loss",)), accuracy=lower) == ""
    assert "no device reported" in get_failures(lower, gate=Gate(("top3",)), top3=UNREPORTED)


def test_metric_without_a_goal_must_not_change():
    lower = create_scores(LOWER)
    assert "set metric_goals.top3" in get_failures(lower, top3=lower)
    equal = create_group(-0.01, 0.01)
    assert get_failures(lower, top3=create_scores(equal, equal)) == ""
    for goal in ("min", "none"):
        assert get_failures(lower, {"top3": goal}, top3=lower) == ""
