"""A coordinator signs only with the cluster's key, and keeps a copy of it."""

import pytest

from rookfl.auth.signing_keys import FIRST_KEY_HEADER, create_signing_key, ensure_signing_key
from rookfl.client import AsyncDeviceClient, OperatorClient, RetryableError, issue_device_token
from testkit.jobs import Job, create_config
from testkit.waiting import wait_until


async def test_outdated_key_signs_nothing_and_the_pinned_key_survives(create_cluster, transport):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    job, config = Job(cluster, transport), cluster.read_node_config("coordinator-0")
    await job.create(create_config(1, 1))
    key_file, saved_file = (
        directory / "release.key" for directory in (config.secrets_directory, config.data_directory)
    )
    arguments = cluster.operator_urls, cluster.operator_token, transport
    brief_operator = OperatorClient(*arguments, retry_timeout_seconds=2)

    async def check_served_release():
        token, keys = (
            issue_device_token(cluster.device_key, "phone"),
            [ensure_signing_key(saved_file)],
        )
        device = AsyncDeviceClient(
            cluster.device_urls, job.job_id, token, transport, release_keys=keys
        )
        assert (await device.get_release()).model

    async def adopt_key(text):
        key_file.write_text(text)
        await wait_until(lambda: saved_file.exists() and saved_file.read_text() == text)
        await job.operator.release_version(
            job.job_id, 0, skip_gate=True, artifacts={"key": text[:80].encode()}
        )
        await check_served_release()

    first_key, second_key = key_file.read_text(), create_signing_key()
    await adopt_key(first_key)
    await adopt_key(second_key)
    for text, cause in (
        (first_key, "is from before a rotation"),
        (f"{FIRST_KEY_HEADER}\n{create_signing_key()}", "is from a directory that lacked it"),
        (None, "is absent"),
    ):
        key_file.write_text(text) if text else key_file.unlink()
        with pytest.raises(RetryableError, match=cause):
            await brief_operator.release_version(job.job_id, 0, skip_gate=True)
        assert saved_file.read_text() == second_key
        await check_served_release()
    await adopt_key(f"Used again on purpose.\n{first_key}")

    # The copy cannot be written, as on a failing disk.
    saved_file.unlink()
    saved_file.mkdir()
    key_file.write_text(create_signing_key())
    await job.operator.release_version(job.job_id, 0, skip_gate=True)
