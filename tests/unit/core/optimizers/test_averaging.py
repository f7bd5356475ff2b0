"""A published average, and the point ahead of it that devices train."""

import hashlib

import numpy as np
import pytest

from rookfl.core.aggregation.planning import plan_round
from rookfl.core.config import AverageConfig, JobConfig
from rookfl.core.devices.readiness import Member
from rookfl.core.devices.selection import format_stratum
from rookfl.core.legacy import format_6
from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.averaging import Averaging
from rookfl.core.optimizers.dispatch import create_optimizer
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.manifest import LearningState
from rookfl.tensors import encode_tensors
from testkit.reference.optimizers import compute_lookahead, compute_reference_step

CONFIG = JobConfig()
CHANCE_METRICS = {"accuracy": 0.01, "loss": 4.6}


def test_lookahead_of_the_average_is_the_point_that_is_published_otherwise():
    generator, config = np.random.default_rng(0), JobConfig().optimizer
    model = {"w": np.float32(generator.normal(0, 0.3, (40, 12)))}
    signal, optimizer = (
        generator.normal(size=480),
        create_optimizer(config, has_differences=True),
    )
    state, moments, mixed_state, average, point = {}, {}, {}, 0, 0
    for number in range(1, 13):
        delta = 1e-3 * (signal + generator.normal(size=480))
        arguments = number, 3000.0, 0.5, CHANCE_METRICS
        inputs = StepInput(model, delta, state, *arguments, publishes_average=True)
        step, state = optimizer.compute_step(inputs)
        mixed_step, mixed_state = optimizer.compute_step(
            StepInput(model, delta, mixed_state, *arguments)
        )
        expected, moments = compute_reference_step(
            *(config, {"w": (40, 12)}, np.float64(model["w"]).ravel(), moments, delta, *arguments),
            has_differences=True,
            publishes_average=True,
        )
        np.testing.assert_allclose(step, expected, atol=2**-21 * np.abs(expected).max())
        average, point = average + step, point + mixed_step
        lookahead = Averaging().compute_lookahead(number)
        # A row that only shrinks counts as a penalty, which is averaged only here.
        np.testing.assert_allclose(average + lookahead * step, point, atol=5e-3)
    assert lookahead == pytest.approx(compute_lookahead(12))
    assert lookahead > 0.5


@pytest.mark.parametrize(
    ("config", "spacing", "prefetching_count", "is_expected"),
    [
        (CONFIG, 3.0, 8, True),
        (CONFIG, 3.0, 7, False),
        (CONFIG, 0.0, 10, False),
        (JobConfig(optimizer=AverageConfig()), 3.0, 10, False),
    ],
)
def test_average_is_published_only_if_most_devices_train_ahead_of_it(
    config, spacing, prefetching_count, is_expected
):
    members = [
        Member(format_stratum("en", 1), can_prefetch=index < prefetching_count)
        for index in range(10)
    ]
    plan, _ = plan_round(config, LearningState(1.0), members, RoundBudget(copy_spacing=spacing))
    assert bool(plan.publishes_average) == is_expected


def test_rows_that_devices_normalize_converge_although_copies_look_ahead():
    rows = np.random.default_rng(0).normal(size=(128, 16))
    rows *= 1.2 / np.linalg.norm(rows, axis=1, keepdims=True)
    optimizer, state, moments = create_optimizer(CONFIG.optimizer), {}, {}
    step = np.zeros(rows.size)
    for number in range(20, 80):
        copy = rows + Averaging().compute_lookahead(number - 1) * step.reshape(rows.shape)
        delta = (copy / np.linalg.norm(copy, axis=1, keepdims=True) - copy).ravel()
        model, arguments = {"w": np.float32(rows)}, (number, 100.0, np.linalg.norm(delta), {})
        inputs = StepInput(model, delta, state, *arguments, publishes_average=True)
        step, state = optimizer.compute_step(inputs)
        if number < 23:
            inputs = CONFIG.optimizer, {"w": rows.shape}, np.float64(model["w"]).ravel(), moments
            expected, moments = compute_reference_step(
                *inputs, delta, *arguments, publishes_average=True
            )
            np.testing.assert_allclose(step, expected, atol=1e-6)
        rows += step.reshape(rows.shape)
        assert number < 60 or np.abs(np.linalg.norm(rows, axis=1) - 1).mean() < 0.1


def test_format_6_adds_a_penalty_outside_the_average():
    """The digest is that of commit deead80c."""
    model = {"w": np.float32(np.arange(2048) ** 3 % 1009 / 1009 - 0.5).reshape(128, 16)}
    optimizer, state = format_6.AdaptiveOptimizer(CONFIG.optimizer), {}
    for number in 1, 2, 30:
        delta = model["w"].ravel().astype(float) / -8
        inputs = StepInput(model, delta, state, number, 100.0, 2.0, publishes_average=True)
        step, state = optimizer.compute_step(inputs)
    digest = hashlib.sha256(step.tobytes() + encode_tensors(state)).hexdigest()
    assert digest[:16] == "fec6577016c9db43"
