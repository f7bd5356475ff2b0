"""The SDK leaves a silent node on another one's evidence, and never without it."""

import asyncio
import contextlib
import dataclasses
import itertools
import os
import signal
from urllib.parse import urlsplit

from msgspec import structs

from rookfl.client import AsyncDeviceClient, HttpTransport, OperatorClient
from rookfl.protocol.device import OUTAGES_PATH, Assignment, Missing
from testkit.jobs import (
    WAIT_TIMEOUT_SECONDS,
    Job,
    create_config,
    encode_values,
    list_update_ids,
    send_request,
)


class ObservedTransport:
    """Lists the paths, and withholds an upload's body until `probe_count` probes are answered."""

    def __init__(self, transport, probe_count):
        self.transport = transport
        self.paths = []
        self.probe_count = probe_count
        self.has_probed = asyncio.Event()

    @contextlib.asynccontextmanager
    async def send_request(self, request):
        if request.method == "PUT":
            request = dataclasses.replace(request, body=self.iterate_body(request.body))
        self.paths.append(urlsplit(request.url).path)
        async with self.transport.send_request(request) as response:
            yield response
        if self.paths.count(OUTAGES_PATH) == self.probe_count:
            self.has_probed.set()

    async def iterate_body(self, content):
        await self.has_probed.wait()
        yield content


class BalancingTransport:
    """A load balancer at `URL` that forwards its first request to `first_url`."""

    URL = "http://balancer.invalid"

    def __init__(self, transport, first_url, other_url):
        self.transport = transport
        self.urls = itertools.chain([first_url], itertools.repeat(other_url))

    def send_request(self, request):
        url = request.url.replace(self.URL, next(self.urls))
        return self.transport.send_request(dataclasses.replace(request, url=url))


async def test_operator_leaves_a_paused_coordinator_without_a_timeout(create_cluster):
    cluster = create_cluster()
    name = cluster.coordinator_names[0]
    async with HttpTransport(connect_timeout_seconds=1e4, read_timeout_seconds=1e4) as transport:
        # Entry URLs are shuffled, so some of these clients start at the paused coordinator.
        clients = [
            OperatorClient(cluster.operator_urls, cluster.operator_token, transport)
            for _ in range(30)
        ]
        os.killpg(cluster.get_process_ids()[name], signal.SIGSTOP)
        try:
            async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
                replies = await asyncio.gather(*(client.list_jobs() for client in clients))
        finally:
            await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)

    assert replies == [[]] * len(clients)


async def test_every_request_leaves_a_paused_aggregator_without_a_timeout(create_cluster):
    cluster = create_cluster()
    async with HttpTransport(connect_timeout_seconds=1e4, read_timeout_seconds=1e4) as transport:
        job = Job(cluster, transport)
        await job.create(create_config(cohort_size=2, quorum=2, max_shard_count=1), {"w": [100]})
        first, second = await job.open_round()
        update_url, model = first.assignment.update_url, first.assignment.model
        [owner_url] = [url for url in cluster.device_urls if update_url.startswith(f"{url}/")]
        owner = cluster.aggregator_names[cluster.device_urls.index(owner_url)]
        model = structs.replace(model, url=owner_url + urlsplit(model.url).path)
        # Entry URLs are shuffled, so some of these clients start at the paused aggregator.
        clients = [
            AsyncDeviceClient(cluster.device_urls, job.job_id, second.token, transport)
            for _ in range(50)
        ]
        live_url = next(url for url in cluster.device_urls if url != owner_url)
        balancer = BalancingTransport(transport, owner_url, live_url)
        clients.append(AsyncDeviceClient([balancer.URL], job.job_id, second.token, balancer))

        os.killpg(cluster.get_process_ids()[owner], signal.SIGSTOP)
        try:
            async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
                receipt, status, content, *replies = await asyncio.gather(
                    first.upload_values({"w": [2]}),
                    second.get_status(),
                    second.client.download_model(model),
                    *(client.check_in() for client in clients),
                )
                receipts = [receipt, await second.upload_values({"w": [6]}, 3)]
        finally:
            await asyncio.to_thread(cluster.stop_node, owner, signal.SIGKILL)

        assert isinstance(status, Missing)
        assert content == encode_values({"w": [100]})
        assert all(isinstance(reply, Assignment) for reply in replies)
        assert await job.wait_for_values(1) == {"w": [100 + (2 + 6 * 3) / 4]}
        assert await job.get_update_ids(1) == list_update_ids(receipts)


async def test_stalled_upload_to_a_live_aggregator_is_not_repeated(create_job, transport):
    job = await create_job(cohort_size=1, quorum=1, model={"w": [100]})
    [device] = await job.open_round()
    observed = ObservedTransport(transport, probe_count=2)
    client = AsyncDeviceClient(job.cluster.device_urls, job.job_id, device.token, observed)

    await client.upload_update(device.assignment, encode_values({"w": [2]}), 1)

    assert len([path for path in observed.paths if path != OUTAGES_PATH]) == 1
    assert await job.wait_for_values(1) == {"w": [102]}


async def test_outages_need_a_device_token(create_job, transport):
    job = await create_job(cohort_size=1, quorum=1)
    url = job.cluster.device_urls[0] + OUTAGES_PATH
    assert (await send_request(transport, "GET", url, None)).status == 401
    reply = await send_request(transport, "GET", url, job.devices[0].token)
    assert reply.json == {"dead_urls": []}
