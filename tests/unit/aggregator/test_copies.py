"""Copies on grids that match the last step, and the choice of their spacing."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from rookfl.aggregator.downloads.difference_encoder import encode_difference, has_same_layout
from rookfl.copies import InitialModelStep, ModelStep
from rookfl.core.aggregation.planning import plan_round
from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import Member, ReadyReport
from rookfl.core.records.budgets import RoundArrivals, RoundBudget
from rookfl.core.records.manifest import LearningState
from rookfl.core.rounds.budget import choose_budget
from rookfl.core.rounds.downloads import (
    FAR_PREVIEW,
    NEAR_PREVIEW,
    VARIANT_COUNT,
    Grid,
    add_copy_spacing,
    estimate_difference_size,
    is_catch_up_useful,
)
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.differences import apply_difference
from rookfl.protocol.encodings import decode_quantized, encode_model_copy
from rookfl.tensors import compute_digest, encode_tensors

STEP = 0.1
MODEL_SIZE = 2**23


def create_versions(count, size=2**16, correlation=0.6):
    generator = np.random.default_rng(0)
    values, step = generator.normal(size=size), STEP * generator.normal(size=size)
    for _ in range(count):
        step = correlation * step + STEP * (1 - correlation**2) ** 0.5 * generator.normal(size=size)
        values = values + step
        yield {"w": values.astype(np.float32), "bias": values[:100].astype(np.float32)}


def create_step(model, parent, **settings):
    return ModelStep(JobConfig(**settings), encode_tensors(model), encode_tensors(parent))


def encode_variants(step, spacing):
    return [step.encode_copy(Grid(spacing, variant=index)) for index in range(VARIANT_COUNT)]


def test_mean_of_the_variants_has_a_third_of_their_error():
    parent, model = create_versions(2)
    copies = [decode_quantized(file) for file in encode_variants(create_step(model, parent), 3.0)]
    errors = np.array([copy["w"] - model["w"] for copy in copies])
    # A grid's error is its step over the root of 12. A scale is rounded up by 6% on average.
    assert errors.std(axis=1) == pytest.approx([1.06 * 3 * STEP / 12**0.5] * 3, rel=0.05)
    assert errors.mean(axis=0).std() == pytest.approx(errors.std() / 3, rel=0.02)
    assert np.abs(copies[0]["bias"] - model["bias"]).max() < STEP / 4


def test_first_step_of_a_zero_bias_does_not_widen_its_grid():
    bias = np.random.default_rng(0).uniform(-2, 6, 2000).astype(np.float32)
    for content in encode_variants(create_step({"bias": bias}, {"bias": 0 * bias}), 3.0):
        assert np.abs(decode_quantized(content)["bias"] - bias).max() < 0.03


@pytest.mark.parametrize("spacing", [1.0, 3.0])
@pytest.mark.parametrize(("preview", "lag"), [(NEAR_PREVIEW, 1), (FAR_PREVIEW, 2)])
def test_difference_from_a_preview_has_about_the_estimated_size(spacing, preview, lag):
    versions = list(create_versions(4))
    base = create_step(versions[3 - lag], versions[2 - lag]).encode_copy(preview)
    for content in encode_variants(create_step(versions[3], versions[2]), spacing):
        difference = encode_difference(content, base)
        assert apply_difference(difference, base, len(content)) == content
        expected = estimate_difference_size(4 * 2**16, spacing, preview)
        assert len(difference) == pytest.approx(expected, rel=0.15)


def test_every_machine_derives_these_bytes():
    indices = np.arange(2000)
    parent = {"w": (indices * 7919 % 1009 / 1009 - 0.5).astype(np.float32)}
    step = create_step({"w": parent["w"] + (indices % 13 / 256).astype(np.float32)}, parent)
    files = [*encode_variants(step, 2.0), step.encode_copy(NEAR_PREVIEW)]
    assert compute_digest(b"".join(files))[:16] == "e2579d704fdab990"


def test_tensors_that_are_not_trained_keep_their_precision():
    parent, model = ({**v, "frozen": v["w"], "mean": v["bias"]} for v in create_versions(2))
    settings = {"frozen_tensors": ("frozen",), "averaged_tensors": ("mean",)}
    content = create_step(model, parent, **settings).encode_copy(FAR_PREVIEW)
    assert has_same_layout(content, encode_model_copy(JobConfig(**settings), encode_tensors(model)))
    for name in ("frozen", "mean"):
        assert np.array_equal(decode_quantized(content)[name], model[name])


FINITE_VALUES = arrays(
    np.float32, 1100, elements=st.floats(width=32, allow_nan=False, allow_infinity=False)
)


@given(FINITE_VALUES, FINITE_VALUES, st.sampled_from([0.5, 3.0]), st.integers(0, 2))
def test_error_is_bounded_by_the_step_or_the_plain_grid(values, parent, spacing, variant):
    step = create_step({"w": values, "b": values[:9]}, {"w": parent, "b": parent[:9]})
    copy = decode_quantized(step.encode_copy(Grid(spacing, variant=variant)))
    values = values.astype(np.float64)
    # The grid is at most 1.5 times too coarse, and then rounded up by an eighth.
    grid = max(1.5 * spacing * np.abs(values - parent).max(), np.abs(values).max() / 127) * 9 / 8
    assert np.abs(copy["w"] - values).max() <= 0.51 * grid + 1e-38
    assert np.isfinite(copy["b"]).all()
    assert np.isfinite(decode_quantized(step.encode_copy(FAR_PREVIEW))["w"]).all()


def choose_spacing(speed=125e3, work_level=0.0, model_size=MODEL_SIZE, **settings):
    members = [Member("und/0", True, ReadyReport(speed))] * 50
    budget = RoundBudget(seconds=7.0, download_size=model_size // 32)
    config = JobConfig(**settings)
    return add_copy_spacing(config, budget, members, work_level, model_size).copy_spacing


def test_grid_is_coarse_only_while_slow_downloads_limit_the_round():
    assert choose_spacing() == 3.0
    assert 0 < choose_spacing(speed=3e6) <= 1.0
    assert choose_spacing(speed=1e9) == choose_spacing(model_size=2**10) == 0.0
    assert [choose_spacing(work_level=level) for level in (0.5, 1.0)] == [1.5, 0.0]
    assert choose_spacing(download_differences=False) is None
    assert choose_spacing(download_encoding="int4") is None


@pytest.mark.parametrize(
    "settings", [{"download_differences": False}, {"download_encoding": "int4"}]
)
def test_reused_budget_publishes_no_average_once_differences_are_off(settings):
    config, members = JobConfig(**settings), [Member("und/0", True)] * 50
    history = [RoundArrivals(1, 0.0, RoundBudget(seconds=7.0, copy_spacing=3.0))]
    budget = choose_budget(config, members, 0.0, history, 0, 0)
    assert budget.opens_early

    budget = add_copy_spacing(config, budget, members, 0.0, MODEL_SIZE)
    plan, _ = plan_round(config, LearningState(1.0), members, budget, "none")
    assert (budget.copy_spacing, bool(plan.publishes_average)) == (None, False)


def test_only_a_slow_device_with_enough_time_catches_up():
    assert is_catch_up_useful(MODEL_SIZE, 125e3, round_seconds=8, remaining_seconds=4)
    assert not is_catch_up_useful(MODEL_SIZE, 125e3, round_seconds=8, remaining_seconds=1)
    assert not is_catch_up_useful(MODEL_SIZE, 125e4, round_seconds=8, remaining_seconds=4)


def test_private_job_has_plain_copies():
    assert choose_spacing(privacy=PrivacyConfig(epsilon=5.0, delta=1e-6)) == 0.0


def test_copies_of_an_average_extrapolate_only_its_trained_tensors():
    parent, model = (item | {"running_var": np.abs(item["bias"])} for item in create_versions(2))
    step = ModelStep(JobConfig(), encode_tensors(model), encode_tensors(parent), lookahead=2.0)
    copies = [decode_quantized(file) for file in encode_variants(step, 3.0)]
    for name in ("w", "bias"):
        point = 3 * model[name] - 2 * parent[name]
        assert np.abs(np.mean([copy[name] for copy in copies], 0) - point).max() < 1.2 * STEP
    np.testing.assert_array_equal(copies[0]["running_var"], model["running_var"])


@pytest.mark.parametrize("lookahead", [0.0, 2.0])
def test_pruned_values_stay_zero_in_every_variant(lookahead):
    mask = np.random.default_rng(1).random(2**16) < 0.9
    parent, model = (encode_tensors({"w": mask * item["w"]}) for item in create_versions(2))
    for content in encode_variants(ModelStep(JobConfig(), model, parent, lookahead), 3.0):
        assert not decode_quantized(content)["w"][~mask].any()
        assert apply_difference(encode_difference(content), None, len(content)) == content


def test_job_of_format_6_keeps_its_copies():
    """The digest is that of commit deead80c, whose aggregators offer them in a rolling upgrade."""
    indices, config = np.arange(4096), JobConfig(format_version=6)
    values = np.float32(indices * 7919 % 1009 / 1009 - 0.5) * (indices % 5 > 0)
    parent, model = (
        encode_tensors({"w": x.reshape(64, 64), "bias": x[:2048]}) for x in (values, 1.25 * values)
    )
    steps = InitialModelStep(config, parent, parent), ModelStep(config, model, parent)
    files = [
        x for step in steps for x in (*encode_variants(step, 3.0), step.encode_copy(FAR_PREVIEW))
    ]
    assert compute_digest(b"".join(files))[:16] == "f6d2778762be84a0"
