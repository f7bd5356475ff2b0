"""The reference model follows rules that the fault test's random deltas rarely reach."""

import secrets

import numpy as np
import pytest
from msgspec import structs

from rookfl.core.config import AdaptiveConfig
from rookfl.protocol.encodings import decode_quantized
from rookfl.tensors import encode_tensors
from testkit.jobs import Job, create_config
from testkit.reference.aggregation import ReferenceModel
from testkit.reference.samples import describe_upload


@pytest.mark.parametrize("encoding", ["int4", "int2"])
async def test_weight_decay_is_fitted_to_a_coarse_download(cluster, transport, encoding):
    generator, job, sent_updates = np.random.default_rng(0), Job(cluster, transport), {}
    model = encode_tensors({"table": generator.standard_normal((200, 32), np.float32)})
    config = create_config(4, 4, download_encoding=encoding, optimizer=AdaptiveConfig())
    await job.create(config, model)
    for device in await job.open_round():
        copy = decode_quantized(await device.client.download_model(device.assignment.download))
        delta = np.float32(-1e-3) * copy["table"]
        delta[:20] += generator.normal(0.01, 0.01, (20, 32))
        # An unused row is unamplified with either copy, but a rare row's gradient needs the fit.
        delta[20:40] += generator.normal(0, 3e-4, (20, 32))
        body, update_id = encode_tensors({"table": delta}), secrets.token_hex(16)
        sent_updates[update_id] = describe_upload(1, body)
        await device.client.upload_update(device.assignment, body, 1, update_id)
    await job.wait_for_values(1)
    manifest = await job.operator.get_manifest(job.job_id, 1)
    arguments = manifest, await job.operator.get_model(job.job_id, 1), sent_updates

    comparison = ReferenceModel(config, model).compare_version(*arguments)

    assert comparison.is_verified, comparison
    exact_config = structs.replace(config, download_encoding="float32")
    assert ReferenceModel(exact_config, model).compare_version(*arguments).error_ratio > 1
