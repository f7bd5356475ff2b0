"""A training round's metrics, from the accumulators to the manifest and the guard."""

from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from rookfl.core.aggregation import planning
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.metric_weights import compute_cell_factors
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import LearningState
from testkit.reference.metric_weights import compute_metric_factors


def run_rounds(config, rounds):
    """Yield each round's results. A device is a stratum and a loss, or None if it drops out."""
    state = LearningState(config.clip_norm)
    for devices in rounds:
        plan = planning.create_plan(config, state, Counter(stratum for stratum, _ in devices))
        shard, total = Accumulator(1), Accumulator(1)
        for index, (stratum, loss) in enumerate(devices):
            if loss is not None:
                fields = {"pseudonym": str(index), "update_id": str(index), "example_count": 5}
                delta = np.ones(1, np.float32)
                shard.add_update(
                    delta, config, plan, stratum=stratum, metrics={"loss": loss}, **fields
                )
        total.add_checkpoint(shard.encode_checkpoint())
        yield total.summarize_metrics(config, plan)
        state = planning.advance_learning_state(config, state, plan, total.entries.values())


def test_overall_mean_does_not_favor_a_small_locale():
    devices = [("en-us/0", 2.0)] * 80 + [("de-de/0", 4.0)] * 20
    for evaluation in run_rounds(JobConfig(100), [devices] * 3):
        assert evaluation["loss"].mean == pytest.approx(0.8 * 2 + 0.2 * 4)


@pytest.mark.parametrize(("example_count", "weight"), [(1000, 1000), (10**9, 10_000)])
def test_mean_counts_more_examples_than_an_update_does(example_count, weight):
    config, total = JobConfig(20), Accumulator(1)
    plan = planning.create_plan(config, LearningState(config.clip_norm), Counter({"en/0": 20}))
    for index, (count, loss) in enumerate([(example_count, 1.0), (10, 5.0)] * 10):
        fields = {"pseudonym": str(index), "update_id": str(index), "example_count": count}
        delta = np.ones(1, np.float32)
        total.add_update(delta, config, plan, stratum="en/0", metrics={"loss": loss}, **fields)
    mean = total.summarize_metrics(config, plan)["loss"].mean
    assert mean == pytest.approx((weight + 50) / (weight + 10))
    assert {entry.example_count for entry in total.entries.values()} == {config.max_example_count}


def test_dropout_does_not_change_the_mean():
    rounds = [
        [("en/0", 6.0)] * count + [("en/0", None)] * (200 - count) + [("en/3", 2.0)] * 200
        for count in [50] * 4 + [190] * 4
    ]
    for evaluation in run_rounds(JobConfig(400), rounds):
        assert evaluation["loss"].mean == pytest.approx((6 + 2) / 2, rel=0.03)


@pytest.mark.parametrize("bounds", [(0, 1e9), (-1e12, 1e12)])
def test_mean_does_not_depend_on_the_range(bounds):
    devices = [("en/0", 0.003), ("en/0", 0.005)] * 10
    [evaluation] = run_rounds(JobConfig(20, metrics={"loss": bounds}), [devices])
    assert evaluation["loss"].mean == pytest.approx(0.004, rel=1e-9)


@pytest.mark.parametrize("seed", range(60))
def test_cell_factors_equal_those_of_the_reference_model(seed):
    generator = np.random.default_rng(seed)
    invited, completed = Counter(), Counter({("l0/0/a", 0x1111): 1})
    for _ in range(generator.choice([1, 5, 30, 200])):
        locale, link_class, tier = generator.integers([1 + seed % 8, 2, 2])
        measured_class = int("".join(map(str, generator.integers(1, 4, 5))), 16)
        device_class = int(generator.choice([0, 15, measured_class, measured_class]))
        cell = f"l{locale}/{link_class}/{'ab'[tier]}", device_class
        count = int(generator.integers(1, 40))
        invited[cell] += count
        completed += {cell: int(generator.binomial(count, generator.random() ** 2))}
    entries = [SimpleNamespace(stratum=s, device_class=c) for s, c in completed.elements()]
    factors = compute_cell_factors(JobConfig(), SimpleNamespace(cell_counts=invited), entries)
    assert {cell: factors[cell] for cell in completed} == compute_metric_factors(invited, completed)
