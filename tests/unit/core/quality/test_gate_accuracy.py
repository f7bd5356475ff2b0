"""Evaluations and gates against the true means of generated fleets, with 6,000 invitations."""

from collections import defaultdict

import numpy as np
import pytest

from rookfl.core.config import JobConfig
from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.records.releases import Gate
from tests.unit.core.quality.evaluation_fleet import (
    draw_effects,
    draw_values,
    generate_fleet,
    run_evaluation,
)

FLEET_COUNT = 200
# One round compares all candidates. Like a default job, the equal and the better one have two
# metrics, and either can refuse them.
CANDIDATES = {
    "equal": ("equal_a", "equal_b"),
    "better": ("better_a", "better_b"),
    "worse": ("worse",),
    "failing": ("failing",),
}
METRICS = ["uneven", *(name for names in CANDIDATES.values() for name in names)]
CONFIG = JobConfig(
    metrics=dict.fromkeys(METRICS, (-10, 100)), metric_goals=dict.fromkeys(METRICS, "max")
)


def draw_changes(generator, fleet, group):
    """Return each metric's relative change by device."""
    uneven = sum(draw_effects(generator, column, 0.02) for column in fleet.columns.values())
    uneven += generator.normal(0, 0.01) * fleet.log_speeds
    uneven += generator.normal(0, 0.01) * fleet.hidden_slowness
    improvement = np.abs(draw_effects(generator, fleet.columns["language"], 0.02))
    fails = group & (generator.random(len(group)) < 0.2)
    return {
        "uneven": uneven,
        **dict.fromkeys(CANDIDATES["equal"], 0),
        **dict.fromkeys(CANDIDATES["better"], improvement),
        "worse": np.where(group, -0.05, 0.03),
        "failing": np.where(fails, np.nan, 0.05),
    }


def record_coverage(outcomes, fleet, scores, values):
    for name, group in ({"all=": scores.overall} | scores.list_groups()).items():
        dimension, value = name.split("=")
        if value != "other" and group.device_count >= 100:
            column = fleet.columns.get(dimension)
            mask = slice(None) if column is None else column == column.dtype.type(value)
            candidate, baseline = values[mask].mean(axis=0)
            for kind, truth in {"candidate": candidate, "difference": candidate - baseline}.items():
                estimate = getattr(group, kind)
                scope = "group" if value else "overall"
                outcomes[f"{scope} {kind}"].append(estimate.low <= truth <= estimate.high)


def measure_rates(seeds, config=CONFIG):
    """Return the coverage of each kind of interval, and how often each candidate is released."""
    outcomes = defaultdict(list)
    for seed in seeds:
        generator = np.random.default_rng(seed)
        fleet = generate_fleet(generator)
        # The smallest groups are the hardest.
        groups = fleet.list_large_groups()[:3]
        changes = draw_changes(generator, fleet, groups[generator.integers(len(groups))])
        values = {name: draw_values(generator, fleet, item) for name, item in changes.items()}
        evaluation = run_evaluation(generator, config, fleet, values)
        record_coverage(outcomes, fleet, evaluation.metrics["uneven"], values["uneven"])
        for name, metrics in CANDIDATES.items():
            outcomes[name].append(not list_gate_failures(Gate(metrics), evaluation, config))
    return {name: float(np.mean(results)) for name, results in outcomes.items()}


def test_intervals_cover_the_truth_and_the_gate_releases_only_good_candidates():
    rates = measure_rates(range(FLEET_COUNT))
    # 200 fleets give a rate of 0.95 a standard error of 0.015.
    assert all(0.92 <= rate <= 0.99 for name, rate in rates.items() if name not in CANDIDATES), (
        rates
    )
    assert min(rates["equal"], rates["better"]) >= 0.9, rates
    assert max(rates["worse"], rates["failing"]) <= 0.05, rates


@pytest.mark.parametrize("seed", range(10))
def test_candidate_on_which_a_group_aborts_is_refused(seed):
    generator, config = np.random.default_rng(seed), JobConfig()
    fleet = generate_fleet(generator)
    values = {"loss": draw_values(generator, fleet, -0.1)}
    evaluation = run_evaluation(generator, config, fleet, values, fleet.list_large_groups()[0])
    assert "only 0 of" in list_gate_failures(Gate(), evaluation, config)[0]


@pytest.mark.parametrize("invited_count", [100, 300, 1000])
def test_small_comparison_does_not_pass_harm_to_a_twentieth_of_the_fleet(invited_count):
    config, pass_count = JobConfig(invited_count), 0
    for seed in range(60):
        generator = np.random.default_rng(seed)
        fleet = generate_fleet(generator)
        group = np.arange(len(fleet.log_speeds)) % 20 == 0
        fleet.columns["app_version"] = np.where(group, "3.0", fleet.columns["app_version"])
        values = {"loss": draw_values(generator, fleet, np.where(group, 0.05, -0.1))}
        evaluation = run_evaluation(generator, config, fleet, values)
        pass_count += not list_gate_failures(Gate(), evaluation, config)
    assert pass_count <= 0.05 * 60


def test_group_with_equal_values_gets_the_uncertainty_of_the_other_devices():
    generator, config = np.random.default_rng(0), JobConfig(1000)
    fleet = generate_fleet(generator)
    group = np.arange(len(fleet.log_speeds)) % 20 == 0
    fleet.columns["app_version"] = np.where(group, "3.0", "2.0")
    values = draw_values(generator, fleet, 0)
    values[group] = 1
    scores = run_evaluation(generator, config, fleet, {"loss": values}).metrics["loss"]
    small, large = (scores.groups[f"app_version={name}"] for name in ("3.0", "2.0"))
    assert small.difference.mean == 0
    assert small.difference.standard_error > 3 * large.difference.standard_error
