"""The access rules of docs/security.md, and what the logs hold."""

import asyncio
import base64
import contextlib
import re
import signal
import ssl
import struct
from urllib.parse import urlsplit

import aiohttp
import pytest

from rookfl.auth.secret_files import Secret
from rookfl.client import HttpTransport, issue_device_token
from rookfl.cluster import salvage
from rookfl.cluster.local import LocalCluster
from rookfl.node.sessions import create_session
from rookfl.protocol import administration, device, operator
from testkit.jobs import Device, Job, create_config, encode_values, send_request

DEVICE_ID = "imei-356938035643809"
# A float32 whose decimal digits and bytes are unlikely to occur by chance.
UPDATE_VALUE = 0.3486328125
UPDATE = {"a": [UPDATE_VALUE] * 2, "b": [UPDATE_VALUE]}
METHODS = ("GET", "POST", "PUT", "PATCH", "DELETE")


@pytest.fixture(scope="module")
def tls_cluster(run_cluster):
    with run_cluster(coordinator_count=1, use_tls=True) as cluster:
        yield cluster


def list_credentials(cluster):
    """Return every text that could be sent as a bearer token."""
    return {
        **{secret.value: cluster.read_active_key(secret) for secret in Secret},
        "cluster.key": (cluster.secrets_directory / "cluster.key").read_text().strip(),
        "device token": issue_device_token(cluster.device_key, DEVICE_ID),
        "empty": "",
    }


def list_paths(*modules):
    """Return every path that the protocol's modules define, so that a new one is tested too."""
    names = [(module, name) for module in modules for name in dir(module) if name.endswith("_PATH")]
    return [re.sub(r"\{\w+\}", "1", getattr(module, name)) for module, name in names]


# A CDN has no token. It gets only encrypted files and rates, under names that need a key.
CDN_PATHS = ["/v1/cdn/files/1", "/v1/cdn/rates/1/1"]
PRIVATE_DEVICE_PATHS = [path for path in list_paths(device) if path not in CDN_PATHS]


async def get_statuses(session, url, token):
    statuses = set()
    for method in METHODS:
        headers = {"Authorization": f"Bearer {token}"}
        async with session.request(method, url, headers=headers) as response:
            statuses.add(response.status)
    return statuses


async def test_guessed_cdn_path_reveals_nothing(tls_cluster):
    config = tls_cluster.read_node_config("aggregator-0")
    file_url, rate_url = (config.listener.url + path for path in CDN_PATHS)
    async with create_session(config.peer_tls) as session:
        assert await get_statuses(session, file_url, "") == {404}
        async with session.get(rate_url) as response:
            assert await response.json() is None


@pytest.mark.parametrize(
    ("name", "listener", "paths", "allowed"),
    [
        ("coordinator-0", "listener", list_paths(operator, administration), {"operator.token"}),
        ("aggregator-0", "listener", PRIVATE_DEVICE_PATHS, {"device token"}),
        ("coordinator-0", "peer_listener", ["/v1/peer", "/peer/etcd/witness"], {"peer.token"}),
        (
            "aggregator-0",
            "peer_listener",
            ["/v1/peer", "/v1/polls", "/peer/credentials"],
            {"peer.token"},
        ),
        ("coordinator-0", "listener", ["/metrics"], {"operator.token", "monitoring.token"}),
        ("aggregator-0", "listener", ["/metrics"], {"monitoring.token"}),
    ],
)
async def test_only_the_right_credential_is_accepted(tls_cluster, name, listener, paths, allowed):
    config = tls_cluster.read_node_config(name)
    async with create_session(config.peer_tls) as session:
        for credential, token in list_credentials(tls_cluster).items():
            for path in paths:
                statuses = await get_statuses(session, getattr(config, listener).url + path, token)
                if credential in allowed:
                    assert 401 not in statuses, (credential, path)
                else:
                    assert statuses - {404} == {401}, (credential, path)


async def test_internal_listeners_refuse_foreign_certificates(tls_cluster, tmp_path):
    foreign = LocalCluster.create(tmp_path, use_tls=True).read_node_config("aggregator-0").peer_tls
    anonymous_context = ssl.create_default_context(cafile=tls_cluster.ca_file)
    foreign_context = ssl.create_default_context(cafile=tls_cluster.ca_file)
    foreign_context.load_cert_chain(foreign.certificate_file, foreign.key_file)
    config = tls_cluster.read_node_config("coordinator-0")
    listeners = [
        config.peer_listener,
        config.etcd_member.client_listener,
        config.etcd_member.peer_listener,
        tls_cluster.read_node_config("aggregator-0").peer_listener,
    ]
    headers = {"Authorization": f"Bearer {tls_cluster.read_active_key(Secret.PEER_TOKEN)}"}
    async with aiohttp.ClientSession(headers=headers) as session:
        for listener in listeners:
            for context in (anonymous_context, foreign_context):
                with pytest.raises(aiohttp.ClientError):
                    await session.get(f"{listener.url}/version", ssl=context)


async def send_raw_request(url, context, content):
    address = urlsplit(url)
    reader, writer = await asyncio.open_connection(address.hostname, address.port, ssl=context)
    writer.write(content)
    with contextlib.suppress(OSError):
        await asyncio.wait_for(reader.read(1), 0.2)
    writer.transport.abort()


async def send_bad_requests(cluster, job, credentials):
    """Put credentials, the device ID and an update into every part of malformed requests."""
    body = encode_values(UPDATE)
    for name in ("coordinator-0", "aggregator-0"):
        config = cluster.read_node_config(name)
        context = config.peer_tls.create_client_context()
        requests = []
        for token in (value.encode() for value in credentials):
            head = b"Host: h\r\nAuthorization: Bearer " + token
            requests += [
                b"GET /v1/jobs/%b?token=%b HTTP/1.1\r\n%b\r\n\r\n" % (token, token, head),
                b"GET /v1/jobs HTTP/1.1\r\n%b\x00\r\n\r\n" % head,
                b"GET /v1/jobs HTTP/1.1\r\n%b%b\r\n\r\n" % (head, b"x" * 70_000),
                b"%b /%b HTTP/9\r\n\r\n" % (token, DEVICE_ID.encode()),
            ]
            for path in ("/v1/peer", f"/v1/jobs/{job.job_id}/check-in", "/v1/jobs/new/restore"):
                start = b"POST %b HTTP/1.1\r\n%b\r\n" % (path.encode(), head)
                content = b'{"%b":"%b"}' % (DEVICE_ID.encode(), token) + body
                requests += [
                    start + b"Content-Length: %d\r\n\r\n%b" % (len(content), content),
                    start + b"Content-Length: 9999\r\n\r\n" + content,
                    start + b"Transfer-Encoding: chunked\r\n\r\n" + content,
                ]
        for url in (config.listener.url, config.peer_listener.url):
            await asyncio.gather(*(send_raw_request(url, context, item) for item in requests))
            await send_raw_request(url, None, requests[0])


async def test_logs_hold_no_secret_device_id_or_update(create_cluster):
    cluster = create_cluster(use_tls=True)
    credentials = [value for value in list_credentials(cluster).values() if value]
    async with HttpTransport(cluster.ca_file) as transport:
        job = Job(cluster, transport)
        await job.create(create_config(cohort_size=4, quorum=3))
        job.devices = [Device(job, f"{DEVICE_ID}-{index}") for index in range(4)]
        first, *others = await job.open_round()
        credentials += [first.token, first.assignment.ticket]
        await send_bad_requests(cluster, job, credentials)
        body = encode_values(UPDATE)
        for content in (
            body[:-1],
            body + body,
            body[8:],
            encode_values(UPDATE | {"b": [1e99]}, float),
        ):
            assert (await first.send_upload(content)).status >= 400
        reply = await send_request(
            transport,
            "PUT",
            first.assignment.update_url,
            others[0].token,
            first.create_headers(),
            body,
        )
        assert reply.status == 403
        receipt = await first.upload_values(UPDATE)

        # The first holds the device's shard, and the second leads.
        [owner] = [
            name
            for name, url in zip(cluster.aggregator_names, cluster.device_urls, strict=True)
            if first.assignment.update_url.startswith(url)
        ]
        for name in (owner, (await job.operator.get_cluster()).leader):
            await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
        await asyncio.gather(*(device.upload_values(UPDATE) for device in others))
        await job.wait_for_values(1)
        await asyncio.to_thread(cluster.start)
    cluster.stop()

    logs = b"".join(path.read_bytes() for path in cluster.directory.glob("*/node.log*")).decode()
    assert logs.count("is starting") == len(cluster.node_names) + 2
    assert "published" in logs
    value_bytes = struct.pack("<f", UPDATE_VALUE) * 2
    private_keys = [path.read_text().split("\n")[1] for path in cluster.directory.rglob("node.key")]
    for text in [
        *(credential[-24:] for credential in credentials),
        *(credential[:24] for credential in credentials),
        *private_keys,
        DEVICE_ID,
        receipt.pseudonym,
        str(UPDATE_VALUE)[:8],
        repr(value_bytes)[2:-1].replace("\\", "\\\\"),
        repr(value_bytes)[2:-1],
        value_bytes.hex(),
        base64.b64encode(body).decode()[-16:],
        "data_offsets",
    ]:
        assert text not in logs


async def test_etcd_of_a_default_local_cluster_needs_a_node_certificate(tmp_path):
    with LocalCluster.create(tmp_path, coordinator_count=1, aggregator_count=1) as cluster:
        config = cluster.read_node_config("coordinator-0")
        assert config.listener.url.startswith("http://")
        url = f"{config.etcd_member.client_listener.url}/v3/kv/put"
        request = {"key": "YQ==", "value": "YQ=="}
        async with create_session(config.peer_tls) as session:
            assert (await session.post(url, json=request)).ok
        await assert_etcd_refuses_anonymous_client(config.etcd_member.client_listener.url)
    async with salvage._serve_copy(config, config.etcd_member) as store:
        await assert_etcd_refuses_anonymous_client(store._endpoints[0])


async def assert_etcd_refuses_anonymous_client(url):
    async with aiohttp.ClientSession(raise_for_status=True) as session:
        for origin in (url, url.replace("https:", "http:")):
            with pytest.raises(aiohttp.ClientError):
                await session.post(f"{origin}/v3/kv/range", json={"key": "YQ=="}, ssl=False)
