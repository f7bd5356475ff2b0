"""The Kotlin client's stored state after the app, the clock or the files have changed."""

import asyncio
import json
import time
from pathlib import Path

import pytest

from testkit.conformance import check_values
from testkit.device_process import read_events
from testkit.fault_proxy import FaultProxy
from testkit.operations import run_command
from testkit.waiting import wait_until
from tests.integration.client.device_programs import read_output_lines
from tests.integration.client.kotlin_devices import (  # noqa: F401
    CONTENT,
    list_names,
    run_device,
    start_device,
)
from tests.integration.coordinator.blobs import publish_versions
from tests.programs import build_kotlin_client

# ruff: noqa: F811


async def test_stored_round_of_a_job_that_is_no_longer_named_is_aborted(
    create_job, start_device, run_device
):
    main, other = await create_job(1, 1), await create_job(1, 1)
    await main.operator.stop_job(main.job_id)
    async with FaultProxy(main.cluster) as proxy:
        async with start_device(main, proxy, other_job_ids=[other.job_id], trainer="block") as app:
            await read_events(app, "training")
        assert list_names(await run_device(main, proxy)) == ["not_counted", "job_finished"]
    assert proxy.list_exchanges("abort")
    assert not proxy.list_exchanges("upload")


async def test_damaged_model_file_is_downloaded_again(
    create_job, start_device, run_device, tmp_path
):
    job = await create_job(1, 1, CONTENT, max_version=1, clip_norm=1000)
    async with start_device(job, trainer="block") as process:
        await read_events(process, "training")
    [file] = (tmp_path / "0" / job.job_id / "assigned-0").iterdir()
    file.write_bytes(CONTENT[:-1000] + bytes(1000))
    await run_device(job)
    check_values(await job.wait_for_values(1), "float32")


async def test_release_is_read_again_if_its_file_is_not_served(create_job, run_device):
    job = await create_job(1, 1)
    await publish_versions(job, 2)
    for version, fault_count, expected in [(1, 1, (1, None)), (2, 3, (1, "not_found"))]:
        await run_command(
            job, "release", "create", job.job_id, f"--version={version}", "--skip-gate"
        )
        async with FaultProxy(job.cluster, [("download", "not_found")] * fault_count) as proxy:
            [event] = await run_device(job, proxy, fetch="release")
        assert (event.get("number"), event.get("error")) == expected
    async with FaultProxy(job.cluster, [("download", "not_found")]) as proxy:
        assert await run_device(job, proxy, fetch="latest") == [{"event": "latest", "version": 2}]


async def test_punctual_call_stays_for_its_round(create_job, start_device, tmp_path):
    job, wait_millis = await create_job(1, 1), 8000
    await asyncio.to_thread(build_kotlin_client)
    (directory := tmp_path / "0" / job.job_id).mkdir(parents=True)
    # A stored time in the future becomes the call's start time.
    now = int(1000 * (time.time() + 3600))
    state = {"save_time": now, "check_in_time": now + wait_millis - 500}
    (directory / "state.json").write_text(json.dumps(state))
    async with (
        FaultProxy(job.cluster, [("check_in", "pending")]) as proxy,
        start_device(job, proxy, max_wait_millis=wait_millis) as process,
    ):
        await process.stdout.readline()
        assert len(proxy.list_exchanges("check_in")) > 1


def test_clock_correction_during_a_call_does_not_delay_the_check_in(tmp_path):
    [line] = read_output_lines(*build_kotlin_client(), "rookfl.CheckClockCorrectionKt", tmp_path)
    assert int(line) <= 10_000


def test_stored_release_is_found_during_a_download(tmp_path):
    command = [*build_kotlin_client(), "rookfl.CheckStoredReleaseKt", tmp_path]
    assert read_output_lines(*command) == ["0"]


async def test_damaged_release_is_never_returned(create_job, run_device):
    job = await create_job(1, 1)
    await run_device(job, fetch="release")
    await run_command(job, "release", "create", job.job_id, "--version=0", "--skip-gate")
    [release] = await run_device(job, fetch="release")
    file = Path(release["file"])
    content = await asyncio.to_thread(file.read_bytes)
    await asyncio.to_thread(file.write_bytes, content[:-1] + b"x")
    assert await run_device(job, fetch="stored") == [{"event": "stored", "number": 1}]
    assert await run_device(job, fetch="release") == [release]
    assert await asyncio.to_thread(file.read_bytes) == content


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_damaged_release_of_0_5_0_keeps_its_number(create_job, run_device, is_deleted):
    job = await create_job(1, 1)
    await run_device(job, fetch="release")
    await run_command(job, "release", "create", job.job_id, "--version=0", "--skip-gate")
    [release] = await run_device(job, fetch="release")
    file = Path(release["file"])
    await asyncio.to_thread(file.write_bytes, b"damaged")
    if is_deleted:
        await asyncio.to_thread(file.unlink)
    release_file = file.parents[1] / "release.json"
    fields = json.loads(release_file.read_text())
    del fields["fetched_release"]
    release_file.write_text(json.dumps(fields))
    assert await run_device(job, fetch="stored") == [{"event": "stored", "number": 1}]
    async with FaultProxy(job.cluster, [("download", "not_found")] * 3) as proxy:
        [event] = await run_device(job, proxy, fetch="release")
    assert (event["number"], event["error"]) == (1, "not_found")


async def test_release_number_of_0_4_0_is_kept(create_job, run_device, tmp_path):
    job = await create_job(1, 1)
    (directory := tmp_path / "0" / job.job_id).mkdir(parents=True)
    (directory / "state.json").write_text('{"highest_release": 3}')
    assert await run_device(job, fetch="stored") == [{"event": "stored", "number": 3}]


async def test_interruption_does_not_count_against_a_model(create_job, run_device):
    job = await create_job(1, 1)
    await job.operator.start_evaluation(job.job_id, 0)
    async with FaultProxy(job.cluster) as proxy:
        events = await run_device(job, proxy, trainer="interrupt", max_rounds=1)
    assert (list_names(events), proxy.list_exchanges("upload")) == (["training", "exception"], [])


@pytest.mark.parametrize(
    ("fault", "change", "outcome"),
    [
        ("stall", "body", "not_counted"),
        ("stall", "deletion", "not_counted"),
        ("stall", "example_count", "not_counted"),
        ("stall_reply", "deletion", "accepted"),
        ("stall", "format_0_5_0", "accepted"),
    ],
)
async def test_stored_update_is_verified(
    create_job, start_device, run_device, tmp_path, fault, change, outcome
):
    job = await create_job(1, 1)
    path = tmp_path / "0" / job.job_id / "update.safetensors"
    async with FaultProxy(job.cluster, [("upload", fault)]) as proxy:
        async with start_device(job, proxy):
            await wait_until(proxy.stalled.is_set)
        content, state_path = path.read_bytes(), path.with_name("state.json")
        state = json.loads(state_path.read_text())
        if change == "body":
            path.write_bytes(content[:-1] + bytes([content[-1] ^ 0x80]))
        elif change == "deletion":
            path.unlink()
        elif change == "example_count":
            state["update_headers"]["Rookfl-Example-Count"] = "11"
        else:
            state.pop("update_digests", None)
        state_path.write_text(json.dumps(state))
        events = await run_device(job, proxy, max_rounds=1)
    assert list_names(events) == [outcome, "limit_reached"]
    assert len(proxy.list_exchanges("upload")) == 1 + (change == "format_0_5_0")


@pytest.mark.parametrize("end_offset", [1, -1])
async def test_truncated_update_of_0_5_0_is_aborted(
    create_job, start_device, run_device, tmp_path, end_offset
):
    job = await create_job(1, 1, CONTENT, clip_norm=1000)
    path = tmp_path / "0" / job.job_id / "update.safetensors"
    async with FaultProxy(job.cluster, [("upload", "stall_request")]) as proxy:
        async with start_device(job, proxy):
            await wait_until(proxy.stalled.is_set)
        path.write_bytes(path.read_bytes()[:end_offset])
        state = json.loads((state_path := path.with_name("state.json")).read_text())
        del state["update_digests"]
        state_path.write_text(json.dumps(state))
        events = await run_device(job, proxy, max_rounds=1)
    assert list_names(events) == ["not_counted", "limit_reached"]
    assert [abort.reply["status"] for abort in proxy.list_exchanges("abort")] == ["aborted"]
