"""Every call of a Python client ends, also beside another call or after a cancellation."""

import asyncio
import sys
import threading
from concurrent.futures import Future

import pytest

from rookfl.client import AsyncDeviceClient, BlockingOperatorClient, DeviceClient
from rookfl.protocol.device import Aborted, Invitation
from testkit.conformance import list_check_ins
from testkit.fault_proxy import FaultProxy
from testkit.waiting import WAIT_TIMEOUT_SECONDS, wait_until
from tests.integration.client.conformance_device import train_model
from tests.integration.client.kotlin_devices import CONTENT


def start_thread(function):
    """A daemon thread that hangs fails its test, and does not block the test process's exit."""
    future = Future()

    def run_function():
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


async def wait_for_thread(future):
    await wait_until(future.done)
    return future.result()


async def test_device_client_serves_other_calls_during_a_round(create_job):
    job = await create_job(1, 1)
    await job.operator.pause_job(job.job_id)
    async with FaultProxy(job.cluster) as proxy:
        client = DeviceClient(proxy.urls, job.job_id, job.devices[0].token)

        def read_and_train(model, settings):
            assert client.get_latest_version().version == 0
            return train_model(model, settings)

        round_call = start_thread(lambda: client.run_round(read_and_train))
        await wait_until(lambda: list_check_ins(proxy))
        assert (await wait_for_thread(start_thread(client.get_release))).release == 0
        with pytest.raises(RuntimeError, match="in progress"):
            client.close()
        await job.operator.resume_job(job.job_id)
        assert (await wait_for_thread(round_call)).outcome == "accepted"
        client.close()


async def test_threads_share_an_operator_client(create_job, cluster):
    job = await create_job(1, 1)
    with BlockingOperatorClient(cluster.operator_urls, cluster.operator_token) as operator:

        def read_job_ids():
            return {operator.get_job(job.job_id).job_id for _ in range(10)}

        for call in [start_thread(read_job_ids) for _ in range(4)]:
            assert await wait_for_thread(call) == {job.job_id}


@pytest.mark.parametrize("error_type", [SystemExit, RuntimeError])
async def test_asynchronous_function_cannot_hang_a_device_client(create_job, error_type):
    job = await create_job(1, 1)

    async def exit_or_block(model, settings):
        return sys.exit() if error_type is SystemExit else client.get_release()

    client = DeviceClient(job.cluster.device_urls, job.job_id, job.devices[0].token)
    with client, pytest.raises(error_type):
        await wait_for_thread(start_thread(lambda: client.run_round(exit_or_block)))


async def test_stop_iteration_aborts_the_round_and_propagates(create_job):
    job = await create_job(2, 1)
    device, _ = await job.open_round()
    with pytest.raises(RuntimeError, match="StopIteration"):
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            await device.client.complete_assignment(device.assignment, lambda *_: next(iter([])))
    assert await device.get_status() == Aborted()


async def test_cancelled_task_ends_after_its_training_function(create_job):
    job, step_event, all_settings = await create_job(1, 1), threading.Event(), []

    def run_step(model, settings):
        all_settings.append(settings)
        step_event.wait(WAIT_TIMEOUT_SECONDS)

    task = asyncio.create_task(job.devices[0].client.run_round(run_step))
    await wait_until(lambda: all_settings)
    try:
        for _ in range(2):
            task.cancel()
            await asyncio.wait([task], timeout=0.2)
        assert (all_settings[0].is_cancelled, task.done()) == (True, False)
    finally:
        step_event.set()
    await wait_until(task.cancelled)


async def test_download_during_a_prefetch_of_the_same_file_repeats_no_bytes(create_job):
    job = await create_job(1, 1, CONTENT, download_encoding="float32")
    async with FaultProxy(job.cluster) as proxy:
        client = AsyncDeviceClient(proxy.urls, job.job_id, job.devices[0].token, job.transport)
        model = await client.get_latest_version()
        reply = None
        while not isinstance(reply, Invitation):
            reply = await client.check_in(can_prefetch=True)
        _, content = await asyncio.gather(client.prepare_round(reply), client.download_model(model))
    assert content == CONTENT
    assert sum(item.reply_size for item in proxy.list_exchanges("download")) == len(CONTENT)


async def test_new_device_client_skips_a_completed_round(create_job):
    job = await create_job(2, 1, max_version=2)
    device, other = await job.open_round()
    await device.upload_values({"a": [1, 0], "b": [0]})
    async with FaultProxy(job.cluster) as proxy:
        client = DeviceClient(proxy.urls, job.job_id, device.token)
        call = start_thread(lambda: client.run_round(train_model))
        await wait_until(lambda: call.done() or proxy.list_exchanges("abort"))
        await other.abort_update()
        assert not call.done()
        await other.join_round()
        result = await wait_for_thread(call)
        client.close()
    assert (result.outcome, result.assignment.round_id) == ("accepted", 2)
