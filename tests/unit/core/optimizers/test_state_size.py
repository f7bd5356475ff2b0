"""The default optimizer's state fits a blob for every model that a job accepts."""

import json

import numpy as np
import pytest

from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.dispatch import create_optimizer
from rookfl.core.optimizers.plugins import MAX_STATE_SIZE
from rookfl.core.settings.optimizer import AdaptiveConfig
from rookfl.storage.blobs import MAX_BLOB_SIZE
from rookfl.tensors import MAX_MODEL_BYTES, InvalidModelError
from rookfl.tensors.model_import import MAX_TENSOR_COUNT, MAX_TOTAL_NAME_SIZE, check_limits

MAX_SAFETENSORS_HEADER_SIZE = 10**8


def compute_tensor_state(shape, metrics=None):
    """Return the part of the state that belongs to one tensor, whose name is empty."""
    model = {"": np.random.default_rng(0).standard_normal(shape, np.float32)}
    inputs = StepInput(model, model[""].ravel().astype(float), {}, 1, 3000.0, 1.0, metrics or {})
    _, state = create_optimizer(AdaptiveConfig()).compute_step(inputs)
    return {key: value for key, value in state.items() if key.endswith("/")}


def test_header_of_the_state_fits_for_the_longest_accepted_names():
    name_size = MAX_TOTAL_NAME_SIZE // MAX_TENSOR_COUNT - len('"",')
    check_limits({f"{index:0{name_size}}": (2, 2) for index in range(MAX_TENSOR_COUNT)})
    with pytest.raises(InvalidModelError, match="tensor names have"):
        check_limits({f"{index:0{name_size + 1}}": (2, 2) for index in range(MAX_TENSOR_COUNT)})

    header = {
        key + name_size * "x": {"dtype": "F32", "shape": value.shape, "data_offsets": [2**32] * 2}
        for key, value in compute_tensor_state((128, 8)).items()
    }
    size = MAX_TENSOR_COUNT * len(json.dumps(header, separators=",:"))
    assert size < MAX_SAFETENSORS_HEADER_SIZE


@pytest.mark.parametrize("column_count", [1, 2, 3, 6, 7, 8, 12, 32, 64])
@pytest.mark.parametrize(
    "metrics", [None, {"accuracy": 0.01, "loss": 4.6}], ids=["trained", "random"]
)
def test_state_of_the_largest_model_of_one_shape_fits_a_blob(column_count, metrics):
    for row_count in (column_count, 64, 128, 192, 24 * column_count):
        count = min(MAX_TENSOR_COUNT, MAX_MODEL_BYTES // (4 * row_count * column_count))
        state = compute_tensor_state((row_count, column_count), metrics)
        size = count * sum(value.nbytes for value in state.values())
        assert size + MAX_SAFETENSORS_HEADER_SIZE <= MAX_BLOB_SIZE


def test_largest_state_of_a_plugin_fits_a_blob():
    assert MAX_STATE_SIZE + MAX_SAFETENSORS_HEADER_SIZE <= MAX_BLOB_SIZE
