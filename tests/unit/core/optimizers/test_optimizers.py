from fractions import Fraction

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.config import AdamConfig, JobConfig, PluginConfig, YogiConfig
from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.dispatch import compute_effective_update_count, is_state_compatible
from testkit.optimizer_steps import compute_step
from testkit.reference.optimizers import compute_reference_step


@given(st.sampled_from([AdamConfig(), YogiConfig()]), st.integers(0, 2**32))
def test_adaptive_steps_match_the_independent_reference(config, seed):
    generator, model = np.random.default_rng(seed), {"w": np.zeros(5, np.float32)}
    state, moments = {}, {}
    for step_number in range(1, 6):
        mean = generator.normal(size=5)
        step, state = compute_step(config, state, model, mean, step_number)
        expected, moments = compute_reference_step(config, {}, None, moments, mean, step_number)
        np.testing.assert_allclose(step, expected, atol=1e-7)


def test_second_moment_of_yogi_does_not_decay_without_a_delta():
    model, state = {"w": np.zeros(2, np.float32)}, {"second": np.array([4, 4], np.float32)}
    _, state = compute_step(YogiConfig(beta2=0.5), state, model, np.array([0.0, 1.0]), 2)
    assert state["second"].tolist() == [4, 4 - 0.5 * 1]


def test_unequal_weights_and_noise_lower_the_effective_update_count():
    assert compute_effective_update_count([7, 7, 7, 7]) == 4
    assert compute_effective_update_count([1, 3]) == (1 + 3) ** 2 / (1 + 9)
    assert compute_effective_update_count([7, 7, 7, 7], noise_power=0.25) == 2


def test_state_is_kept_only_for_the_same_optimizer():
    assert is_state_compatible(AdamConfig(0.1), AdamConfig(0.2))
    assert is_state_compatible(PluginConfig("a", {"rate": 1}), PluginConfig("a"))
    assert not is_state_compatible(YogiConfig(), AdamConfig())
    assert not is_state_compatible(PluginConfig("a"), PluginConfig("b"))


def test_plugin_option_must_be_finite():
    with pytest.raises(ValueError, match=r"options\.rate is nan"):
        PluginConfig("a", {"rate": float("nan")})


def test_small_quorum_gets_a_finer_upload_encoding_unless_one_is_set():
    assert JobConfig().assigned_upload_encoding == "int4"
    assert JobConfig(quorum=30).assigned_upload_encoding == "int8"
    assert JobConfig(quorum=30, upload_encoding="int4").assigned_upload_encoding == "int4"


@given(
    st.sampled_from([0, 0.5, 0.6, 0.75, 0.999, 1 - 2**-53]) | st.floats(1e-3, 1, exclude_max=True),
    st.integers(1, 150) | st.integers(1, 10_000),
)
def test_bias_correction_equals_the_rational_one_of_stored_versions(beta, step_number):
    inputs = StepInput({}, np.zeros(0), {}, step_number, 1.0)
    assert inputs.get_bias_correction(beta) == float(1 - Fraction(beta) ** step_number)
