"""Which models a job accepts, and what it serves as version 0."""

import ml_dtypes
import numpy as np
import pytest

from rookfl.client import OperatorClient, RefusalError, RetryableError
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state.records import LEADER_KEY
from rookfl.tensors import decode_tensors, encode_tensors
from testkit.jobs import INITIAL_MODEL, Job, create_config, encode_values
from testkit.operations import connect_store
from tests.integration.storage.state_reader import create_registration


@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16, np.float64])
async def test_float_model_is_trained_in_float32(create_job, dtype):
    job = await create_job(cohort_size=1, quorum=1, model=encode_values({"w": [1]}, dtype))
    for _ in range(2):
        await job.open_round()
        # Neither 16-bit type can represent 1 + 2**-12.
        await job.report_updates(({"w": [2**-12]}, 1))
    assert await job.wait_for_values(2) == {"w": [1 + 2 * 2**-12]}
    assert decode_tensors(await job.operator.get_model(job.job_id, 0))["w"].dtype == np.float32


async def test_scalar_empty_and_non_ascii_tensors_keep_their_shapes(create_job):
    empty = np.zeros((0, 3))
    job = await create_job(1, 1, {"scalar": 3, "empty": empty, "größe/行列": [[1, 2], [3, 4]]})
    await job.open_round()
    await job.report_updates(({"scalar": 2, "empty": empty, "größe/行列": [[0, 10], [20, 0]]}, 1))
    assert await job.wait_for_values(1) == {
        "scalar": 5,
        "empty": [],
        "größe/行列": [[1, 12], [23, 4]],
    }
    assert decode_tensors(await job.operator.get_model(job.job_id, 1))["empty"].shape == (0, 3)


async def test_8_mb_model_is_published_intact(create_job):
    model, first_delta, second_delta = np.random.default_rng(0).integers(-8, 8, (3, 2**21)) / 256
    job = await create_job(cohort_size=2, quorum=2, model={"w": model})
    device, _ = await job.open_round()
    assert await device.client.download_model(device.assignment.model) == encode_values(
        {"w": model}
    )
    body = encode_values({"w": first_delta})
    reply = await device.send_upload(body[:-1])
    reply.assert_refusal(400, "truncated_body", f"expected {len(body)}")
    reply = await device.send_upload(body + b"\0")
    reply.assert_refusal(413, "oversized_body", f"expected {len(body)}")
    await job.report_updates(({"w": first_delta}, 1), ({"w": second_delta}, 3))
    values = await job.wait_for_values(1)
    np.testing.assert_array_equal(values["w"], model + (first_delta + 3 * second_delta) / 4)


INVALID_MODELS = {
    "complex": (
        encode_tensors({"w": np.ones(1, np.float32), "spectrum": np.ones(1, np.complex64)}),
        "'spectrum' has dtype C64",
    ),
    "nan": (encode_values({"w": [np.nan]}), "'w' has a value that is not finite"),
    "float32_overflow": (encode_values({"w": [1e300]}, np.float64), "not finite in float32"),
    "no_parameters": (encode_values({"w": []}), "0 bytes"),
    "not_safetensors": (b"PK\x03\x04 a zip archive", "not a safetensors file"),
}


@pytest.mark.parametrize("case", INVALID_MODELS)
async def test_invalid_model_is_refused_and_creates_no_job(cluster, transport, case):
    content, message_part = INVALID_MODELS[case]
    job = Job(cluster, transport)
    with pytest.raises(RefusalError, match=f"invalid_model.*{message_part}"):
        await job.create(create_config(1, 1), content)
    with pytest.raises(RefusalError, match="unknown_job"):
        await job.operator.get_job(job.job_id)


async def test_creation_is_idempotent_and_never_replaces_a_job(create_job):
    job = await create_job(cohort_size=1, quorum=1)
    await job.open_round()
    await job.report_updates(({"a": [1, 1], "b": [1]}, 1))
    await job.wait_for_values(1)

    content = encode_values(INITIAL_MODEL)
    status = await job.operator.create_job(job.job_id, create_config(1, 1), content)
    assert status.latest.version == 1
    with pytest.raises(RefusalError, match="job_exists"):
        await job.create(create_config(2, 1))
    with pytest.raises(RefusalError, match="job_exists"):
        await job.create(create_config(1, 1), {"a": [0, 0], "b": [0]})
    assert await job.wait_for_values(1) == {"a": [2, 3], "b": [11]}

    await job.operator.update_config(job.job_id, {"deadline_seconds": 20})
    await job.operator.create_job(job.job_id, create_config(1, 1, deadline_seconds=20), content)
    with pytest.raises(RefusalError, match="other settings"):
        await job.operator.create_job(job.job_id, create_config(1, 1), content)


async def test_no_job_is_added_until_every_node_is_upgraded(create_cluster, transport, tmp_path):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2, domain_count=2)
    job, config = Job(cluster, transport), create_config(2, 2)
    await job.create(config)
    await back_up_job(job.operator, job.job_id, tmp_path)
    async with connect_store(cluster) as store:
        puts = create_registration("old", format_version=5)
        await store.transact(Transaction(LEADER_KEY, puts=puts))
    await job.create(config)
    await job.operator.stop_job(job.job_id)
    await job.operator.delete_job(job.job_id)
    operator = OperatorClient(
        cluster.operator_urls, cluster.operator_token, transport, retry_timeout_seconds=1
    )
    with pytest.raises(RetryableError, match="waiting for the upgrade of node;"):
        await operator.create_job("other", config, encode_values(INITIAL_MODEL))
    with pytest.raises(RetryableError, match="waiting for the upgrade of node;"):
        await restore_job(operator, job.job_id, tmp_path)
    await operator.remove_node("node")
    await operator.create_job("other", config, encode_values(INITIAL_MODEL))
