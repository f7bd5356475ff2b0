"""The release gate's rule. The baseline's mean is 1, so the default tolerance is 0.02."""

import pytest

from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.records.quality import Estimate, FleetEvaluation, GroupScores, MetricScores
from rookfl.core.records.releases import Gate

UNREPORTED = MetricScores(None, {}, 1000, 1000)


def create_group(low, high, device_count=1000):
    baseline = Estimate(1, 1, 1, 0)
    return GroupScores(device_count, baseline, baseline, Estimate((low + high) / 2, low, high, 0))


def get_failures(loss, accuracy=UNREPORTED, **settings):
    metrics = {"loss": loss, "accuracy": accuracy}
    evaluation = FleetEvaluation(1, None, device_count=1000, metrics=metrics)
    return "; ".join(list_gate_failures(Gate(**settings), evaluation, {"loss": -1, "accuracy": 1}))


LOWER = create_group(-0.2, -0.1)


@pytest.mark.parametrize(
    ("scores", "expected"),
    [
        (MetricScores(LOWER, {}), ""),
        (MetricScores(create_group(0, 0), {}), ""),
        (MetricScores(create_group(-0.01, 0.019), {}), ""),
        (MetricScores(create_group(0.001, 0.002), {}), "loss is worse"),
        (MetricScores(create_group(-0.1, 0.03), {}), "loss may be over 2% worse"),
        (MetricScores(LOWER, {"hi": create_group(-0.1, 0.1, 50)}), ""),
        (MetricScores(LOWER, {"hi": create_group(0.001, 0.002, 50)}), "loss in hi is worse"),
        (MetricScores(LOWER, {"hi": create_group(-0.1, 0.2, 50)}), "loss in hi is worse"),
        (MetricScores(LOWER, {"hi": create_group(0.1, 0.2, 49)}), ""),
        (MetricScores(LOWER, {}, 30, 20), ""),
        (
            MetricScores(LOWER, {}, 11),
            "loss is missing, not finite or out of range on 11 more devices",
        ),
        (
            MetricScores(None, {}),
            "loss has valid values on fewer than min_metric_group_size devices",
        ),
        (UNREPORTED, "every metric has no entry in metric_goals, or no device reported it"),
    ],
)
def test_verdict_names_its_cause(scores, expected):
    assert get_failures(scores).partition(":")[0] == expected


def test_each_selected_metric_is_checked_in_its_direction():
    lower = MetricScores(LOWER, {})
    assert get_failures(lower, lower).startswith("accuracy is worse")
    assert get_failures(lower, lower, metrics=("loss",)) == ""
    assert "no device reported it" in get_failures(lower, metrics=("accuracy",))
