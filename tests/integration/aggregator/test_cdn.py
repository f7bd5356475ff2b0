"""Rounds and releases with nginx and deploy/nginx/cdn.conf as the CDN, over TLS."""

import os
import signal

import numpy as np
import psutil
import pytest

from rookfl.client import HttpTransport
from rookfl.cluster.local import LocalCluster
from rookfl.protocol.cdn import create_file_cipher
from rookfl.tensors import compute_digest
from testkit.cdn import run_cdn
from testkit.compilation import compile_nodes
from testkit.jobs import Device, Job, create_config, send_request
from testkit.waiting import wait_until
from tests.integration.aggregator.invitations import VALUE_COUNT, invite_cohort, open_round


class RecordingTransport:
    def __init__(self, transport):
        self._transport = transport
        self.requests = []

    def send_request(self, request):
        self.requests.append(request)
        return self._transport.send_request(request)

    def list_downloads(self):
        """Return where each download went, and whether it had a token."""
        return [
            ("cdn" if "/cdn/" in item.url else "aggregator", "Authorization" in item.headers)
            for item in self.requests
            if "/cdn/files/" in item.url or "/models/" in item.url
        ]


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    compile_nodes()
    options = {"coordinator_count": 1, "aggregator_count": 2, "use_tls": True}
    cluster = LocalCluster.create(tmp_path_factory.mktemp("cluster"), **options)
    with run_cdn(cluster) as cdn, cluster:
        yield cluster, cdn


@pytest.fixture
async def job(deployment):
    async with HttpTransport(deployment[0].ca_file) as transport:
        job = Job(deployment[0], RecordingTransport(transport))
        config = create_config(4, 4, download_encoding="int8", close_tail_fraction=0.2)
        await job.create(config, draw_values(1))
        yield job


def draw_values(deviation):
    return {"w": np.random.default_rng(int(10 * deviation)).normal(0, deviation, VALUE_COUNT)}


def find_cache_file(cdn, file):
    key = f"KEY: {file.cdn.url.removeprefix(cdn.url)}\n".encode()
    paths = (path for path in cdn.cache_directory.glob("*") if len(path.name) == 32)
    return next((path for path in paths if key in path.read_bytes()), None)


async def test_rounds_download_only_from_the_cdn_and_send_it_no_token(job, deployment):
    await open_round(job, await invite_cohort(job, "first"))
    second = await invite_cohort(job, "second")
    await job.report_updates(*[(draw_values(0.1), 1)] * 4)
    await open_round(job, second)
    for phone in second:
        file = phone.assignment.download
        assert file.difference.base_digest
        # An aggregator has filled the cache.
        await wait_until(lambda file=file: find_cache_file(deployment[1], file.difference))
        assert compute_digest(await phone.client.download_model(file)) == file.digest
    assert set(job.transport.list_downloads()) == {("cdn", False)}

    difference = file.difference
    reply = await send_request(job.transport, "GET", difference.cdn.url, None)
    assert reply.headers["X-Cache-Status"] == "HIT"
    assert compute_digest(reply.body) != difference.digest
    content = create_file_cipher(bytes.fromhex(difference.cdn.key)).update(reply.body)
    # An installed app ignores `cdn`, and its token stays with the aggregators.
    assert difference.url.startswith(tuple(job.cluster.device_urls))
    assert (await send_request(job.transport, "GET", difference.url, phone.token)).body == content
    for url in job.cluster.device_urls:
        origin_url = difference.cdn.url.replace(deployment[1].url, url)
        assert (await send_request(job.transport, "GET", origin_url, None)).body == reply.body


async def test_cdn_serves_a_release_and_no_other_path(job, deployment):
    await job.operator.release_version(job.job_id, 0, skip_gate=True)
    phone = Device(job, "phone")
    model = (await phone.client.get_release()).model
    assert compute_digest(await phone.client.download_model(model)) == model.digest
    assert job.transport.list_downloads() == [("cdn", False)]
    for url in (model.cdn.url[:-4], f"{deployment[1].url}/v1/jobs/{job.job_id}/latest"):
        assert (await send_request(job.transport, "GET", url, None)).status == 404


@pytest.mark.parametrize("fault", ["stale", "wrong_bytes", "frozen"])
async def test_device_falls_back_and_remembers_the_failure(job, deployment, fault):
    cdn, phone = deployment[1], Device(job, "phone")
    first = await phone.client.get_latest_version()
    await open_round(job, await invite_cohort(job, "first"))
    await job.report_updates(*[(draw_values(0.1), 1)] * 4)
    await job.wait_for_values(1)
    model = await phone.client.get_latest_version()
    old, new = [
        (await send_request(job.transport, "GET", file.cdn.url, None)).body
        for file in (first, model)
    ]
    await wait_until(lambda: find_cache_file(cdn, model))
    path = find_cache_file(cdn, model)
    body = {"stale": old, "wrong_bytes": new[:-1] + bytes([new[-1] ^ 1]), "frozen": new}[fault]
    path.write_bytes(path.read_bytes()[: -len(new)] + body)
    job.transport.requests.clear()
    workers = psutil.Process(cdn.process_id).children() if fault == "frozen" else []
    for worker in workers:
        os.kill(worker.pid, signal.SIGSTOP)
    try:
        for file in (model, first):
            assert compute_digest(await phone.client.download_model(file)) == file.digest
    finally:
        for worker in workers:
            os.kill(worker.pid, signal.SIGCONT)
    assert job.transport.list_downloads() == [("cdn", False), *[("aggregator", True)] * 2]
