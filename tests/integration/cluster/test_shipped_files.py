"""Generated deployments together with the files in deploy/."""

import asyncio
import contextlib
import re
import ssl
import subprocess
import sys
from urllib.parse import urlsplit

import pytest

from rookfl.auth.certificates import CertificateAuthority
from rookfl.client import HttpTransport
from rookfl.cluster.local import choose_loopback_address
from rookfl.http_server.messages import MAX_HEAD_SIZE
from rookfl.node.sessions import create_session
from testkit.cdn import DEPLOY_DIRECTORY, copy_shipped_file
from testkit.deployment import DELTA, Deployment
from testkit.jobs import (
    WAIT_TIMEOUT_SECONDS,
    create_config,
    gather_gradually,
    list_update_ids,
    send_request,
)
from testkit.key_holders import HolderCluster
from tests.integration.proxies import (
    find_free_port,
    run_haproxy,
    run_nginx,
    run_server,
)
from tests.programs import ETCD_3_5, require_program

DEVICE_COUNT = 100
HELD_REQUEST_COUNT = 1000


def run_prometheus(directory, cluster):
    names = [f"coordinator-{index}.example.com:7000" for index in range(3)]
    names += [f"aggregator-{index}.example.com:443" for index in range(3)]
    targets = [urlsplit(url).netloc for url in cluster.operator_urls + cluster.device_urls]
    replacements = dict(zip(names, targets, strict=True)) | {"15s": "2s"}
    for index, name in enumerate(cluster.key_holder_names):
        config = cluster.read_holder_config(name)
        replacements |= {f"k{index}.example.org:9000": urlsplit(config.listener.url).netloc}
        replacements |= {"\n#   ": "\n  "}
        directory.mkdir(exist_ok=True)
        token = (cluster.directory / name / "secrets/monitoring.token").read_text()
        (directory / f"k{index}-monitoring.token").write_text(token)
    copy_shipped_file("prometheus/prometheus.yml", directory, replacements)
    copy_shipped_file("prometheus/alerts.yml", directory, {})
    (directory / "rookfl-ca.pem").write_text(cluster.ca_file.read_text())
    (directory / "rookfl-monitoring.token").write_text(cluster.monitoring_token)
    address = f"{choose_loopback_address()}:9091"
    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    return run_server([*command, f"--web.listen-address={address}"], directory, f"http://{address}")


async def test_round_behind_both_proxies_on_etcd_3_5_is_scraped(tmp_path):
    deployment = Deployment(tmp_path)
    for node in deployment.inventory["coordinators"].values():
        node["settings"] = {"etcd_member": {"binary": require_program(ETCD_3_5)}}
    for node in deployment.inventory["aggregators"].values():
        node |= {"port": find_free_port("127.0.0.1"), "proxy_url": f"https://{node['host']}:8443"}
    await deployment.generate_files()
    cluster = deployment.files
    async with contextlib.AsyncExitStack() as stack:
        for name, run_proxy in {"a0": run_nginx, "a1": run_haproxy, "a2": run_nginx}.items():
            config, certificate_file = cluster.read_node_config(name), tmp_path / f"{name}.pem"
            tls, listener = config.peer_tls, config.listener
            certificate_file.write_text(tls.certificate_file.read_text() + tls.key_file.read_text())
            address = f"{listener.host}:{listener.port}"
            await stack.enter_async_context(
                run_proxy(tmp_path / name, listener.url, address, certificate_file)
            )
        url = await stack.enter_async_context(run_prometheus(tmp_path / "prometheus", cluster))
        await stack.enter_async_context(deployment)

        config = cluster.read_node_config("c0")
        session = await stack.enter_async_context(create_session(config.peer_tls))
        async with session.get(config.etcd_endpoints[0] + "/version") as response:
            assert (await response.json())["etcdserver"].startswith("3.5.")

        job = await deployment.connect_job()
        await job.create(create_config(DEVICE_COUNT, DEVICE_COUNT))
        await job.open_round()
        receipts = await job.report_updates(*[(DELTA, 1)] * DEVICE_COUNT)
        assert await job.wait_for_values(1) == {"a": [2, 3], "b": [11]}
        assert await job.get_update_ids(1) == list_update_ids(receipts)

        await wait_for_samples(job.transport, url, "up", ["1"] * 6)
        await wait_for_samples(job.transport, url, "max(rookfl_job_version)", ["1"])


async def wait_for_samples(transport, url, query, expected):
    async def query_values():
        query_url = f"{url}/api/v1/query?query={query}"
        reply = await send_request(transport, "GET", query_url, None, is_retried=False)
        return reply.status == 200 and [item["value"][1] for item in reply.json["data"]["result"]]

    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while await query_values() != expected:  # noqa: ASYNC110
            await asyncio.sleep(0.2)


async def test_key_holders_are_scraped_with_their_own_tokens(tmp_path, transport):
    options = {"use_tls": True, "use_key_holders": True, "aggregator_count": 3}
    with HolderCluster.create(tmp_path / "cluster", **options) as cluster:
        async with run_prometheus(tmp_path / "prometheus", cluster) as url:
            query = 'rookfl_key_holder_info{job="rookfl"}'
            await wait_for_samples(transport, url, query, ["1"] * 4)


@pytest.mark.parametrize("run_proxy", [run_nginx, run_haproxy])
async def test_proxy_holds_many_requests_at_once(tmp_path, run_proxy):
    barrier = asyncio.Barrier(HELD_REQUEST_COUNT)

    async def hold_request(reader, writer):
        with contextlib.closing(writer):
            # A health check sends nothing.
            if await reader.read(4096):
                await barrier.wait()
                writer.write(b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")

    host, authority = choose_loopback_address(), CertificateAuthority.create()
    (tmp_path / "ca.pem").write_text(authority.issue_own_certificate())
    (tmp_path / "proxy.pem").write_text("".join(authority.issue_certificate("proxy", [host])))
    async with (
        # The first request gets no reply until the last one has arrived.
        HttpTransport(
            tmp_path / "ca.pem",
            connect_timeout_seconds=WAIT_TIMEOUT_SECONDS,
            read_timeout_seconds=WAIT_TIMEOUT_SECONDS,
        ) as transport,
        await asyncio.start_server(hold_request, host, 8000, backlog=HELD_REQUEST_COUNT),
        run_proxy(tmp_path, f"https://{host}:8443", f"{host}:8000", tmp_path / "proxy.pem") as url,
    ):
        requests = (
            send_request(transport, "GET", f"{url}/v1/", None) for _ in range(HELD_REQUEST_COUNT)
        )
        assert {reply.status for reply in await gather_gradually(requests)} == {204}


@pytest.mark.parametrize("run_proxy", [run_nginx, run_haproxy])
async def test_proxy_forwards_the_largest_head_from_ipv6_and_logs_no_address(
    tmp_path, run_proxy, capfd
):
    async def answer_request(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(EOFError, ConnectionError):
            if b"/v1/failure" not in await reader.readuntil(b"\r\n\r\n"):
                writer.write(b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")

    async def get_status(path):
        head = f"GET {path} HTTP/1.1\r\nHost: proxy\r\nAuthorization: ".ljust(
            MAX_HEAD_SIZE - 4, "a"
        )
        reader, writer = await asyncio.open_connection("::1", port, ssl=context)
        with contextlib.closing(writer):
            writer.write(f"{head}\r\n\r\n".encode())
            return int((await reader.readline()).split()[1])

    host, authority = choose_loopback_address(), CertificateAuthority.create()
    context = ssl.create_default_context(cadata=authority.issue_own_certificate())
    certificate_file, port = tmp_path / "proxy.pem", find_free_port("::1")
    certificate_file.write_text("".join(authority.issue_certificate("proxy", ["::1"])))
    async with (
        await asyncio.start_server(answer_request, host, 8000),
        run_proxy(tmp_path, f"https://{host}:8443", f"{host}:8000", certificate_file, port),
    ):
        assert [await get_status("/v1/"), await get_status("/v1/failure")] == [204, 502]
    logs = [*capfd.readouterr(), *(path.read_text() for path in tmp_path.rglob("*.log"))]
    assert "::1" not in "".join(logs)


def test_etcd_is_installed_inside_the_cache_directory_of_the_systemd_unit(tmp_path, monkeypatch):
    unit = (DEPLOY_DIRECTORY / "systemd/rookfl-coordinator@.service").read_text()
    settings = dict(re.findall(r"^(\w+)=(.*)", unit.replace("%C", str(tmp_path)), re.MULTILINE))
    for assignment in [*settings["Environment"].split(), f"HOME={tmp_path}"]:
        monkeypatch.setenv(*assignment.split("="))
    monkeypatch.setenv("PATH", "")
    script = "from rookfl.etcd_supervisor.binary import resolve_etcd_binary as r; print(r())"
    binary = subprocess.check_output([sys.executable, "-c", script], text=True).strip()
    assert b"etcd Version" in subprocess.check_output([binary, "--version"])
    # ProtectSystem=strict makes every other directory read-only.
    assert [path.name for path in tmp_path.iterdir()] == [settings["CacheDirectory"]]
