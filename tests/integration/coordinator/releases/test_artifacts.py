"""Named artifacts, the 8-bit copy and the signature, on a real cluster and in all three clients."""

import asyncio
import json
import os
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

from rookfl.auth.signing_keys import ensure_signing_key
from rookfl.client import (
    AsyncDeviceClient,
    Gate,
    RefusalError,
    RetryableError,
    TrainingResult,
    decode_quantized,
)
from rookfl.cluster.backup.expiry import expire_blobs
from rookfl.cluster.backup.restore import IncompleteRestoreError, restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.tensors import compute_digest
from testkit.fault_proxy import FaultProxy
from testkit.jobs import Device, Job, create_config, send_request
from testkit.operations import delete_job, run_command
from testkit.waiting import wait_until
from tests.integration.client.device_programs import JAVASCRIPT_CLIENT
from tests.integration.client.kotlin_devices import run_device, start_device  # noqa: F401
from tests.integration.coordinator.blobs import get_job_directory, publish_versions
from tests.programs import require_program

# ruff: noqa: F811

# It starts like a manifest, and is stored compressed.
OLD_WORDS = b'{"format": 1, "words": ["old"]}'
NEW_WORDS = "grüße\n".encode()


def list_artifact_files(job, content):
    directories = (get_job_directory(job, name) for name in job.cluster.coordinator_names)
    return [path for item in directories for path in item.glob(f"0/{compute_digest(content)}*")]


async def release_words(job, content, **options):
    artifacts = {"vocabulary": content, "android": b"graph"}
    await job.operator.release_version(
        job.job_id, 0, skip_gate=True, artifacts=artifacts, **options
    )


async def fetch_words(job, device_id="phone"):
    client = Device(job, device_id).client
    return await client.download_model((await client.get_release()).artifacts["vocabulary"])


async def test_artifacts_are_staged_withdrawn_repaired_and_deleted(
    create_cluster, transport, tmp_path
):
    # A scrub visits every job in turn, and the shared cluster can have over 100.
    job = Job(create_cluster(), transport)
    await job.create(create_config(1, 1))
    await release_words(job, OLD_WORDS)
    (path := tmp_path / "a=b.txt").write_bytes(NEW_WORDS)
    options = "--version=0", "--skip-gate", "--percentage=50", f"--artifact=vocabulary={path}"
    assert "with vocabulary" in await run_command(job, "release", "create", job.job_id, *options)
    assert {await fetch_words(job, str(index)) for index in range(30)} == {OLD_WORDS, NEW_WORDS}
    await job.operator.withdraw_release(job.job_id, 2)
    assert {await fetch_words(job, str(index)) for index in range(30)} == {OLD_WORDS}

    upload_url = f"{job.cluster.operator_urls[0]}/v1/jobs/{job.job_id}/artifacts/"
    arguments = (
        upload_url + compute_digest(b"pending"),
        job.cluster.operator_token,
        None,
        b"pending",
    )
    assert (await send_request(job.transport, "PUT", *arguments)).json["size"] == 7
    for path in (*list_artifact_files(job, OLD_WORDS), *list_artifact_files(job, NEW_WORDS)):
        os.utime(path, (0, 0))
    list_artifact_files(job, OLD_WORDS)[0].unlink()
    node_count = len(job.cluster.coordinator_names)
    expected = {OLD_WORDS: node_count, NEW_WORDS: 0, b"pending": node_count}
    await wait_until(lambda: {c: len(list_artifact_files(job, c)) for c in expected} == expected)

    first, *others = list_artifact_files(job, b"pending")
    first.unlink()
    for path in others:
        os.utime(path, (0, start_time := time.time() - 3000))
    body = {"version": 0, "skip_gate": True, "artifacts": {"a": compute_digest(b"pending")}}
    arguments = upload_url.replace("artifacts/", "releases"), job.cluster.operator_token, None
    reply = await send_request(job.transport, "POST", *arguments, json.dumps(body).encode())
    assert reply.status == 200
    assert all(path.stat().st_mtime > start_time + 1 for path in (first, *others))


async def test_invalid_artifacts_are_refused(create_job, tmp_path):
    job = await create_job(1, 1)
    url, token = f"{job.cluster.operator_urls[0]}/v1/jobs/{job.job_id}", job.cluster.operator_token
    manifest_digest = (await job.operator.get_version(job.job_id, 0)).manifest_digest
    for content, message in [(b"other", "does not have this digest"), (b"", "is empty")]:
        arguments = f"{url}/artifacts/{'0' * 64}", token, None, content
        (await send_request(job.transport, "PUT", *arguments)).assert_refusal(
            400, "invalid_request", message
        )
    for artifacts, status, code, message in [
        ({"a": "0" * 64}, 404, "not_found", "'a' was not uploaded"),
        ({"a": manifest_digest}, 404, "not_found", "'a' was not uploaded"),
        ({"a": "../0"}, 400, "invalid_request", "artifacts"),
        ({"int8": "0" * 64}, 400, "invalid_request", "name is 'int8'"),
        ({"a\n": "0" * 64}, 400, "invalid_request", "name is"),
        (dict.fromkeys("abcdefghi", "0" * 64), 400, "invalid_request", "the limit is 8"),
    ]:
        body = json.dumps({"version": 0, "skip_gate": True, "artifacts": artifacts}).encode()
        reply = await send_request(job.transport, "POST", f"{url}/releases", token, None, body)
        reply.assert_refusal(status, code, message)
    options = "--version=0", "--skip-gate", f"--artifact=a={tmp_path / 'absent'}"
    output = await run_command(job, "release", "create", job.job_id, *options, expected_code=2)
    assert "No such file" in output
    assert not (await job.operator.get_job(job.job_id)).releases


async def test_backup_restores_artifacts_and_expires_withdrawn_ones(create_job, tmp_path):
    job = await create_job(1, 1)
    operator, job_id = job.operator, job.job_id
    await publish_versions(job, 1)
    await release_words(job, b'{"format": "withdrawn"}')
    await back_up_job(operator, job_id, tmp_path)
    await operator.withdraw_release(job_id, 1)
    for content in (OLD_WORDS, NEW_WORDS):
        await release_words(job, content)
    await back_up_job(operator, job_id, tmp_path)
    assert expire_blobs(tmp_path, job_id) > 0
    # The model, the manifest and three artifacts.
    assert len(list(tmp_path.glob(f"blobs/{job_id}/0/*"))) == 5

    await delete_job(job)
    await restore_job(operator, job_id, tmp_path, served_release=4)
    assert await fetch_words(job) == NEW_WORDS
    await delete_job(job)
    await wait_until(lambda: not list(job.cluster.directory.glob(f"*/data/blobs/{job_id}*/0/*")))
    (tmp_path / "blobs" / job_id / "0" / compute_digest(NEW_WORDS)).write_bytes(b"damaged")
    with pytest.raises(RefusalError, match="artifact 'vocabulary' the backup lacks"):
        await restore_job(operator, job_id, tmp_path, served_release=4)
    with pytest.raises(IncompleteRestoreError, match="a release's artifact"):
        await restore_job(
            operator, job_id, tmp_path, served_release=4, withdraw_missing_releases=True
        )
    assert await fetch_words(job) == OLD_WORDS


@pytest.mark.parametrize("has_controls", [False, True])
async def test_gate_scores_the_bytes_of_the_8_bit_copy(create_job, has_controls):
    values = np.random.default_rng(0).normal(size=(512, 512)).astype(np.float32)
    source = await create_job(1, 1, {"w": values}, control_variates=has_controls)
    job = await create_job(2, 1, {"w": -values}, min_metric_group_size=2)
    await job.operator.pause_job(job.job_id)
    scored_models = []

    async def release_version(rounded_loss, **options):
        def score_model(model, settings):
            scored_models.append(model["w"].copy())
            is_exact = np.array_equal(abs(model["w"]), abs(values))
            loss = (3 if model["w"][0, 0] < 0 else 2) if is_exact else rounded_loss
            return TrainingResult(model, 1, metrics={"loss": loss})

        async def score_twice(device):
            for _ in range(2):
                await device.client.run_round(score_model)

        request = job.operator.release_version(
            job.job_id, 0, source_job_id=source.job_id, has_quantized_copy=True, **options
        )
        rounds = [] if "evaluation_id" in options else map(score_twice, job.devices)
        return (await asyncio.gather(request, *rounds, return_exceptions=True))[0]

    assert "evaluation 1 of" in (error := str(await release_version(4, gate=Gate())))
    assert "(int8): loss is worse" in error
    assert "(int8): loss is worse" in str(await release_version(4, evaluation_id=2))
    assert (await release_version(2.5, gate=Gate())).releases[-1].evaluation_id == 4
    client = job.devices[0].client
    reply = await client.get_release()
    assert reply.artifacts["int8"].size < 0.3 * reply.model.size
    [served] = decode_quantized(await client.download_model(reply.artifacts["int8"])).values()
    assert 0 < abs(served - values).max() < 0.05
    assert any(np.array_equal(served, model) for model in scored_models)


async def test_clients_accept_only_signed_files(create_job, run_device):
    job = await create_job(1, 1)
    await release_words(job, NEW_WORDS)
    keys = ["1" * 64, ensure_signing_key(job.cluster.secrets_directory / "release.key")]

    async def fetch_in_python(urls, release_keys):
        arguments = urls, job.job_id, job.devices[0].token, job.transport
        client = AsyncDeviceClient(*arguments, release_keys=release_keys, retry_timeout_seconds=0.5)
        return await client.download_model((await client.get_release()).artifacts["vocabulary"])

    async def fetch_in_javascript(urls):
        options = {"entryUrls": urls, "jobId": job.job_id, "releaseKeys": keys}
        options["token"] = job.devices[0].token
        script = f"""
            import {{ DeviceClient }} from {json.dumps(JAVASCRIPT_CLIENT.as_uri())};
            const client = new DeviceClient({json.dumps(options)});
            process.stdout.write(await client.getRelease(2).then(
              (reply) => client.downloadFile(reply.artifacts.vocabulary), (error) => error.code));
        """
        command = require_program("node"), "--input-type=module", "-e", script
        return await asyncio.to_thread(subprocess.check_output, command, timeout=120)

    assert await fetch_in_python(job.cluster.device_urls, keys) == NEW_WORDS
    assert await fetch_in_javascript(job.cluster.device_urls) == NEW_WORDS
    with pytest.raises(RetryableError, match="no signature by one of release_keys"):
        await fetch_in_python(job.cluster.device_urls, keys[:1])
    async with FaultProxy(job.cluster, [(None, "swap_artifacts")] * 100) as proxy:
        assert await fetch_in_python(proxy.urls, []) == b"graph"
        with pytest.raises(RetryableError, match="no signature"):
            await fetch_in_python(proxy.urls, keys)
        assert await fetch_in_javascript(proxy.urls) == b"invalid_signature"
    async with FaultProxy(job.cluster, [(None, "swap_artifacts")] * 2) as proxy:
        options = {"fetch": "release", "artifacts": ["vocabulary"], "release_keys": keys}
        [event] = await run_device(job, proxy, **options)
    assert await asyncio.to_thread(Path(event["artifacts"]["vocabulary"]).read_bytes) == NEW_WORDS
    assert len(proxy.list_exchanges("download")) == 2
    # An app update removes the key. The stored reply lacks the artifact `android`.
    [stored] = await run_device(job, **options | {"fetch": "stored"})
    assert stored["artifacts"] == event["artifacts"]
    [stored] = await run_device(job, **options | {"fetch": "stored", "release_keys": keys[:1]})
    assert stored == {"event": "stored", "number": 1}


async def test_kotlin_keeps_a_release_until_all_new_files_are_stored(create_job, run_device):
    job, options = await create_job(1, 1), {"artifacts": ["android", "vocabulary", "absent"]}
    await release_words(job, OLD_WORDS)
    [first] = await run_device(job, fetch="release", **options)
    artifacts = {"android": b"new graph", "vocabulary": NEW_WORDS}
    await job.operator.release_version(job.job_id, 0, skip_gate=True, artifacts=artifacts)
    async with FaultProxy(
        job.cluster, [("download", ""), *[("download", "not_found")] * 3]
    ) as proxy:
        assert await run_device(job, proxy, fetch="release", **options) == [
            first | {"error": "not_found"}
        ]
    [second] = await run_device(job, fetch="release", **options)
    files = {name: Path(path) for name, path in second["artifacts"].items()}
    assert {name: path.read_bytes() for name, path in files.items()} == artifacts
    assert set(files["android"].parent.iterdir()) == {*files.values(), Path(second["file"])}
