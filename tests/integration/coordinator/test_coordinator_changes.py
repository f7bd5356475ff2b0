"""Coordinators are added, moved and removed as in docs/runbook.md, while rounds continue."""

import asyncio
import contextlib
import copy
import shutil
import signal

import pytest
import tomli_w

from rookfl.client import OperatorClient
from rookfl.cluster.local import choose_loopback_address
from rookfl.etcd_supervisor.admin import EtcdAdmin
from rookfl.etcd_supervisor.binary import resolve_etcd_binary
from rookfl.etcd_supervisor.member_state import request_bootstrap
from rookfl.etcd_supervisor.process import run_etcd
from rookfl.node.sessions import create_session
from rookfl.protocol.errors import UnavailableError
from rookfl.system.serialization.config_files import read_table
from testkit.deployment import DELTA, DEVICE_COUNT, Deployment, Training
from testkit.jobs import WAIT_TIMEOUT_SECONDS, send_request
from testkit.waiting import wait_until
from tests.integration.coordinator.addresses import (
    have_loaded_addresses,
    kill_node,
    read_log,
    set_coordinator_host,
)


def start_coordinator(deployment, name):
    # The systemd unit and the Helm chart always pass --bootstrap.
    request_bootstrap(deployment.hosts.read_node_config(name))
    deployment.hosts.start_node(name)


async def wait_for_members(deployment):
    """Return the members' IDs by name, once etcd's voters are those of the inventory."""
    await asyncio.to_thread(deployment.hosts.wait_until_ready)
    config = deployment.files.read_node_config(deployment.files.coordinator_names[0])
    expected = sorted((name, [url], False) for name, url in config.etcd_member.members.items())
    async with create_session(config.peer_tls) as session, asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        admin = EtcdAdmin(session, config.etcd_endpoints, WAIT_TIMEOUT_SECONDS)
        while True:
            members = await admin.list_members()
            if sorted((m.name, m.peer_urls, m.is_learner) for m in members) == expected:
                return {member.name: member.member_id for member in members}
            await asyncio.sleep(0.1)


async def test_every_coordinator_is_replaced_or_moved_under_load(tmp_path):
    async with Deployment(tmp_path, aggregator_count=2) as deployment:
        # A fast machine publishes over 100 versions before the first one is derived again.
        job, hosts = await deployment.create_job(verifiable_version_count=10_000), deployment.hosts
        process_ids = {name: hosts.get_process_ids()[name] for name in hosts.aggregator_names}
        async with Training(job) as training:
            # c3 starts before the others know of it, and must not found a cluster of its own.
            await set_coordinator_host(deployment, "c3", choose_loopback_address(), ["c3"])
            start_coordinator(deployment, "c3")
            await wait_until(lambda: "no majority" in read_log(deployment, "c3"))
            deployment.copy_files()
            first_ids = await wait_for_members(deployment)

            await kill_node(deployment, "c0")
            url = deployment.files.operator_urls[1] + "/v1/cluster/nodes/c0"
            reply = await send_request(job.transport, "DELETE", url, job.cluster.operator_token)
            reply.assert_refusal(400, "invalid_request", "[coordinators]")
            await set_coordinator_host(deployment, "c0", None)
            await wait_until(lambda: have_loaded_addresses(deployment))
            await deployment.run_command("node", "remove", "c0")
            await wait_for_members(deployment)

            # c1 moves with its disk, and c2 to a host with an empty one.
            for name in ("c1", "c2"):
                await kill_node(deployment, name)
                shutil.copytree(tmp_path / "data" / name, tmp_path / "old" / name)
                if name == "c2":
                    shutil.rmtree(tmp_path / "data" / name)
                await set_coordinator_host(deployment, name, choose_loopback_address())
                await training.wait_for_rounds(2)
                start_coordinator(deployment, name)
                member_ids = await wait_for_members(deployment)
                assert (member_ids[name] == first_ids[name]) == (name == "c1")

            # Neither of the disks that now witness this rollback was in the first cluster.
            await kill_node(deployment, "c1")
            shutil.rmtree(tmp_path / "data/c1")
            await training.wait_for_rounds(2)
            job.cluster = files = deployment.files
            operator = OperatorClient(files.operator_urls, files.operator_token, job.transport)
            assert (await operator.verify_version(job.job_id, 1)).is_rederived
            (tmp_path / "old/c1").rename(tmp_path / "data/c1")
            start_coordinator(deployment, "c1")
            assert (await wait_for_members(deployment))["c1"] != first_ids["c1"]
            assert "the disk is empty or old" in read_log(deployment, "c1")
        assert await training.check_history() == 0
        assert process_ids.items() <= hosts.get_process_ids().items()
        nodes = (await deployment.read_json("node", "list"))["nodes"]
        assert [node["name"] for node in nodes] == ["a0", "a1", "c1", "c2", "c3"]


async def test_one_coordinator_grows_to_three(tmp_path):
    async with Deployment(tmp_path, 1, 2) as deployment:
        job = await deployment.create_job()
        for name in ("c1", "c2"):
            await set_coordinator_host(deployment, name, choose_loopback_address())
            start_coordinator(deployment, name)
            await wait_for_members(deployment)
        await kill_node(deployment, "c0")
        files = deployment.files
        operator = OperatorClient(files.operator_urls, files.operator_token, job.transport)
        assert (await operator.pause_job(job.job_id)).state == "paused"


async def test_dead_coordinator_of_three_is_removed_only_after_its_replacement(tmp_path):
    async with Deployment(tmp_path, aggregator_count=2) as deployment:
        job, hosts = await deployment.create_job(), deployment.hosts
        member_ids = await wait_for_members(deployment)
        await kill_node(deployment, "c0")
        shutil.rmtree(tmp_path / "data/c0")

        # `deployment generate` refuses these files, but an earlier release writes them.
        for name in ("c1", "c2"):
            table = read_table(path := hosts.directory / name / "node.toml")
            del table["coordinators"]["c0"], table["etcd_member"]["members"]["c0"]
            del table["etcd_endpoints"][0]
            path.with_suffix(".new").write_text(tomli_w.dumps(table))
            path.with_suffix(".new").replace(path)
            await wait_until(
                lambda name=name: "etcd_endpoints is now" in read_log(deployment, name)
            )
        output = await deployment.run_command("node", "remove", "c0", expected_code=1)
        assert "c0 cannot be removed: two coordinators" in output
        config = hosts.read_node_config("c1")
        async with create_session(config.peer_tls) as session:
            admin = EtcdAdmin(session, config.etcd_endpoints, WAIT_TIMEOUT_SECONDS)
            assert {item.name: item.member_id for item in await admin.list_members()} == member_ids

        async with Training(job) as training:
            await set_coordinator_host(deployment, "c3", choose_loopback_address())
            start_coordinator(deployment, "c3")
            await deployment.run_command("node", "wait", "c3", f"--timeout={WAIT_TIMEOUT_SECONDS}")
            await set_coordinator_host(deployment, "c0", None)
            await wait_until(lambda: have_loaded_addresses(deployment))
            await deployment.run_command("node", "remove", "c0")
            assert (await wait_for_members(deployment)).keys() == {"c1", "c2", "c3"}
            await kill_node(deployment, "c1")
            await training.wait_for_rounds(2)
            job.cluster = deployment.files
        assert await training.check_history() == 0


async def test_removed_coordinator_that_starts_again_stays_out_until_it_is_added(tmp_path):
    async with Deployment(tmp_path, aggregator_count=2) as deployment:
        job, host = await deployment.create_job(), choose_loopback_address()

        async def list_names():
            return [node.name for node in (await job.operator.get_cluster()).nodes]

        await set_coordinator_host(deployment, "c3", host)
        start_coordinator(deployment, "c3")
        await wait_for_members(deployment)
        url = deployment.files.operator_urls[3] + "/health/ready"
        old_hosts = copy.copy(deployment.hosts)
        await kill_node(deployment, "c3")
        await set_coordinator_host(deployment, "c3", None)
        await wait_until(lambda: have_loaded_addresses(deployment))
        await deployment.run_command("node", "remove", "c3")

        async with Training(job) as training, asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            old_hosts.start_node("c3")
            while True:
                with contextlib.suppress(UnavailableError, OSError):
                    reply = await send_request(job.transport, "GET", url, None, is_retried=False)
                    assert reply.status == 503
                    if "c3 was removed" in reply.json["message"]:
                        break
                await asyncio.sleep(0.1)
            await training.wait_for_rounds(2)
            assert await list_names() == ["a0", "a1", "c0", "c1", "c2"]
            await asyncio.to_thread(old_hosts.stop_node, "c3", signal.SIGKILL)
            leader = (await job.operator.get_cluster()).leader
            follower = min({"c0", "c1", "c2"} - {leader})
            await kill_node(deployment, follower)
            await training.wait_for_rounds(2)

        start_coordinator(deployment, follower)
        await set_coordinator_host(deployment, "c3", host)
        start_coordinator(deployment, "c3")
        await wait_for_members(deployment)
        assert "c3" in await list_names()


@pytest.fixture(params=["etcd members", "external etcd"])
async def etcd_settings(request, tmp_path):
    if request.param == "etcd members":
        yield {}
        return
    host = choose_loopback_address()
    arguments = [f"--{name}-client-urls=http://{host}:2379" for name in ("listen", "advertise")]
    arguments += [f"--data-dir={tmp_path}/etcd", f"--listen-peer-urls=http://{host}:2380"]
    etcd = asyncio.create_task(run_etcd(resolve_etcd_binary(), arguments))
    yield {"etcd_endpoints": [f"http://{host}:2379"]}
    etcd.cancel()
    await asyncio.wait([etcd])


async def wait_for_refusal(transport, readiness_url, message):
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while True:
            with contextlib.suppress(UnavailableError, OSError):
                reply = await send_request(transport, "GET", readiness_url, None, is_retried=False)
                assert reply.json.get("status") != "ready"
                if message in reply.json.get("message", ""):
                    return
            await asyncio.sleep(0.1)


@pytest.mark.parametrize("etcd_settings", ["external etcd"], indirect=True)
async def test_old_host_that_starts_during_an_outage_excludes_nobody(tmp_path, etcd_settings):
    async with Deployment(tmp_path, 3, 2, etcd_settings) as deployment:
        job, hosts, names = await deployment.create_job(), deployment.hosts, ["c0", "c1", "c2"]
        old_url = deployment.files.operator_urls[0] + "/health/ready"
        for name in names:
            await kill_node(deployment, name)
        for name in names:
            await set_coordinator_host(deployment, name, choose_loopback_address(), names[1:])

        async def start_new_hosts():
            for name in names[1:]:
                hosts.start_node(name)
            await asyncio.to_thread(hosts.wait_until_ready, names[1:])

        await start_new_hosts()
        for name in names[1:]:
            await kill_node(deployment, name)
        hosts.start_node("c0")
        await wait_for_refusal(job.transport, old_url, "is registered at")
        await start_new_hosts()
        await wait_for_refusal(job.transport, old_url, "c0 is at")


async def test_old_host_of_a_moved_coordinator_does_not_register(tmp_path, etcd_settings):
    async with Deployment(tmp_path, 3, 2, etcd_settings) as deployment:
        job, hosts = await deployment.create_job(), deployment.hosts
        old_url = deployment.files.operator_urls[2] + "/health/ready"
        await kill_node(deployment, "c2")
        await set_coordinator_host(deployment, "c2", choose_loopback_address(), ["c0", "c1"])
        new_url = deployment.files.read_node_config("c0").coordinators["c2"]

        hosts.start_node("c2")
        await wait_for_refusal(job.transport, old_url, f"c2 is at {new_url}")
        async with Training(job) as training:
            await training.wait_for_rounds(2)
        assert not (tmp_path / "data/c2/blobs" / job.job_id / "1").exists()


async def test_removal_waits_for_a_ready_coordinator_that_lacks_a_version(tmp_path):
    async with Deployment(tmp_path, 4, 2) as deployment:
        job = await deployment.create_job()
        # With a file at the path of this directory, c2 cannot store version 1.
        version_path = tmp_path / "data/c2/blobs" / job.job_id / "1"
        await wait_until(version_path.parent.exists)
        version_path.touch()
        await job.open_round()
        await job.report_updates(*[(DELTA, 1)] * DEVICE_COUNT)
        await job.operator.wait_for_version(job.job_id, 1, WAIT_TIMEOUT_SECONDS)
        record = await job.operator.get_version(job.job_id, 1)

        url = deployment.files.operator_urls[1] + "/v1/cluster/nodes/c0"
        request = job.transport, "DELETE", url, job.cluster.operator_token
        await kill_node(deployment, "c0")
        await set_coordinator_host(deployment, "c0", None)
        await wait_until(lambda: have_loaded_addresses(deployment))
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while True:
                reply = await send_request(*request, is_retried=False)
                assert reply.status == 503, reply.body
                if f"c2 has every version of job {job.job_id!r}" in reply.json["message"]:
                    break
                await asyncio.sleep(0.1)

        version_path.unlink()
        assert (await send_request(*request)).status == 200
        assert {path.stem for path in version_path.iterdir()} >= set(record.permanent_digests)
