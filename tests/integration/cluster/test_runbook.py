"""The procedures of docs/runbook.md, on generated deployments under load."""

import asyncio
import os
import shutil
import signal
import ssl
from http.client import HTTPSConnection
from urllib.parse import urlsplit

import pytest

from rookfl.auth import key_rings
from rookfl.auth.certificates import CertificateAuthority
from rookfl.auth.secret_files import Secret
from rookfl.client import HttpTransport
from rookfl.cluster.directory import write_certificate
from rookfl.cluster.local import LocalCluster, choose_loopback_address
from rookfl.etcd_supervisor.binary import resolve_etcd_binary
from rookfl.etcd_supervisor.process import run_etcd
from rookfl.node.config import PeerTlsConfig
from rookfl.protocol.errors import RefusalError
from testkit.deployment import DELTA, DEVICE_COUNT, Deployment, Training, run_rookfl
from testkit.jobs import (
    INITIAL_MODEL,
    WAIT_TIMEOUT_SECONDS,
    Job,
    create_config,
    decode_values,
    encode_values,
    send_request,
)
from testkit.releases import create_release_prefix

RELEASED_JOB = f"""
cohort_size = {DEVICE_COUNT}
max_cohort_size = {DEVICE_COUNT}
quorum = {DEVICE_COUNT}
deadline_seconds = 500
check_in_period_seconds = 0
selection_window_seconds = 0.1
"""


async def wait_for_refusal(job, url, token):
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while (await send_request(job.transport, "GET", url, token)).status != 401:  # noqa: ASYNC110
            await asyncio.sleep(0.1)


async def test_secrets_rotate_without_losing_a_round(tmp_path):
    async def run_step(step, options):
        for secret in Secret:
            await deployment.run_command("secret", step, secret, *options.get(secret, ()))
        for name in deployment.files.node_names:
            deployment.copy_files([name])
            await training.wait_for_rounds(1)
        # A round can end before the last node reloads its keys.
        await asyncio.sleep(key_rings._RELOAD_SECONDS)

    async with Deployment(tmp_path) as deployment:
        job, idle_job = await deployment.create_job(), await deployment.connect_job()
        await idle_job.create(create_config(1, 1))
        [idle_device] = await idle_job.open_round()
        old_keys = await deployment.read_json("secret", "status")
        old_token, old_operator_token = job.devices[0].token, job.cluster.operator_token
        async with Training(job) as training:
            await deployment.run_command("secret", "add", "peer.token")
            deployment.copy_files(["a0", "a1", "c0", "c1", "c2"])
            output = await deployment.run_command(
                "secret", "activate", "peer.token", expected_code=1
            )
            assert "do not accept the new key yet: a2;" in output
            await run_step("add", {})
            await run_step("activate", {})
            training.replace_devices()

            output = await deployment.run_command("secret", "retire", "device.key", expected_code=1)
            assert "for another 29 days" in output
            os.utime(deployment.files.secrets_directory / "ticket.key", (0, 0))
            # The old token and ticket still work, and the device has kept its pseudonym.
            old_assignment = idle_device.assignment
            idle_device.assignment = await idle_device.client.wait_for_assignment()
            assert idle_device.assignment.ticket != old_assignment.ticket
            receipt = await idle_device.client.upload_update(
                old_assignment, encode_values(DELTA), 1
            )
            assert await idle_device.get_status() == receipt
            await run_step("retire", {Secret.DEVICE_KEY: ["--force"]})
            await training.wait_for_rounds(2)
        assert await training.check_history() == 0

        await wait_for_refusal(job, job.cluster.operator_urls[0] + "/v1/jobs", old_operator_token)
        for url in job.cluster.device_urls:
            await wait_for_refusal(job, f"{url}/v1/jobs/{job.job_id}/latest", old_token)
        headers = idle_device.create_headers(old_assignment)
        token = (await deployment.run_command("token", "device-0")).strip()
        reply = await send_request(job.transport, "GET", old_assignment.update_url, token, headers)
        assert reply.json["update_id"] == receipt.update_id
        reply = await send_request(job.transport, "PUT", old_assignment.update_url, token, headers)
        reply.assert_refusal(403, "invalid_ticket", "ticket")
        for name, node in (await deployment.read_json("secret", "status")).items():
            for secret, key_ids in node["key_ids"].items():
                assert len(key_ids) == 1
                assert key_ids != old_keys[name]["key_ids"][secret]


async def test_certificate_authority_rotates_without_losing_a_round(tmp_path):
    async def restart_nodes():
        deployment.copy_files()
        for name in deployment.files.node_names:
            await deployment.restart_node(name)
            await training.wait_for_rounds(2)

    async with Deployment(tmp_path, coordinator_count=1, aggregator_count=2) as deployment:
        old_directory = shutil.copytree(deployment.directory / "a0" / "secrets", tmp_path / "old")
        await deployment.run_command("certificate", "add-ca")
        output = await deployment.run_command("certificate", "renew", expected_code=1)
        assert "do not trust the newest CA yet: a0, a1, c0" in output
        job = await deployment.create_job()
        async with Training(job) as training:
            await restart_nodes()
            await deployment.run_command("certificate", "renew")
            await restart_nodes()
            await deployment.run_command("certificate", "retire-ca")
            deployment.copy_files()
            await deployment.restart_node("c0")
            await training.wait_for_rounds(2)
        assert await training.check_history() == 0

        config = deployment.hosts.read_node_config("c0")
        old_tls = PeerTlsConfig(
            old_directory / "node.pem", old_directory / "node.key", deployment.files.ca_file
        )
        for url in (config.peer_listener.url, config.etcd_member.client_listener.url):
            connection = HTTPSConnection(
                urlsplit(url).netloc, context=old_tls.create_client_context()
            )
            with pytest.raises((ssl.SSLError, ConnectionError)):
                connection.request("GET", "/version")
                connection.getresponse()


async def test_nodes_are_added_removed_and_replaced_under_load(tmp_path):
    async with Deployment(tmp_path, aggregator_count=2) as deployment:
        job = await deployment.create_job()
        async with Training(job) as training:
            # The name has that of the removed node as a prefix.
            deployment.inventory["aggregators"]["a00"] = {"host": choose_loopback_address()}
            await deployment.generate_files()
            deployment.copy_files(["a00"])
            deployment.hosts.start_node("a00")
            await deployment.run_command("node", "wait", "a00")

            output = await deployment.run_command("node", "remove", "c0", expected_code=1)
            assert "take it out of the inventory" in output
            output = await deployment.run_command("node", "remove", "a", expected_code=1)
            assert "no node named 'a' is registered" in output
            url = job.cluster.operator_urls[0] + "/v1/cluster/nodes/a0"
            token = job.cluster.operator_token
            reply = await send_request(job.transport, "DELETE", url, token, is_retried=False)
            assert (reply.status, reply.json["message"]) == (503, "a0 is running; stop it first")
            await asyncio.to_thread(deployment.hosts.stop_node, "a0")
            output = await deployment.run_command(
                "node", "wait", "a0", "a1", "--timeout=0", expected_code=1
            )
            assert "not ready after 0 s: a0" in output
            await deployment.run_command("node", "remove", "a0")
            del deployment.inventory["aggregators"]["a0"]
            await deployment.generate_files()
            deployment.copy_files([])

            await asyncio.to_thread(deployment.hosts.stop_node, "c1", signal.SIGKILL)
            shutil.rmtree(tmp_path / "data" / "c1")
            await asyncio.to_thread(deployment.hosts.start)
            await training.wait_for_rounds(2)
        assert await training.check_history() == 0
        nodes = (await deployment.read_json("node", "list"))["nodes"]
        assert [node["name"] for node in nodes] == ["a00", "a1", "c0", "c1", "c2"]
        assert all(node["is_ready"] for node in nodes)


async def train_rounds(job, round_count):
    async with Training(job) as training:
        await training.wait_for_rounds(round_count)
    assert await training.check_history() == 0
    return await job.operator.get_job(job.job_id)


async def test_backups_restore_without_reusing_a_number(tmp_path):
    backup, salvage = tmp_path / "backup", tmp_path / "salvage"
    async with Deployment(tmp_path / "old", aggregator_count=2) as old:
        job = await old.create_job(verifiable_version_count=2)
        async with Training(job):
            await old.run_command("backup", "create", backup)
        await train_rounds(job, 5)
        await old.run_command("job", "prune", job.job_id, "--before", 2)
        await old.run_command("backup", "create", backup)
        saved = (await job.operator.get_job(job.job_id)).latest
        saved_model = await job.operator.get_model(job.job_id, saved.version)
        last = (await train_rounds(job, 2)).latest
        [old_device, *_] = await job.open_round()
        last_round_id = old_device.assignment.round_id

        node_file = old.hosts.directory / "c0" / "node.toml"
        output = await run_rookfl("backup", "salvage", node_file, salvage, expected_code=1)
        assert "is running; stop every coordinator first" in output
        # A reply of c0 shows that it has applied the last transaction.
        await asyncio.to_thread(old.hosts.stop_node, "c1", signal.SIGKILL)
        await job.operator.get_job(job.job_id)
    for name in ("c1", "c2"):
        shutil.rmtree(old.root / "data" / name)
    output = await run_rookfl("backup", "salvage", node_file, salvage)
    assert f"up to version {last.version}" in output

    async with Deployment(tmp_path / "new", 1, 2) as new:
        await new.run_command("backup", "restore", backup, job.job_id)
        output = await new.run_command("backup", "restore", salvage, job.job_id, expected_code=1)
        assert "exists" in output

        job = await new.connect_job(job.job_id)
        status = await job.operator.get_job(job.job_id)
        assert status.state == "paused" and (first_version := status.latest.version) > last.version
        assert await job.operator.get_model(job.job_id, first_version) == saved_model
        assert await job.operator.get_version(job.job_id, saved.version) == saved
        for version in range(saved.version + 1, last.version + 1):
            with pytest.raises(RefusalError, match="a restore has skipped it"):
                await job.operator.get_model(job.job_id, version)
        with pytest.raises(RefusalError, match="a restore has skipped it"):
            await job.operator.roll_back_job(job.job_id, last.version)
        await new.run_command("job", "resume")
        status = await train_rounds(job, 1)
        assert (
            await job.operator.get_version(job.job_id, first_version + 1)
        ).round_id > last_round_id
        model = decode_values(await job.operator.get_model(job.job_id, status.latest.version))
        assert model["b"] == [10 + saved.version + status.latest.version - first_version]
        await new.run_command("verify")
        await new.run_command("backup", "create", backup)
        output = await new.run_command("backup", "create", salvage, expected_code=1)
        assert "holds versions that job" in output

    async with Deployment(tmp_path / "salvaged", 1, 2) as new:
        await new.run_command("backup", "restore", salvage, job.job_id)
        job = await new.connect_job(job.job_id)
        restored = (await job.operator.resume_job(job.job_id)).latest
        assert await job.operator.get_version(job.job_id, last.version) == last
        status = await train_rounds(job, 1)
        assert (await job.wait_for_values(status.latest.version))["b"] == [
            10 + last.version + status.latest.version - restored.version
        ]


async def test_external_etcd_with_its_own_authority(tmp_path):
    authority, host = CertificateAuthority.create(), choose_loopback_address()
    (tmp_path / "etcd-ca.pem").write_text(authority.issue_own_certificate())
    write_certificate(tmp_path / "server", authority, [host, "127.0.0.1"])
    write_certificate(tmp_path / "client", authority, ["rookfl.example"])
    arguments = [
        f"--data-dir={tmp_path}/etcd",
        *(f"--{name}-client-urls=https://{host}:2379" for name in ("listen", "advertise")),
        f"--listen-peer-urls=http://{host}:2380",
        f"--cert-file={tmp_path}/server/secrets/node.pem",
        f"--key-file={tmp_path}/server/secrets/node.key",
        f"--trusted-ca-file={tmp_path}/etcd-ca.pem",
        "--client-cert-auth",
        *("--auto-compaction-mode=periodic", "--auto-compaction-retention=1m"),
    ]
    settings = {
        "etcd_endpoints": [f"https://{host}:2379"],
        "etcd_tls": {
            "certificate_file": f"{tmp_path}/client/secrets/node.pem",
            "key_file": f"{tmp_path}/client/secrets/node.key",
            "ca_file": f"{tmp_path}/etcd-ca.pem",
        },
    }
    etcd = asyncio.create_task(run_etcd(resolve_etcd_binary(), arguments))
    try:
        async with Deployment(tmp_path / "cluster", 1, 2, settings) as deployment:
            await train_rounds(await deployment.create_job(), 2)
            assert not (deployment.root / "data" / "c0" / "etcd").exists()
    finally:
        etcd.cancel()
        await asyncio.wait([etcd])


async def test_directory_of_the_first_release_opens_after_a_full_stop(tmp_path):
    prefix = create_release_prefix("e2a6589")

    async def run_released(*arguments):
        return await run_rookfl(*arguments, f"--cluster={tmp_path}/cluster", command_prefix=prefix)

    (tmp_path / "model.safetensors").write_bytes(encode_values(INITIAL_MODEL))
    (tmp_path / "job.toml").write_text(RELEASED_JOB)
    await run_released("cluster", "init", "--tls")
    cluster = LocalCluster(tmp_path / "cluster")
    try:
        await run_released("cluster", "up")
        files = (f"--model={tmp_path}/model.safetensors", f"--config={tmp_path}/job.toml")
        await run_released("job", "create", *files)
        await asyncio.to_thread(cluster.stop)
        await asyncio.to_thread(cluster.start)
        async with HttpTransport(cluster.ca_file) as transport:
            job = Job(cluster, transport)
            job.job_id = "model"
            async with Training(job, tolerated_codes=["round_abandoned"]) as training:
                await training.wait_for_rounds(3)
            assert await training.check_history() == 0
            assert (await job.operator.pause_job("model")).state == "paused"
        await run_rookfl("verify", f"--cluster={cluster.directory}")
        # The released nodes had no file for this secret.
        for step in ("add", "activate", "retire"):
            await run_rookfl("secret", step, "peer.token", f"--cluster={cluster.directory}")
    finally:
        await asyncio.to_thread(cluster.stop)
