import json
from pathlib import Path
from random import Random

import msgspec
import pytest

from rookfl.core.devices.readiness import ReadyReport
from rookfl.core.devices.work_plan import (
    MIN_EXAMPLE_COUNT,
    PLANNED_FRACTION,
    estimate_transfer_seconds,
    plan_full_work,
    plan_work,
)
from rookfl.simulator.model import count_trained_examples, parse_sgd_settings

VECTORS = json.loads((Path(__file__).parents[4] / "clients/work_plan_vectors.json").read_text())


@pytest.mark.parametrize("vector", VECTORS, ids=lambda vector: vector["name"])
def test_published_vector(vector):
    report = msgspec.convert(vector["report"], ReadyReport)
    sizes = vector["download_size"], vector["upload_size"]
    limits = vector.get("row_fractions", (1, 1))
    plan = plan_work(vector["budget_seconds"], report, *sizes, vector["training"], limits)
    assert msgspec.to_builtins(plan) == vector["expected"]


def test_row_fraction_follows_from_the_link_and_the_budget_alone():
    random, fractions = Random(0), set()
    for _ in range(300):
        speeds, seconds = [10 ** random.uniform(5, 7) for _ in range(2)], random.uniform(0, 12)
        reports = [ReadyReport(*speeds, *data) for data in [(), (1, 1), (5, 900), (1000, 30)]]
        plans = [plan_work(seconds, item, 10**5, 10**6, {}, (0.1, 0.7)) for item in reports]
        [fraction] = {plan.row_fraction for plan in plans}
        fractions.add(fraction)
        assert fraction == 0.1 or fraction * 10**6 / speeds[1] < seconds / 2
    assert (min(fractions), max(fractions), len(fractions) > 20) == (0.1, 0.7, True)


def test_trainer_that_obeys_the_plan_fits_the_budget_or_sends_a_minimal_update():
    random, reduced_count = Random(0), 0
    for _ in range(2000):
        held_count, speed = random.randint(1, 300), random.uniform(0.5, 50)
        report = ReadyReport(10 ** random.uniform(5, 7), None, speed, held_count)
        training = {
            "max_step_count": random.randint(1, 12),
            "batch_size": random.randint(1, 64),
            "epoch_count": random.randint(1, 3),
        }
        budget_seconds = random.uniform(0, 30)
        plan = plan_work(budget_seconds, report, 10**6, 10**5, training)
        full = plan_full_work(held_count, training)
        settings = parse_sgd_settings(training | plan.training_overrides)
        trained_count = count_trained_examples(held_count, settings)

        assert 1 <= trained_count <= plan.example_count <= full.example_count
        assert plan.step_count <= full.step_count
        assert plan.batch_size <= training["batch_size"]
        seconds = estimate_transfer_seconds(report, 10**6, 10**5) + trained_count / speed
        assert seconds <= PLANNED_FRACTION * budget_seconds or trained_count <= MIN_EXAMPLE_COUNT
        reduced_count += plan.is_reduced
    assert 500 < reduced_count < 1500
