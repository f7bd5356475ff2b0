"""`PersistentDevice` on a real cluster: restarts, tokens, cancellation and limits."""

import asyncio
import contextlib
import math
import os
import signal
import sys
import threading
import time
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import pytest

from rookfl.client import (
    JobFinishedError,
    RefusalError,
    TrainingResult,
    issue_device_token,
    open_secure_device,
    stored_state,
)
from rookfl.client.persistent import PersistentDevice
from rookfl.client.stored_state import DAY_SECONDS, StoredState, open_state
from rookfl.client.training import compute_update
from rookfl.client.uploads import predict_upload_size
from rookfl.tensors import LENGTH_SIZE, get_header
from testkit.conformance import check_values, list_reports
from testkit.device_process import start_device_process
from testkit.fault_proxy import FaultProxy
from testkit.jobs import encode_values
from testkit.waiting import WAIT_TIMEOUT_SECONDS, wait_until
from tests.integration.client.conformance_device import train_model
from tests.integration.client.kotlin_devices import CONTENT, list_sizes

PROGRAM = """
import asyncio, os, sys
from rookfl.client import HttpTransport
from rookfl.client.persistent import PersistentDevice
from tests.integration.client.conformance_device import train_model

async def get_token(is_refresh):
    return os.environ["ROOKFL_TOKEN"]

directory = os.environ["ROOKFL_STORAGE"]
arguments = sys.argv[2:], sys.argv[1], get_token, directory, HttpTransport()
device = PersistentDevice(*arguments, can_prefetch={can_prefetch})
asyncio.run(device.run_round(train_model))
"""


@pytest.fixture
def create_device(tmp_path):
    def create_first_device(job, urls=None, tokens=None, **options):
        async def get_token(is_refresh):
            return tokens[is_refresh] if tokens else job.devices[0].token

        urls = urls or job.cluster.device_urls
        return PersistentDevice(urls, job.job_id, get_token, tmp_path, job.transport, **options)

    return create_first_device


def fail_training(model, settings):
    raise RuntimeError("the training function was called")


async def test_each_job_has_its_own_function_and_example_count(create_job, create_device):
    jobs = [await create_job(1, 1, {"w": [0]}, max_version=2, clip_norm=1000) for _ in range(2)]

    def create_function(step):
        return lambda model, _: TrainingResult({"w": model["w"] + step}, example_count=step)

    async with FaultProxy(jobs[0].cluster) as proxy:
        device = create_device(jobs[0], proxy.urls)
        with pytest.raises(JobFinishedError):
            while True:
                await device.run_round(create_function(1), {jobs[1].job_id: create_function(5)})
    assert [await job.wait_for_values(2) for job in jobs] == [{"w": [2]}, {"w": [10]}]
    assert {report.get("example_count") for report in list_reports(proxy)} == {None, 1, 5}


@pytest.mark.parametrize("can_prefetch", [False, True])
async def test_killed_process_resumes_both_transfers(
    create_job, create_device, tmp_path, monkeypatch, pytestconfig, can_prefetch
):
    monkeypatch.chdir(pytestconfig.rootpath)
    job = await create_job(1, 1, CONTENT, clip_norm=1000)
    faults = [("download", "stall_body"), ("upload", "stall_request"), ("upload", "stall_reply")]
    command = [sys.executable, "-c", PROGRAM.format(can_prefetch=can_prefetch)]
    first_size = math.ceil(len(CONTENT) / 16) if can_prefetch else len(CONTENT)
    async with FaultProxy(job.cluster, faults) as proxy:
        arguments = job.job_id, proxy.urls, job.devices[0].token, tmp_path
        for size in (first_size // 2, len(CONTENT), len(CONTENT)):
            proxy.stalled.clear()
            async with start_device_process(command, *arguments):
                await wait_until(proxy.stalled.is_set)
                await wait_until(lambda size=size: list_sizes(tmp_path, "model-*") == [size])
        result = (await create_device(job, proxy.urls).run_round(fail_training)).round_result

    check_values(await job.wait_for_values(1), "float32")
    assert await job.get_update_ids(1) == [result.receipt.update_id]
    first, second = proxy.list_exchanges("upload")
    assert second.body == first.body[int(second.request.headers["Rookfl-Upload-Offset"]) :]
    ranges, offset = proxy.list_header_values("download", "Range"), first_size // 2
    expected = [[None, f"bytes={offset}-"]]
    if can_prefetch:
        # The second process measures its link, unless the round has opened by then.
        first, end = f"bytes=0-{first_size - 1}", offset + first_size
        expected = [
            [first, f"bytes={offset}-{end - 1}", f"bytes={end}-"],
            [first, f"bytes={offset}-"],
        ]
    assert ranges in expected
    assert list_sizes(tmp_path, "update.*") == []


async def test_download_of_a_killed_process_is_counted(
    create_job, tmp_path, monkeypatch, pytestconfig
):
    monkeypatch.chdir(pytestconfig.rootpath)
    job = await create_job(1, 1, CONTENT)
    command = [sys.executable, "-c", PROGRAM.format(can_prefetch=False)]
    async with FaultProxy(job.cluster, [("download", "stall_body")]) as proxy:
        arguments = job.job_id, proxy.urls, job.devices[0].token, tmp_path
        async with start_device_process(command, *arguments):
            await wait_until(lambda: list_sizes(tmp_path, "model-*") == [len(CONTENT) // 2])
    for _ in range(2):
        async with open_state(tmp_path / job.job_id) as state:
            assert state.byte_count == len(CONTENT) // 2


async def test_training_thread_learns_of_a_cancellation(create_job, create_device):
    started, stopped = threading.Event(), threading.Event()

    def train_until_cancelled(model, settings):
        started.set()
        end_time = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while time.monotonic() < end_time and not stopped.wait(0.01):
            if settings.is_cancelled:
                stopped.set()

    device = create_device(await create_job(1, 1))
    task = asyncio.create_task(device.run_round(train_until_cancelled))
    await wait_until(started.is_set)
    task.cancel()
    await wait_until(stopped.is_set)
    assert (await device.run_round(train_model)).round_result.outcome == "accepted"


@pytest.mark.parametrize("encoding", ["float32", "int4"])
async def test_upload_over_the_byte_limit_is_declined_before_training(
    create_job, create_device, encoding
):
    settings = {"download_encoding": "int8", "download_differences": False}
    job = await create_job(1, 1, CONTENT, upload_encoding=encoding, **settings)
    (device,) = await job.open_round()
    content = await device.client.download_model(device.assignment.download)
    body = (await compute_update(train_model, content, device.assignment)).content
    size = predict_upload_size(device.assignment, content)
    assert size == len(body) - LENGTH_SIZE - len(get_header(body))
    limited = create_device(job, max_bytes_per_day=len(content) + size - 1)
    result = (await limited.run_round(fail_training)).round_result
    assert (result.outcome, result.error.code) == ("declined", "daily_limit")


@pytest.mark.parametrize(("is_stopped", "expected"), [(False, "accepted"), (True, "refused")])
async def test_round_survives_cancellation_and_an_expired_token(
    create_job, create_device, tmp_path, is_stopped, expected
):
    job = await create_job(1, 1)
    tokens = [issue_device_token(job.cluster.device_key, "device-0", -3600)] * 2
    async with FaultProxy(job.cluster, [("upload", "stall")]) as proxy:
        task = asyncio.create_task(create_device(job, proxy.urls).run_round(train_model))
        await wait_until(proxy.stalled.is_set)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        device = create_device(job, proxy.urls, tokens)
        with pytest.raises(RefusalError, match="unauthenticated"):
            await device.run_round(fail_training)
        tokens[1] = job.devices[0].token
        if is_stopped:
            await job.operator.stop_job(job.job_id)
        assert (await device.run_round(fail_training)).round_result.outcome == expected
    assert list_sizes(tmp_path, "update.*") == []


@pytest.mark.parametrize(
    "limit", [{"max_rounds_per_day": 1}, {"max_bytes_per_day": 3 * len(CONTENT)}]
)
async def test_daily_limit_holds_for_concurrent_calls(create_job, create_device, tmp_path, limit):
    job = await create_job(1, 1, CONTENT)
    device = create_device(job, **limit)
    for _ in range(2):
        first, second = await asyncio.gather(*(device.run_round(train_model) for _ in range(2)))
        assert (first.round_result.outcome, second.round_result) == ("accepted", None)
        assert 0.9 * DAY_SECONDS < second.next_call_delay_seconds <= DAY_SECONDS
        async with open_state(tmp_path / job.job_id) as state:
            state.day_end_time -= DAY_SECONDS


async def test_device_continues_after_a_byte_limit_and_an_exception(create_job, create_device):
    device = create_device(await create_job(1, 1, CONTENT))
    result = await replace(device, max_bytes_per_day=len(CONTENT) - 1).run_round(fail_training)
    assert result.round_result.error.code == "daily_limit"
    assert result.next_call_delay_seconds > 0.9 * DAY_SECONDS
    with pytest.raises(RuntimeError, match="was called"):
        await device.run_round(fail_training)
    outcomes = [(await device.run_round(train_model)).round_result.outcome for _ in range(2)]
    assert outcomes == ["declined", "accepted"]


async def test_device_reports_the_share_of_its_calls_that_were_cancelled(create_job, create_device):
    job = await create_job(1, 1, CONTENT, max_version=2)
    async with FaultProxy(job.cluster, [("check_in", "stall")] * 3) as proxy:
        device = create_device(job, proxy.urls)
        for _ in range(3):
            proxy.stalled.clear()
            task = asyncio.create_task(device.run_round(train_model))
            await wait_until(proxy.stalled.is_set)
            task.cancel()
            await asyncio.wait([task])
        await device.run_round(train_model)
        assert "interruption_rate" not in list_reports(proxy)[-1]
        # This call returns at once, and does not count.
        assert not (await replace(device, max_rounds_per_day=1).run_round(train_model)).round_result
        await device.run_round(train_model)
    assert list_reports(proxy)[-1]["interruption_rate"] == 3 / 4


async def test_device_completes_an_evaluation_round(create_job, create_device):
    job = await create_job(1, 1, {"a": [3]}, min_metric_group_size=1)
    await job.operator.start_evaluation(job.job_id, encode_values({"a": [2]}), 0)
    results = [(await create_device(job).run_round(train_model)).round_result for _ in range(2)]
    assert {result.outcome for result in results} == {"accepted"}
    assert max(len(result.assignment.evaluated_models) for result in results) == 2


def test_setting_the_clock_back_keeps_the_delays(monkeypatch):
    state = StoredState(save_time=1000, check_in_time=1010, day_end_time=1020, round_count=1)
    state.awaited_end_time = 1060
    for wall_time, delays, round_count in [
        (100, [10, 20, 60], 1),
        (121, [-11, DAY_SECONDS, 39], 0),
    ]:
        monkeypatch.setattr(stored_state, "time", SimpleNamespace(time=lambda t=wall_time: t))
        state.advance_day()
        times = state.check_in_time, state.day_end_time, state.awaited_end_time
        assert [item - state.read_time() for item in times] == delays
        assert state.round_count == round_count


async def test_clock_correction_during_training_does_not_delay_the_next_call(
    create_job, create_device, monkeypatch
):
    device, get_unix_time = create_device(await create_job(1, 1)), time.time

    def correct_clock(model, settings):
        monkeypatch.undo()
        return train_model(model, settings)

    monkeypatch.setattr(time, "time", lambda: get_unix_time() + 30 * DAY_SECONDS)
    result = await device.run_round(correct_clock)
    assert (result.round_result.outcome, result.next_call_delay_seconds) == ("accepted", 0)
    assert (await device.run_round(train_model)).round_result.outcome == "accepted"


async def test_punctual_call_stays_for_its_round(create_job, create_device, tmp_path):
    job, wait_seconds = await create_job(1, 1), 6
    async with open_state(tmp_path / job.job_id) as state:
        state.check_in_time = state.read_time() + wait_seconds
    async with FaultProxy(job.cluster, [("check_in", "pending")]) as proxy:
        await create_device(job, proxy.urls, max_wait_seconds=wait_seconds).run_round(train_model)
    assert len(proxy.list_exchanges("check_in")) > 1


FORKING_PROGRAM = """
import os, time
from tests.integration.client import conformance_device

def fork_worker(model, settings):
    if os.fork() == 0:
        time.sleep(600)
        os._exit(0)
    {statement}

conformance_device.train_model = fork_worker
"""


@pytest.mark.parametrize("statement", ["return None", "os._exit(0)"])
async def test_forked_worker_does_not_keep_the_lock(
    create_job, create_device, tmp_path, monkeypatch, pytestconfig, statement
):
    monkeypatch.chdir(pytestconfig.rootpath)
    job = await create_job(1, 1)
    source = FORKING_PROGRAM.format(statement=statement) + PROGRAM.format(can_prefetch=False)
    arguments = job.job_id, job.cluster.device_urls, job.devices[0].token, tmp_path
    async with start_device_process([sys.executable, "-c", source], *arguments) as process:
        try:
            await wait_until(lambda: process.returncode is not None)
            async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
                result = await create_device(job).run_round(train_model)
        finally:
            os.killpg(process.pid, signal.SIGKILL)
    assert result.round_result.outcome == "accepted"


@pytest.mark.parametrize(("fault", "outcome"), [("stall", "refused"), ("stall_reply", "accepted")])
async def test_stored_update_is_not_sent_for_a_job_that_is_no_longer_named(
    create_job, create_device, fault, outcome
):
    main, other = await create_job(1, 1), await create_job(1, 1)
    await main.operator.stop_job(main.job_id)
    async with FaultProxy(main.cluster, [("upload", fault)]) as proxy:
        device = create_device(main, proxy.urls)
        task = asyncio.create_task(device.run_round(fail_training, {other.job_id: train_model}))
        await wait_until(proxy.stalled.is_set)
        task.cancel()
        assert (await device.run_round(fail_training)).round_result.outcome == outcome
    assert len(proxy.list_exchanges("upload")) == 1


@pytest.mark.parametrize(("fault", "outcome"), [("stall", "refused"), ("stall_reply", "accepted")])
async def test_stored_plain_update_is_withdrawn_once_keys_are_pinned(
    create_job, create_device, tmp_path, fault, outcome
):
    job = await create_job(1, 1)
    async with FaultProxy(job.cluster, [("upload", fault)]) as proxy:
        task = asyncio.create_task(create_device(job, proxy.urls).run_round(train_model))
        await wait_until(proxy.stalled.is_set)
        task.cancel()
        secure = open_secure_device(tmp_path, holder_keys=[f"{n:064x}" for n in range(4)])
        result = await create_device(job, proxy.urls, secure=secure).run_round(fail_training)
    assert (result.round_result.outcome, len(proxy.list_exchanges("upload"))) == (outcome, 1)


@pytest.mark.parametrize(
    ("fault", "change", "outcome"),
    [
        ("stall", "body", "refused"),
        ("stall", "deletion", "refused"),
        ("stall", "example_count", "refused"),
        ("stall_reply", "deletion", "accepted"),
        ("stall", "format_0_5_0", "accepted"),
    ],
)
async def test_stored_update_is_verified(
    create_job, create_device, tmp_path, fault, change, outcome
):
    job = await create_job(1, 1)
    path = tmp_path / job.job_id / "update.body"
    async with FaultProxy(job.cluster, [("upload", fault)]) as proxy:
        device = create_device(job, proxy.urls)
        task = asyncio.create_task(device.run_round(train_model))
        await wait_until(proxy.stalled.is_set)
        task.cancel()
        await asyncio.wait([task])
        content, state_path = path.read_bytes(), path.with_name("state.msgpack")
        state = msgspec.msgpack.decode(state_path.read_bytes())
        if change == "body":
            path.write_bytes(content[:-1] + bytes([content[-1] ^ 0x80]))
        elif change == "deletion":
            path.unlink()
        elif change == "example_count":
            state["update"]["example_count"] += 1
        else:
            state["update"].pop("digest", None)
        state_path.write_bytes(msgspec.msgpack.encode(state))
        assert (await device.run_round(fail_training)).round_result.outcome == outcome
        assert len(proxy.list_exchanges("upload")) == 1 + (change == "format_0_5_0")
        assert (await device.run_round(train_model)).round_result.outcome == "accepted"


@pytest.mark.parametrize("end_offset", [1, -1])
async def test_truncated_update_of_0_5_0_is_aborted(
    create_job, create_device, tmp_path, end_offset
):
    job = await create_job(1, 1, CONTENT, clip_norm=1000)
    path = tmp_path / job.job_id / "update.body"
    async with FaultProxy(job.cluster, [("upload", "stall_request")]) as proxy:
        device = create_device(job, proxy.urls)
        task = asyncio.create_task(device.run_round(train_model))
        await wait_until(proxy.stalled.is_set)
        task.cancel()
        await asyncio.wait([task])
        path.write_bytes(path.read_bytes()[:end_offset])
        state = msgspec.msgpack.decode((state_path := path.with_name("state.msgpack")).read_bytes())
        del state["update"]["digest"]
        state_path.write_bytes(msgspec.msgpack.encode(state))
        assert (await device.run_round(fail_training)).round_result.outcome == "refused"
    assert [abort.reply["status"] for abort in proxy.list_exchanges("abort")] == ["aborted"]


async def test_cdn_gets_no_token_and_its_failure_outlasts_a_call(create_job, create_device):
    job = await create_job(1, 1, CONTENT, max_version=2, clip_norm=1000)
    async with FaultProxy(job.cluster, [("cdn", "unauthenticated")], has_cdn=True) as proxy:
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while len(proxy.list_exchanges("upload")) < 2:
                result = await create_device(job, proxy.urls).run_round(train_model)
                await asyncio.sleep(result.next_call_delay_seconds)
        await job.wait_for_values(2)
    assert proxy.list_header_values("cdn", "Authorization") == [None]
