"""Nodes and jobs when a disk, the spill quota or etcd's quota is exhausted."""

import asyncio
import contextlib
import subprocess
import time
from pathlib import Path

import aiohttp
import numpy as np
import pytest

from rookfl.client.operator import OperatorClient
from rookfl.cluster.local import LocalCluster
from testkit.jobs import Job, create_config, encode_values, send_request
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.waiting import WAIT_TIMEOUT_SECONDS, poll_until, wait_until
from tests.integration.node.observation import (
    change_node_files,
    get_path,
    read_log,
    read_metric,
    wait_for_metric,
)

DELTA = {"a": [1, 1], "b": [1]}


@pytest.fixture
def stopped_cluster(tmp_path):
    return LocalCluster.create(tmp_path / "cluster", aggregator_count=2, use_peer_tls=False)


async def test_nospace_alarm_is_reported_and_ends_once_keys_are_deleted(stopped_cluster, transport):
    cluster, quota_bytes = stopped_cluster, 2**24
    change_node_files(cluster, cluster.coordinator_names, etcd_member={"quota_bytes": quota_bytes})
    coordinator, aggregator = cluster.coordinator_names[0], cluster.aggregator_names[0]
    endpoint = cluster.read_node_config(coordinator).etcd_endpoints[0]
    with cluster:
        job = Job(cluster, transport)
        await job.create(create_config(1, 1))
        async with aiohttp.ClientSession(endpoint, raise_for_status=True) as session:
            with contextlib.suppress(aiohttp.ClientResponseError):
                # Large values would leave a large part of the quota in free pages.
                for index in range(2000):
                    request = {"key": f"AAAA{index:04}", "value": "AAAA" * 2**14}
                    await session.post("/v3/kv/put", json=request)

            for name in (coordinator, aggregator):
                await wait_for_metric(job, name, "etcd_out_of_space", 1)
                assert "NOSPACE" in (await get_path(job, name, "/health/ready")).json["message"]
            await wait_until(lambda: "etcd refuses writes" in read_log(cluster, coordinator))
            for _ in range(20):
                for name in (coordinator, aggregator):
                    assert await read_metric(job, name, "etcd_connected") == 0
            assert await read_metric(job, coordinator, "etcd_used_bytes") > 0.8 * quota_bytes
            await session.post("/v3/kv/deleterange", json={"key": "AA==", "range_end": "AQ=="})

        await wait_for_metric(job, aggregator, "etcd_connected", 1)
        await job.open_round()
        await job.report_updates((DELTA, 1))
        assert (await job.wait_for_values(1))["b"] == [11]


async def test_upload_beyond_the_spill_quota_is_retried_once_space_is_free(
    stopped_cluster, transport
):
    cluster, values = stopped_cluster, {"a": np.ones(2**14)}
    content = encode_values(values)
    limits = {"upload_memory_bytes": 0, "upload_disk_bytes": 3 * len(content) // 2}
    change_node_files(cluster, cluster.aggregator_names, **limits)
    with cluster:
        job = Job(cluster, transport)
        await job.create(create_config(2, 2, max_shard_count=1, clip_norm=1e3), values)
        first, second = await job.open_round()
        may_finish = asyncio.Event()

        async def iterate_halves():
            yield content[:1000]
            await may_finish.wait()
            yield content[1000:]

        headers = {"Content-Length": str(len(content))}
        upload = asyncio.create_task(first.send_upload(iterate_halves, headers))
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while not (await first.get_status()).received_size:  # noqa: ASYNC110
                await asyncio.sleep(0.02)
        url, headers = second.assignment.update_url, second.create_headers()
        reply = await send_request(transport, "PUT", url, second.token, headers, content, False)
        assert reply.status == 503
        assert "upload_disk_bytes" in reply.json["message"]

        may_finish.set()
        assert (await upload).status == 200
        await second.upload_values(values)
        assert set((await job.wait_for_values(1))["a"]) == {2}


def mount_small_disk(cluster, name, size):
    """Run the node in a mount namespace whose data directory is a file system of `size` bytes."""
    directory = cluster.read_node_config(name).data_directory
    script = f'cd "$0" && mount -t tmpfs -o size={size} tmpfs "$0" && cp -r . "$0" && exec "$@"'
    cluster.command_prefixes[name] = ["unshare", "-Urm", "sh", "-c", script, str(directory)]


@pytest.mark.parametrize(
    ("option", "cause"), [("ro", "Read-only file system"), ("nr_inodes=1", "No space left")]
)
async def test_aggregator_with_an_unwritable_disk_gets_no_work(
    stopped_cluster, transport, option, cause
):
    cluster, name = stopped_cluster, stopped_cluster.aggregator_names[0]
    cluster.read_node_config(name).data_directory.mkdir(mode=0o700, exist_ok=True)
    mount_small_disk(cluster, name, 2**30)

    def run_in_namespace(*arguments):
        command = ["nsenter", "-U", "-m", "--preserve-credentials", "-t"]
        command += [cluster.get_process_ids()[name], *arguments, config.data_directory]
        subprocess.run([*map(str, command)], check=True)

    with cluster:
        job, config = Job(cluster, transport), cluster.read_node_config(name)
        run_in_namespace("mount", "-t", "tmpfs", "-o", f"{option},size=1g", "tmpfs")
        await wait_for_metric(job, name, "node_ready", 0)
        assert cause in (await get_path(job, name, "/health/ready")).json["message"]
        # The node's heartbeat follows its own metric.
        for url in cluster.operator_urls:
            await poll_until(
                OperatorClient([url], cluster.operator_token, transport).get_cluster,
                lambda status: not any(n.is_ready for n in status.nodes if n.name == name),
            )
        await job.create(create_config(8, 8))
        assert not any(
            config.listener.url in d.assignment.update_url for d in await job.open_round()
        )
        run_in_namespace("umount", "--lazy")
        await wait_for_metric(job, name, "node_ready", 1)


async def wait_for_state(job, expected_state):
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while (status := await job.operator.get_job(job.job_id)).state != expected_state:  # noqa: ASYNC110
            await asyncio.sleep(0.05)
    return status


async def test_job_is_blocked_before_the_disks_fill_and_a_policy_resumes_it(
    stopped_cluster, transport
):
    cluster, reserve_bytes, values = stopped_cluster, 2**25, {"a": np.ones(2**18)}
    change_node_files(cluster, cluster.coordinator_names, min_free_disk_bytes=reserve_bytes)
    for name in cluster.coordinator_names:
        mount_small_disk(cluster, name, 190 * 2**20)
    with cluster:
        job = Job(cluster, transport)
        await job.create(create_config(1, 1, clip_norm=1e3), values)

        async def run_rounds():
            while True:
                await job.open_round()
                await job.report_updates((values, 1))

        training = asyncio.create_task(run_rounds())
        await job.operator.wait_for_version(job.job_id, 2, WAIT_TIMEOUT_SECONDS)
        assert (await job.operator.get_job(job.job_id)).disk.seconds_until_full < 3600
        assert await read_metric(job, name, "disk_full_forecast_seconds") < 3600
        blocked = await wait_for_state(job, "blocked")
        assert "min_free_disk_bytes" in blocked.blocked_reason
        for name in cluster.coordinator_names:
            assert await read_metric(job, name, "disk_free_bytes") > reserve_bytes / 2
            await wait_for_metric(job, name, "etcd_connected", 1)

        policy = {"recent_version_count": 4, "versions_per_doubling": 0}
        version = blocked.latest.version + 2
        # Three further rounds would prune the parent before its verification.
        await job.operator.update_config(job.job_id, {"retention": policy, "max_version": version})
        await job.operator.wait_for_version(job.job_id, version, WAIT_TIMEOUT_SECONDS)
        training.cancel()
        assert set((await job.wait_for_values(version))["a"]) == {1 + version}


@mark_known_bug("two-full-disks-stop-reads")
async def test_job_is_read_while_another_program_has_filled_two_disks(stopped_cluster, transport):
    cluster, names = stopped_cluster, stopped_cluster.coordinator_names[:2]
    change_node_files(cluster, cluster.coordinator_names, min_free_disk_bytes=2**25)
    for name in names:
        mount_small_disk(cluster, name, 190 * 2**20)
    with cluster:
        job = Job(cluster, transport)
        await job.create(create_config(1, 1))
        paths = [
            Path(f"/proc/{cluster.get_process_ids()[name]}/root")
            / cluster.read_node_config(name).data_directory.relative_to("/")
            / "filler"
            for name in names
        ]

        def fill_disks():
            """A node frees a block whenever it replaces a file."""
            for path in paths:
                with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
                    while file.write(bytes(2**20)):
                        pass

        def has_majority_exited():
            return all("exited with code" in read_log(cluster, name) for name in names)

        endpoint = cluster.read_node_config(names[0]).etcd_endpoints[2]
        async with aiohttp.ClientSession(endpoint, timeout=aiohttp.ClientTimeout(1)) as session:
            deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
            while not has_majority_exited() and time.monotonic() < deadline:
                await asyncio.to_thread(fill_disks)
                # Heartbeats grow the database too, but only by a page at a time.
                with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                    await session.post("/v3/kv/put", json={"key": "AAAA", "value": "AAAA" * 2**14})
                await asyncio.sleep(0.2)
        # A single read can succeed between a restart of etcd and its next exit.
        with expect_bug():
            assert not has_majority_exited()
        await job.operator.get_job(job.job_id)


async def test_nodes_short_of_disk_say_so_and_get_no_work(stopped_cluster, transport):
    cluster = stopped_cluster
    coordinator, aggregator = cluster.coordinator_names[0], cluster.aggregator_names[0]

    async def restart_without_space(*names):
        change_node_files(cluster, names, min_free_disk_bytes=2**60)
        for name in names:
            await asyncio.to_thread(cluster.stop_node, name)
            cluster.start_node(name)
        await wait_until(lambda: all("taking no new work" in read_log(cluster, n) for n in names))

    with cluster:
        job = Job(cluster, transport)
        await restart_without_space(coordinator, aggregator)
        for name in (coordinator, aggregator):
            reply = await get_path(job, name, "/health/ready")
            assert (reply.status, "min_free_disk_bytes" in reply.json["message"]) == (503, True)
            assert await read_metric(job, name, "disk_low") == 1
            assert await read_metric(job, name, "node_ready") == 0
        await job.create(create_config(8, 8))
        aggregator_url = cluster.read_node_config(aggregator).listener.url
        assert not any(aggregator_url in d.assignment.update_url for d in await job.open_round())
        await job.report_updates(*[(DELTA, 1)] * 8)
        assert (await job.wait_for_values(1))["b"] == [11]
        assert not list(cluster.directory.glob(f"{coordinator}/data/blobs/*/*/*"))

        await restart_without_space(*cluster.coordinator_names[1:])
        assert "min_free_disk_bytes" in (await wait_for_state(job, "blocked")).blocked_reason
        assert len((await job.operator.get_backup(job.job_id)).versions) == 2
        await job.operator.stop_job(job.job_id)
        await job.operator.delete_job(job.job_id)
        await wait_until(lambda: not list(cluster.directory.glob("*/data/blobs/job-*")))
