"""Deltas and metrics from training results of any dtype, and the Flower adapter's checks."""

from types import SimpleNamespace

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra import numpy as arrays
from msgspec import structs

from rookfl.client import TrainingResult, decode_quantized
from rookfl.client.flower import adapt_client
from rookfl.client.training import check_metric_ranges, create_update, subtract_tensor
from tests.unit.client.inputs import ASSIGNMENT

BASE = {"w": np.array([1, 2], np.float32)}
INTEGER_SCALARS = arrays.arrays(
    st.sampled_from([np.bool_, np.int8, np.uint8, np.int32, np.int64, np.uint64]), ()
)


def compute_delta(tensors, base, **options):
    update = create_update(TrainingResult(tensors, 1, **options), base, ASSIGNMENT)
    delta = decode_quantized(update.content)
    assert {tensor.dtype for tensor in delta.values()} == {np.dtype(np.float32)}
    return {name: tensor.tolist() for name, tensor in delta.items()}


@pytest.mark.parametrize("is_delta", [False, True])
@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16, ">f4", np.float64, np.uint8])
def test_result_of_any_dtype_gives_a_float32_delta(dtype, is_delta):
    delta = compute_delta({"w": np.array([0, 5], dtype)}, BASE, is_delta=is_delta)
    assert delta == {"w": [0, 5] if is_delta else [0 - 1, 5 - 2]}


@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16])
def test_rounding_the_base_to_16_bits_is_not_part_of_the_delta(dtype):
    base = {"w": np.array([1 + 2**-12, 1 + 2**-12], np.float32)}
    trained = base["w"].astype(dtype) + np.array([0, 0.5], dtype)
    assert compute_delta({"w": trained}, base) == {"w": [0, 0.5]}


def test_float64_step_below_float32_resolution_is_kept():
    assert compute_delta({"w": BASE["w"] + np.float64(2**-30)}, BASE) == {"w": [2**-30] * 2}


@given(INTEGER_SCALARS, INTEGER_SCALARS)
def test_integer_delta_is_the_exact_difference_rounded_once(trained, base):
    expected = int(trained) - int(base)
    assert abs(int(subtract_tensor(trained, base)) - expected) <= abs(expected) >> 24


def test_scalar_empty_and_integer_tensors_in_any_order():
    base = {
        "count": np.array(2**60 + 1),
        "empty": np.zeros((0, 3), np.float32),
        "mask": np.array([True, False, True]),
        "scalar": np.array(1, np.float32),
    }
    trained = {"scalar": 1.5, "mask": [False, True, True], "empty": base["empty"], "count": 2**60}
    expected = {"count": -1, "empty": [], "mask": [-1, 1, 0], "scalar": 0.5}
    assert compute_delta(trained, base) == expected


@pytest.mark.parametrize("values", [[1j, 2], ["1", "2"], [None, 1]])
def test_tensor_without_real_values_is_named(values):
    with pytest.raises(TypeError, match=r"tensor 'w'.*has dtype"):
        compute_delta({"w": values}, BASE)


def test_only_metrics_that_the_job_collects_are_reported(caplog):
    assignment = structs.replace(ASSIGNMENT, metrics=("accuracy", "loss", "recall"))
    metrics = {"accuracy": np.float32(0.5), "loss": np.nan, "private": 7, "label": "text"}
    update = create_update(TrainingResult(BASE, 1, metrics=metrics), BASE, assignment)
    assert check_metric_ranges(update.metrics, assignment) == {"accuracy": 0.5}
    assert "metric 'loss' is nan" in caplog.text
    assignment = structs.replace(assignment, metric_ranges={"loss": (0, 1), "accuracy": (1, 100)})
    assert check_metric_ranges(update.metrics, assignment).keys() == {"accuracy", "loss"}
    assert "metric 'accuracy' is 0.5; expected a finite value from 1 to 100" in caplog.text
    with pytest.raises(TypeError, match="metric 'loss' is a str"):
        create_update(TrainingResult(BASE, 1, metrics={"loss": "1"}), BASE, assignment)


def create_flower_client(evaluated_count):
    return SimpleNamespace(
        evaluate=lambda parameters, config: (float(parameters[0]), evaluated_count, {"recall": 1}),
        fit=lambda parameters, config: ([parameters[0] + config["step"], parameters[1]], 7, {}),
    )


@pytest.mark.parametrize(("count", "metrics"), [(5, {"loss": 2, "recall": 1}), (0, {})])
def test_flower_client_gets_its_own_parameter_order(count, metrics):
    train = adapt_client(create_flower_client(count), ["z", "a"])
    result = train({"a": np.array(1), "z": np.array(2)}, {"step": 10})
    assert result == TrainingResult({"a": 1, "z": 12}, 7, metrics=metrics)


@pytest.mark.parametrize("names", [["a"], ["a", "b"], ["a", "z", "a"]])
def test_flower_names_must_match_the_model(names):
    with pytest.raises(ValueError, match="names is"):
        adapt_client(create_flower_client(1), names)({"a": 1, "z": 2}, {"step": 1})
