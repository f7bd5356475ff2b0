"""The SDK completes a round when a transfer is cut or the shard's owner fails."""

import asyncio
import contextlib
import dataclasses
import os
import signal

import pytest

from rookfl.client import AsyncDeviceClient, Outcome, Response, TrainingResult, TransportError
from testkit.jobs import Job, create_config, list_update_ids


def add_six(model, settings):
    return TrainingResult({"w": model["w"] + 6}, example_count=3)


class FaultyTransport:
    """Cuts the first download and the first upload, and loses the second upload's reply."""

    def __init__(self, transport):
        self.transport = transport
        self.upload_count = 0
        self.download_ranges = []

    @contextlib.asynccontextmanager
    async def send_request(self, request):
        if request.method == "PUT":
            self.upload_count += 1
            if self.upload_count == 1:
                request = dataclasses.replace(request, body=iterate_until_cut(request.body))
        async with self.transport.send_request(request) as response:
            if request.method == "PUT" and response.status == 200:
                raise TransportError("the reply was lost")
            if "/models/" in request.url:
                self.download_ranges.append(request.headers.get("Range"))
                if len(self.download_ranges) == 1:
                    chunks = iterate_until_cut(await response.read_body())
                    response = Response(response.status, response.headers, chunks)
            yield response


async def iterate_until_cut(content):
    yield content[:30]
    raise TransportError("the connection was cut")


async def test_cut_transfers_and_a_lost_reply_count_once(create_job, transport):
    job = await create_job(cohort_size=2, quorum=2, model={"w": [100]})
    device, other_device = await job.open_round()
    faulty_transport = FaultyTransport(transport)
    client = AsyncDeviceClient(job.cluster.device_urls, job.job_id, device.token, faulty_transport)

    result = await client.run_round(add_six)
    other_receipt = await other_device.upload_values({"w": [2]}, 1)

    assert result.outcome is Outcome.ACCEPTED
    assert faulty_transport.download_ranges == [None, "bytes=30-"]
    assert faulty_transport.upload_count == 2
    assert await job.wait_for_values(1) == {"w": [100 + (2 + 6 * 3) / 4]}
    assert await job.get_update_ids(1) == list_update_ids([result.receipt, other_receipt])


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
async def test_upload_fails_over_from_the_shard_owner(create_cluster, transport, fault):
    cluster = create_cluster()
    job = Job(cluster, transport)
    await job.create(create_config(cohort_size=2, quorum=2, max_shard_count=1), {"w": [100]})
    device, other_device = await job.open_round()
    other_receipt = await other_device.upload_values({"w": [2]}, 1)
    [owner] = [
        name
        for name, url in zip(cluster.aggregator_names, cluster.device_urls, strict=True)
        if device.assignment.update_url.startswith(f"{url}/")
    ]

    os.killpg(cluster.get_process_ids()[owner], fault)
    result = await device.client.complete_assignment(device.assignment, add_six)
    await asyncio.to_thread(cluster.stop_node, owner, signal.SIGKILL)

    assert result.outcome is Outcome.ACCEPTED
    assert await job.wait_for_values(1) == {"w": [100 + (2 + 6 * 3) / 4]}
    assert await job.get_update_ids(1) == list_update_ids([result.receipt, other_receipt])
