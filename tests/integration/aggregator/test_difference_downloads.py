"""Previews, catch-ups and differences on a real cluster, across a restart and a rollback."""

import asyncio
import json
import socket
from urllib.parse import urlsplit

import msgspec
import numpy as np
import pytest

from rookfl.cluster.local import LocalCluster
from rookfl.core.settings.optimizer import AdaptiveConfig
from rookfl.protocol.device import Assignment, Invitation
from rookfl.protocol.encodings import decode_quantized
from rookfl.tensors import compute_digest
from testkit.cdn import set_download_url
from testkit.jobs import Device, Job, create_config, encode_values, send_request
from testkit.operations import run_command
from tests.integration.aggregator.invitations import (
    REPORTED_SPEED,
    VALUE_COUNT,
    invite_cohort,
    open_round,
    prefetch_model,
    wait_for_reply,
)

STEP = 0.1
ENCODINGS = ["int8", "difference"]


def draw_values(seed, deviation):
    return {"w": np.random.default_rng(seed).normal(0, deviation, VALUE_COUNT)}


async def publish_step(job, version):
    await job.report_updates(*[(draw_values(version, STEP), 1)] * 4)
    return np.array((await job.wait_for_values(version))["w"])


async def check_downloads(job, expected, max_bits, max_error):
    """Each device's difference is small, and gives the bytes that every aggregator serves."""
    for phone in job.devices:
        file = phone.assignment.download
        assert file.difference.base_digest == phone.prefetch.digest
        assert 8 * file.difference.size / VALUE_COUNT < max_bits
        # A fallback to the whole file would fail.
        content = await phone.client.download_model(msgspec.structs.replace(file, url="/none"))
        assert np.abs(decode_quantized(content)["w"] - expected).max() < max_error
        for url in job.cluster.device_urls:
            for item in (file, file.difference):
                path = urlsplit(item.url).path
                parts = [
                    await send_request(job.transport, "GET", url + path, phone.token, {"Range": r})
                    for r in ("bytes=0-99", "bytes=100-")
                ]
                assert compute_digest(parts[0].body + parts[1].body) == item.digest
                assert "immutable" in parts[0].headers["cache-control"]


async def test_differences_survive_a_restart_and_a_rollback(tmp_path, transport):
    with LocalCluster.create(tmp_path / "cluster") as cluster:
        job = Job(cluster, transport)
        config = create_config(4, 4, download_encoding="int8", close_tail_fraction=0.2)
        await job.create(config, draw_values(0, 1))
        await open_round(job, await invite_cohort(job, "first"))
        second = await invite_cohort(job, "second")
        await publish_step(job, 1)
        await open_round(job, second)
        third = await invite_cohort(job, "third")
        assert 8 * third[0].prefetch.difference.size / VALUE_COUNT < 4.5

        # This node has not derived the preview when a device returns with it.
        await asyncio.to_thread(cluster.stop_node, cluster.aggregator_names[0])
        await asyncio.to_thread(cluster.start_node, cluster.aggregator_names[0])
        await asyncio.to_thread(cluster.wait_until_ready)
        values = await publish_step(job, 2)
        await open_round(job, third)
        fields = {"encodings": ENCODINGS, "prefetched_digest": third[0].prefetch.digest}
        repeated = await wait_for_reply(job, third[0], Assignment, **fields)
        assert repeated.download.difference.digest == third[0].assignment.download.difference.digest
        await check_downloads(job, values, max_bits=2, max_error=2.5 * STEP)
        file, token = third[0].assignment.download, third[0].token
        for url in (file.url.replace("/2.", "/1."), file.url[:-64] + "0" * 64):
            assert (await send_request(transport, "GET", url, token)).status == 404

        fourth = await invite_cohort(job, "fourth")
        await job.operator.roll_back_job(job.job_id, 0)
        await open_round(job, fourth)
        await check_downloads(job, draw_values(0, 1)["w"], max_bits=7, max_error=0.02)


async def test_slow_device_catches_up_and_an_old_client_gets_the_plain_copy(create_job):
    settings = {"download_encoding": "int8", "close_tail_fraction": 0.2}
    job = await create_job(4, 4, draw_values(0, 1), **settings)
    await open_round(job, await invite_cohort(job, "first"))
    second = await invite_cohort(job, "second")
    # The first round's duration predicts how much time the third cohort has. A catch-up takes
    # 2.2 s of it, and is too small a gain above 36 s.
    await asyncio.sleep(16)
    values = await publish_step(job, 1)
    await open_round(job, second)
    third = await invite_cohort(job, "third")

    # An aggregator trusts a report only from a member that it has told its round. It holds a
    # repeated status for seconds, which would use up the time for a catch-up, so this one is new.
    for phone in third:
        await wait_for_reply(job, phone, Invitation, ready={"download_bytes_per_second": 1e6})

    async def report_first_version(phone, speed):
        fields = {
            "encodings": ENCODINGS,
            "ready": {"download_bytes_per_second": speed},
        }
        digest = second[0].prefetch.digest
        return await wait_for_reply(job, phone, Invitation, prefetched_digest=digest, **fields)

    # A declared fast link gets the far preview, and the near one if its measured speed is low.
    fields = {"encodings": ENCODINGS, "link_class": 3}
    far = (await wait_for_reply(job, third[2], Invitation, **fields)).prefetch
    assert far.difference.size < 0.7 * third[2].prefetch.difference.size
    fields |= {"ready": {"download_bytes_per_second": REPORTED_SPEED}}
    reply = await wait_for_reply(job, third[2], Invitation, prefetched_digest=far.digest, **fields)
    assert reply.prefetch.digest == third[2].prefetch.digest
    assert reply.prefetch.difference.base_digest == far.digest

    # The fast device's reply is held, which uses up the time for a catch-up, so it comes last.
    slow, fast = await asyncio.gather(*map(report_first_version, third, [REPORTED_SPEED, 1e9]))
    assert slow.prefetch.digest == third[0].prefetch.digest
    assert (slow.prefetch.difference.base_digest, fast.prefetch) == (
        second[0].prefetch.digest,
        None,
    )

    plain = (await wait_for_reply(job, second[0], Assignment, encodings=["int8"])).download
    content = await second[0].client.download_model(plain)
    assert plain.difference is None
    assert np.abs(decode_quantized(content)["w"] - values).max() < 0.02
    # This client does not hold the base.
    file = second[1].assignment.download
    assert compute_digest(await Device(job, "other").client.download_model(file)) == file.digest


async def test_devices_train_ahead_of_a_published_average(create_job):
    settings = {"download_encoding": "int8", "close_tail_fraction": 0.2}
    job = await create_job(4, 4, draw_values(0, 1), optimizer=AdaptiveConfig(), **settings)
    await open_round(job, await invite_cohort(job, "first"))
    versions = []
    for version in range(1, 7):
        cohort = await invite_cohort(job, f"cohort{version}")
        await job.report_updates(*[(draw_values(1, STEP), 1)] * 4)
        versions.append(np.array((await job.wait_for_values(version))["w"]))
        await open_round(job, cohort)

    record, step = (await job.operator.get_job(job.job_id)).latest, versions[-1] - versions[-2]
    content = await cohort[0].client.download_model(cohort[0].assignment.download)
    offset = decode_quantized(content)["w"] - versions[-1]
    assert record.copy_lookahead == pytest.approx(0.35 * 5 / 6)
    assert offset @ step / (step @ step) == pytest.approx(record.copy_lookahead, abs=0.05)


async def test_published_average_is_toggled_and_rolled_back_in_a_running_job(create_job):
    settings = {"download_encoding": "int8", "close_tail_fraction": 0.2}
    model = {"w": draw_values(0, 0.1)["w"].reshape(128, -1)}
    job = await create_job(4, 4, model, optimizer=AdaptiveConfig(), **settings)
    await open_round(job, await invite_cohort(job, "first"))
    chance_metrics = {"accuracy": 0.01, "loss": 4.6}

    async def publish_version(version, is_next_average):
        cohort = await invite_cohort(job, f"cohort{version}")
        # Its check-ins have the reports, without which a round that opens late has plain copies.
        phones, opening = job.devices, asyncio.create_task(open_round(job, cohort))
        await job.operator.update_config(job.job_id, {"download_differences": is_next_average})
        content = encode_values({"w": draw_values(version, STEP)["w"].reshape(128, -1)})
        for phone in phones:
            await phone.client.upload_update(phone.assignment, content, 1, metrics=chance_metrics)
        await job.wait_for_values(version)
        await opening
        return (await job.operator.get_job(job.job_id)).latest

    schedule = [False, True, True, False, True, True]
    records = [await publish_version(*item) for item in enumerate(schedule, 1)]
    assert [bool(record.copy_lookahead) for record in records] == [False, *schedule[:-1]]

    cohort = await invite_cohort(job, "restored")
    assert not (await job.operator.roll_back_job(job.job_id, 4)).latest.copy_lookahead
    await open_round(job, cohort)
    restored = [await job.operator.get_model(job.job_id, version) for version in (4, 7)]
    assert restored[0] == restored[1]
    records = [await publish_version(version, True) for version in (8, 9)]
    assert [bool(record.copy_lookahead) for record in records] == [False, True]
    report = json.loads(await run_command(job, "verify", job.job_id, "--json"))
    assert (report["rederived_versions"], report["failed_versions"]) == (list(range(1, 10)), {})


async def test_urls_name_the_cdn_and_a_device_falls_back_to_its_entry_urls(tmp_path, transport):
    # The socket is bound but does not listen, so this CDN refuses every connection.
    with socket.socket() as cdn_socket:
        cdn_socket.bind(("127.0.0.1", 0))
        cdn_url = f"http://127.0.0.1:{cdn_socket.getsockname()[1]}"
        cluster = LocalCluster.create(tmp_path / "cluster")
        set_download_url(cluster, cdn_url)
        with cluster:
            job = Job(cluster, transport)
            await job.create(create_config(4, 4, download_encoding="int8"), draw_values(0, 1))
            await open_round(job, await invite_cohort(job, "first"))
            phone = job.devices[0]
            for file in (phone.prefetch, phone.prefetch.difference, phone.assignment.model):
                assert file.cdn.url.startswith(f"{cdn_url}/v1/cdn/files/")
            content = await phone.client.download_model(phone.assignment.model)
            assert compute_digest(content) == phone.assignment.model.digest


async def test_first_cohort_prefetches_the_plain_copy_of_a_model_that_looks_random(create_job):
    matrix = draw_values(0, 1)["w"].reshape(-1, 128)
    settings = {"download_encoding": "int8", "close_tail_fraction": 0.2}
    settings |= {"optimizer": AdaptiveConfig(), "selection_timeout_seconds": 1}
    job = await create_job(300, 6, {"w": matrix}, **settings)
    phones = [Device(job, f"phone-{index}") for index in range(6)]
    await asyncio.gather(*map(prefetch_model, phones))
    await open_round(job, phones)
    for phone in phones:
        file = phone.assignment.download
        assert (file.digest, file.difference) == (phone.prefetch.digest, None)
        copy = decode_quantized(await phone.client.download_model(file))
        assert (copy["w"] - matrix).std() < 0.01


async def test_difference_is_served_after_a_change_of_frozen_tensors(create_job):
    def draw_tensors(seed, deviation):
        return draw_values(seed, deviation) | {"v": draw_values(seed + 100, deviation)["w"][:4]}

    settings = {"download_encoding": "int8", "close_tail_fraction": 0.2}
    job = await create_job(4, 4, draw_tensors(0, 1), **settings)
    await open_round(job, await invite_cohort(job, "first"))
    second = await invite_cohort(job, "second")
    await job.report_updates(*[(draw_tensors(1, STEP), 1)] * 4)
    await job.wait_for_values(1)
    await open_round(job, second)
    third = await invite_cohort(job, "third")
    # No copy quantizes "v", so the previews keep their layout.
    await job.operator.update_config(job.job_id, {"frozen_tensors": ["v"]})
    await job.report_updates(*[(draw_tensors(2, STEP), 1)] * 4)
    await job.wait_for_values(2)
    await open_round(job, third)
    for phone in third:
        file = phone.assignment.download
        for url in job.cluster.device_urls:
            for item in (file, file.difference):
                path = urlsplit(item.url).path
                reply = await send_request(job.transport, "GET", url + path, phone.token)
                assert (reply.status, compute_digest(reply.body)) == (200, item.digest), path
