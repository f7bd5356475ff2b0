"""Models with the tensors that real frameworks save, trained through a running cluster."""

import json

import numpy as np
import pytest

from rookfl.client import RefusalError, TrainingResult
from rookfl.core.config import AdamConfig, AdaptiveConfig
from rookfl.protocol.encodings import encode_quantized
from rookfl.tensors import decode_tensors, encode_tensors
from testkit.jobs import encode_values
from tests.integration.coordinator.leader.job_setup import run_rounds


async def test_counter_takes_the_rounded_mean_and_keeps_its_dtype(create_job):
    model = {"num_batches_tracked": np.array(2**24 + 1), "w": np.zeros(1, np.float32)}
    job = await create_job(2, 2, encode_tensors(model), optimizer=AdamConfig())
    await job.open_round()
    await job.report_updates(*(({"num_batches_tracked": count, "w": [1]}, 1) for count in (3, 4)))
    await job.wait_for_values(1)
    counter = decode_tensors(await job.operator.get_model(job.job_id, 1))["num_batches_tracked"]
    assert (counter.dtype, counter.shape, counter.item()) == (np.int64, (), 2**24 + 5)


async def test_large_integer_and_boolean_buffers_survive_the_default_encodings(create_job):
    generator = np.random.default_rng(0)
    model = {
        "mask": np.tri(400, dtype=bool),
        "position_ids": np.arange(2**40, 2**40 + 2048),
        "codes": generator.integers(0, 256, 100_000, np.uint8),
        "weight": generator.standard_normal((64, 64), np.float32),
    }

    def train(tensors, settings):
        assert {name: tensor.dtype for name, tensor in tensors.items()} == {
            name: tensor.dtype for name, tensor in model.items()
        }
        tensors["weight"] += 0.01
        tensors["position_ids"][5] -= 1
        return TrainingResult(tensors, 1)

    encodings = {"upload_encoding": "int4", "download_encoding": "int8"}
    job = await create_job(2, 2, encode_tensors(model), optimizer=AdaptiveConfig(), **encodings)
    trained = await run_rounds(job, train, 2)
    model["position_ids"][5] -= 2
    for name in ("mask", "position_ids", "codes"):
        np.testing.assert_array_equal(trained[name], model[name], strict=True)
    # The optimizer amplifies rounding noise, which can reverse the step of a single value.
    assert (trained["weight"] - model["weight"]).mean() > 0


async def test_tied_tensors_stay_equal_with_stochastic_rounding(create_job):
    generator = np.random.default_rng(0)
    embedding = generator.standard_normal((64, 32), np.float32)

    async def train(tensors, settings):
        tied = tensors["embedding"] + generator.normal(0, 0.01, embedding.shape)
        return TrainingResult({"embedding": tied, "output": tied}, 1)

    model = encode_tensors({"embedding": embedding, "output": embedding})
    encodings = {"upload_encoding": "int4", "download_encoding": "int8"}
    job = await create_job(2, 2, model, optimizer=AdaptiveConfig(), **encodings)
    trained = await run_rounds(job, train, 3)
    np.testing.assert_array_equal(trained["embedding"], trained["output"])
    assert (trained["embedding"] != embedding).any()


def encode_in_order(values):
    header, data = {}, b""
    for name, value in values.items():
        header[name] = {"dtype": "F32", "shape": [1], "data_offsets": [len(data), len(data) + 4]}
        data += np.float32(value).tobytes()
    text = json.dumps(header).encode()
    return len(text).to_bytes(8, "little") + text + data


async def test_model_and_update_may_have_any_key_order(create_job):
    job = await create_job(1, 1, encode_in_order({"z": 1, "a": 2, "m": 3}))
    (device,) = await job.open_round()
    assert (await device.send_upload(encode_in_order({"m": 30, "z": 10, "a": 20}))).status == 200
    assert await job.wait_for_values(1) == {"a": [22], "m": [33], "z": [11]}


async def test_running_mean_is_averaged_and_may_not_be_omitted(create_job):
    job = await create_job(3, 2, {"running_mean": [0], "w": [0]}, optimizer=AdamConfig())
    devices = await job.open_round()
    with pytest.raises(RefusalError, match=r"wrong_tensor_names.*running_mean"):
        await devices[2].client.upload_update(devices[2].assignment, encode_values({"w": [1]}), 1)
    await job.report_updates(
        ({"running_mean": [2], "w": [0]}, 1), ({"running_mean": [6], "w": [0]}, 3)
    )
    assert await job.wait_for_values(1) == {"running_mean": [5], "w": [0]}


@pytest.mark.parametrize("encoding", ["float32", "int8"])
async def test_large_statistics_and_counters_do_not_affect_clipping(create_job, encoding):
    def create_tensors(variance, count, weight):
        return {
            "running_var": np.full(2048, variance, np.float32),
            "counts": np.full(2048, count),
            "w": np.array([weight], np.float32),
        }

    job = await create_job(2, 2, encode_tensors(create_tensors(900, 0, 0)), clip_norm=4)
    honest, faulty = await job.open_round()
    for device, weight in [(honest, 2**-10), (faulty, 4000)]:
        delta = {k: v.astype(np.float32) for k, v in create_tensors(-400, 6, weight).items()}
        assert (await device.send_upload(encode_quantized(delta, encoding))).status == 200
    values = await job.wait_for_values(1)
    # The first update is not clipped, and the second is clipped to a thousandth.
    assert values["running_var"] == pytest.approx([900 - (400 + 0.4) / 2] * 2048)
    assert values["counts"] == [3] * 2048
    assert values["w"] == pytest.approx([(2**-10 + 4) / 2])


async def test_variance_never_becomes_negative(create_job):
    job = await create_job(1, 1, {"norm.running_var": [0.5, 0.5], "norm.running_mean": [0.5]})
    await job.open_round()
    await job.report_updates(({"norm.running_var": [-1, -0.25], "norm.running_mean": [-1]}, 1))
    expected = {"norm.running_var": [0.5, 0.25], "norm.running_mean": [-0.5]}
    assert await job.wait_for_values(1) == expected
