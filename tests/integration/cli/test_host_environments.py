"""The CLI and the SDK with proxy variables, an ASCII locale and a running event loop."""

import asyncio
import json
import os
import subprocess
import sys
import threading

import pytest
from aiohttp import test_utils, web

from rookfl.client import AsyncDeviceClient, DeviceClient, HttpTransport, Request, TrainingResult
from testkit.jobs import INITIAL_MODEL, encode_values


@pytest.fixture
async def proxy():
    """Answers every request with 403, and records its target."""

    async def refuse_request(request):
        server.targets.append(request.raw_path)
        return web.Response(status=403, text="<html>Forbidden</html>")

    async with test_utils.RawTestServer(refuse_request) as server:
        server.targets, server.url = [], f"http://{server.host}:{server.port}"
        yield server


async def run_cli(cluster, text, **variables):
    command = [sys.executable, "-m", "rookfl", *text.split(), "--cluster", cluster.directory]
    return await asyncio.to_thread(subprocess.check_output, command, env=os.environ | variables)


@pytest.mark.parametrize(("no_proxy", "expected_status"), [("", 403), ("*", 200)])
async def test_transport_follows_proxy_variables(
    cluster, proxy, monkeypatch, no_proxy, expected_status
):
    monkeypatch.setenv("http_proxy", proxy.url)
    monkeypatch.setenv("no_proxy", no_proxy)
    request = Request("GET", f"{cluster.device_urls[0]}/health/live")
    async with HttpTransport() as transport, transport.send_request(request) as response:
        assert response.status == expected_status


async def test_local_cluster_is_reached_without_the_proxy(cluster, proxy):
    await run_cli(cluster, "job list", http_proxy=proxy.url, no_proxy="")
    await run_cli(cluster, "cluster status", http_proxy=proxy.url, no_proxy="")
    assert proxy.targets == []


async def test_error_page_of_a_proxy_causes_a_failover(cluster, create_job, proxy, transport):
    job = await create_job(1, 1)
    urls = [proxy.url, cluster.device_urls[0]]
    # A client starts at a random entry URL.
    while not proxy.targets:
        client = AsyncDeviceClient(urls, job.job_id, job.devices[0].token, transport)
        assert (await client.get_latest_version()).version == 0


async def test_json_output_is_valid_in_an_ascii_locale(cluster, create_job):
    training = {"note": "Größe 😀"}
    job = await create_job(1, 1, training=training)
    output = await run_cli(cluster, f"job status {job.job_id} --json", PYTHONIOENCODING="ascii")
    assert json.loads(output)["config"]["training"] == training


async def test_whole_float_header_and_text_metric_keep_the_update(create_job):
    [device] = await (await create_job(1, 1)).open_round()
    headers = {"Rookfl-Example-Count": "3.0", "Rookfl-Metrics": '{"loss":null,"backend":"cpu"}'}
    reply = await device.send_upload(encode_values(INITIAL_MODEL), headers)
    assert reply.json["status"] == "accepted"


@pytest.mark.parametrize("error_type", [None, ValueError, KeyboardInterrupt])
async def test_blocking_client_trains_on_the_thread_of_a_running_loop(
    cluster, create_job, error_type
):
    job, threads = await create_job(1, 1), []

    def train_model(model, settings):
        threads.append(threading.current_thread())
        if error_type:
            raise error_type
        return TrainingResult(model, 1)

    with DeviceClient(cluster.device_urls, job.job_id, job.devices[0].token) as client:
        if error_type:
            with pytest.raises(error_type):
                client.run_round(train_model)
            assert client.get_latest_version().version == 0
        else:
            assert client.run_round(train_model).outcome == "accepted"
    assert threads == [threading.current_thread()]
