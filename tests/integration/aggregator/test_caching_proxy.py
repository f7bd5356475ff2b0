"""Rounds through a real nginx with the documented configuration, one per aggregator."""

import contextlib
import dataclasses
from urllib.parse import urlsplit

import pytest

from rookfl.auth.certificates import CertificateAuthority
from rookfl.client import HttpTransport
from rookfl.tensors import compute_digest
from testkit.jobs import (
    WAIT_TIMEOUT_SECONDS,
    Job,
    create_config,
    decode_values,
    encode_values,
    iterate_chunks,
    send_request,
)
from tests.integration.proxies import find_free_port, run_nginx

HOST = "127.77.0.2"


class ProxiedTransport:
    """Has the effect of setting each aggregator's `listener.url` to its proxy."""

    def __init__(self, transport, proxy_urls):
        self._transport = transport
        self._proxy_urls = proxy_urls

    def send_request(self, request):
        for origin, proxy_url in self._proxy_urls.items():
            if request.url.startswith(f"{origin}/"):
                request = dataclasses.replace(request, url=request.url.replace(origin, proxy_url))
        return self._transport.send_request(request)


@pytest.fixture
async def job(cluster, tmp_path):
    authority = CertificateAuthority.create()
    (tmp_path / "ca.pem").write_text(authority.issue_own_certificate())
    (tmp_path / "proxy.pem").write_text("".join(authority.issue_certificate("proxy", [HOST])))
    async with contextlib.AsyncExitStack() as stack:
        proxy_urls = {
            url: await stack.enter_async_context(
                run_nginx(
                    tmp_path / f"nginx-{index}",
                    f"https://{HOST}:{find_free_port(HOST)}",
                    urlsplit(url).netloc,
                    tmp_path / "proxy.pem",
                )
            )
            for index, url in enumerate(cluster.device_urls)
        }
        transport = await stack.enter_async_context(HttpTransport(tmp_path / "ca.pem"))
        proxied_job = Job(cluster, ProxiedTransport(transport, proxy_urls))
        await proxied_job.create(create_config(cohort_size=1, quorum=1))
        yield proxied_job


async def test_cache_serves_only_published_versions_and_latest_is_never_stale(job):
    [device] = job.devices
    job_url = f"{job.cluster.device_urls[0]}/v1/jobs/{job.job_id}"

    async def get_path(path, headers=None):
        return await send_request(job.transport, "GET", f"{job_url}/{path}", device.token, headers)

    def get_model_path(version):
        model = encode_values({"a": [1 + version, 2], "b": [10]})
        return f"models/{compute_digest(model)}"

    for version in range(5):
        await job.open_round()
        assert (await get_path("latest")).json["version"] == version
        assert device.assignment.model.version == version
        # The refusal of the next version must not be cached either.
        (await get_path(get_model_path(version + 1))).assert_refusal(404, "not_found", "")
        for cache_status in ("MISS", "HIT"):
            reply = await get_path(get_model_path(version))
            assert reply.headers["X-Cache-Status"] == cache_status
            assert decode_values(reply.body) == {"a": [1 + version, 2], "b": [10]}
        part = await get_path(get_model_path(version), {"Range": "bytes=9-"})
        assert (part.status, part.body) == (206, reply.body[9:])
        assert (await device.get_status()).update_id is None
        body = encode_values({"a": [1, 0], "b": [0]})
        receipt = await device.send_upload(lambda body=body: iterate_chunks(body))
        assert (await device.get_status()).update_id == receipt.json["update_id"]
        await job.operator.wait_for_version(job.job_id, version + 1, WAIT_TIMEOUT_SECONDS)

    # Version 0 is still in the cache, but aggregators serve only the latest 4.
    (await get_path(get_model_path(0))).assert_refusal(404, "not_found", "")


async def test_cached_model_needs_a_token(job):
    [device] = await job.open_round()
    model = device.assignment.model
    assert compute_digest(await device.client.download_model(model)) == model.digest
    for token in (None, job.cluster.operator_token):
        reply = await send_request(job.transport, "GET", model.url, token)
        reply.assert_refusal(401, "unauthenticated", "")


async def test_proxy_accepts_a_long_header(job):
    url = f"{job.cluster.device_urls[0]}/v1/jobs/{job.job_id}/latest"
    headers = {"Cookie": "x" * 12_000}
    reply = await send_request(job.transport, "GET", url, job.devices[0].token, headers)
    assert reply.status == 200
