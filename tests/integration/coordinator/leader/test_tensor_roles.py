"""Frozen and averaged tensors, and changes of roles, on a running cluster."""

import asyncio

import numpy as np
import pytest

from rookfl.client import RefusalError, TrainingResult
from rookfl.client.training import compute_update
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.encodings import decode_quantized
from rookfl.tensors import decode_tensors, encode_tensors, get_metadata
from rookfl.tensors.role_inference import encode_roles

MODEL = {
    "base": np.random.default_rng(0).standard_normal(2048, np.float32),
    "head": np.zeros(2048, np.float32),
    "mask": np.where(np.tri(64), np.arange(64) / 7, -np.inf).astype(np.float32),
}
METADATA = {"format": "pt", **encode_roles({"base": "frozen"})}
CONTENT = encode_tensors(MODEL, METADATA)
STEP = 2**-4


async def run_round(job, version):
    """Add `STEP` to all values. Return the download, the SDK's upload and the published file."""
    current_device, earlier_device = await job.open_round()
    assignment, received = current_device.assignment, {}

    def train(model, settings):
        received.update(model)
        return TrainingResult({name: tensor + STEP for name, tensor in model.items()}, 1)

    download = await current_device.client.download_model(assignment.download)
    update = await compute_update(train, download, assignment)
    # An SDK that knows no roles uploads every tensor, and infinity minus infinity is NaN.
    base = decode_quantized(download)
    full_delta = {
        name: np.where(np.isinf(base[name]), np.nan, STEP * (name in MODEL)) for name in base
    }
    await asyncio.gather(
        current_device.client.upload_update(assignment, update.content, 1),
        earlier_device.upload_values(full_delta),
    )
    await job.wait_for_values(version)
    published = await job.operator.get_model(job.job_id, version)
    assert get_metadata(published) == METADATA
    return received, decode_tensors(update.content), decode_tensors(published)


def list_unchanged_names(model):
    return [name for name in MODEL if model[name].tobytes() == MODEL[name].tobytes()]


@pytest.mark.parametrize(
    "settings",
    [{}, {"control_variates": True}, {"privacy": PrivacyConfig(5, 1e-8, 10, 1), "clip_norm": 9}],
    ids=["plain", "control_variates", "private"],
)
async def test_frozen_tensors_stay_exact_through_role_changes_and_rollback(create_job, settings):
    job = await create_job(2, 2, CONTENT, download_encoding="int8", **settings)
    received, uploaded, published = await run_round(job, 1)
    assert job.devices[0].assignment.quantized_model is not None
    assert list_unchanged_names(received) == list(MODEL)
    assert uploaded.keys() & MODEL.keys() == {"head"}
    assert list_unchanged_names(published) == ["base", "mask"]
    manifest = await job.operator.get_manifest(job.job_id, 1)
    assert [entry.norm for entry in manifest.updates] == pytest.approx([STEP * 2048**0.5] * 2)

    changes = {"trained_tensors": ["*"], "frozen_tensors": ["head"]}
    await job.operator.update_config(job.job_id, changes)
    await job.operator.roll_back_job(job.job_id, 0)
    _, uploaded, published = await run_round(job, 3)
    assert uploaded.keys() == {"base"}
    assert list_unchanged_names(published) == ["head", "mask"]


async def test_role_change_is_checked_against_the_model(create_job):
    job = await create_job(1, 1, CONTENT)
    for key, name in [("frozen_tensors", "haed"), ("trained_tensors", "mask")]:
        with pytest.raises(RefusalError, match=f"invalid_config.*'{name}'"):
            await job.operator.update_config(job.job_id, {key: [name]})


async def test_unfreezing_an_equal_tensor_of_a_private_job_needs_a_declaration(create_job):
    content = encode_tensors(dict.fromkeys(["first", "second"], np.arange(4, dtype=np.float32)))
    settings = {"privacy": PrivacyConfig(5, 1e-8, 10, 1), "clip_norm": 9}
    job = await create_job(1, 1, content, frozen_tensors=("second",), **settings)
    ties = {"tied_tensors": [["first", "second"]]}
    with pytest.raises(RefusalError, match=r"invalid_config.*distinct_tensors"):
        await job.operator.update_config(job.job_id, {"frozen_tensors": []})
    await job.operator.update_config(job.job_id, {"frozen_tensors": []} | ties)
    with pytest.raises(RefusalError, match=r"invalid_config.*distinct_tensors"):
        await job.operator.update_config(job.job_id, {"tied_tensors": []})


async def test_statistics_whose_names_exceed_an_etcd_request_are_averaged(create_job):
    names = [f"{'block.' * 80}{index}.running_var" for index in range(4000)]
    assert sum(map(len, names)) > 1.5 * 2**20
    job = await create_job(1, 1, dict.fromkeys(names, 1))
    await job.open_round()
    await job.report_updates((dict.fromkeys(names, 0.5), 1))
    assert await job.wait_for_values(1) == dict.fromkeys(names, 1.5)


async def test_update_of_averaged_tensors_must_match_a_tensor(create_job):
    job = await create_job(1, 1)
    with pytest.raises(RefusalError, match="no tensor matches 'A' of averaged_tensors"):
        await job.operator.update_config(job.job_id, {"averaged_tensors": ["A"]})
    status = await job.operator.update_config(job.job_id, {"averaged_tensors": ["A", "a"]})
    assert status.config.averaged_tensors == ("A", "a")
