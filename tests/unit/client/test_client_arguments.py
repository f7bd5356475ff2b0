"""The SDK passes on the values and dtypes that it is given, or refuses them."""

import math
import runpy
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from rookfl.client import OperatorClient, RefusalError, TrainingProfile
from rookfl.client.flower import adapt_client
from rookfl.client.training import AssignedTraining
from testkit.scripted_transport import ScriptedTransport


@pytest.mark.parametrize("value", [math.inf, -math.inf, math.nan])
async def test_non_finite_setting_is_refused_before_any_request(value):
    operator = OperatorClient(["http://a"], "token", ScriptedTransport())
    with pytest.raises(RefusalError, match=rf"training\.limit is {value}"):
        await operator.update_config("job", {"training": {"limit": value}})
    with pytest.raises(RefusalError, match="percentage"):
        await operator.extend_rollout("job", 1, value)


def test_profile_with_numpy_numbers_can_be_stored():
    fields = {"example_count": np.int64(3), "examples_per_second": np.float32(2)}
    profile = TrainingProfile(**fields, follows_plan=np.True_)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(profile), type=TrainingProfile) == profile


@pytest.mark.parametrize(
    ("own_arrays", "expected_dtype"),
    [([np.zeros(1), np.zeros(1, int)], "float64"), ([], "float32")],
)
def test_flower_client_receives_its_own_dtypes(own_arrays, expected_dtype):
    dtypes = []

    def record_dtypes(parameters, config):
        dtypes.append([array.dtype.name for array in parameters])
        return parameters, 1, {}

    client = SimpleNamespace(
        get_parameters=lambda _: own_arrays, evaluate=record_dtypes, fit=record_dtypes
    )
    adapt_client(client, ["w", "n"])({"w": np.ones(1, np.float32), "n": np.ones(1, np.int64)}, {})
    assert dtypes == [[expected_dtype, "int64"]] * 2


def test_litert_example_scores_both_models_on_the_same_text():
    example = runpy.run_path(str(Path(__file__).parents[3] / "examples/litert/keyboard.py"))
    generator, signature = np.random.default_rng(0), example["get_trainer"]()._load
    model = {
        name: generator.normal(0, 0.3, details["shape"]).astype(np.float32)
        for name, details in signature.get_input_details().items()
    }
    settings = AssignedTraining(batch_size=8, max_step_count=1, learning_rate=0.1, proximal_mu=0)
    settings.is_evaluation, tokens = True, generator.integers(10, 1000, 200)
    losses = {example["train"](model, settings, tokens).metrics["loss"] for _ in range(5)}
    assert len(losses) == 1
