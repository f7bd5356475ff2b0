"""Clusters, jobs and backups that earlier releases have created."""

import asyncio
import contextlib
import itertools
import signal
import sys
from collections import defaultdict

import numpy as np

from rookfl.cluster.backup import read_backup
from rookfl.cluster.local import LocalCluster
from rookfl.core.config import FORMAT_VERSION, JobConfig
from testkit.deployment import run_rookfl
from testkit.jobs import Job, encode_values
from testkit.releases import create_release_prefix
from testkit.waiting import WAIT_TIMEOUT_SECONDS
from tests.integration import released_devices

DEVICE_COUNT = 24
SETTINGS = {
    "cohort_size": DEVICE_COUNT,
    "quorum": 8,
    "deadline_seconds": 30.0,
    "check_in_period_seconds": 0.0,
    "selection_window_seconds": 0.5,
    "selection_timeout_seconds": 2.0,
    "verifiable_version_count": 10_000,
}


async def run_release(directory, *arguments):
    prefix = create_release_prefix()
    return await run_rookfl(*arguments, f"--cluster={directory}", command_prefix=prefix)


@contextlib.asynccontextmanager
async def run_released_job(root_directory, transport):
    """Yield a job that the release has created on a cluster of its own."""
    directory = root_directory / "cluster"
    await run_release(directory, "cluster", "init")
    cluster = LocalCluster(directory)
    prefix = create_release_prefix()
    cluster.command_prefixes = dict.fromkeys(cluster.node_names, prefix)
    model_file, config_file = root_directory / "model.safetensors", root_directory / "job.toml"
    weight = np.random.default_rng(0).normal(0, 0.3, released_devices.TARGET.shape)
    model_file.write_bytes(encode_values({"weight": weight}))
    config_file.write_text("".join(f"{key} = {value}\n" for key, value in SETTINGS.items()))
    with cluster:
        job = Job(cluster, transport)
        options = f"--model={model_file}", f"--config={config_file}", f"--job-id={job.job_id}"
        await run_release(directory, "job", "create", *options)
        yield job


@contextlib.asynccontextmanager
async def run_released_devices(job):
    """Yield a dict that finally has the update IDs of the receipts, by round ID."""
    process = await asyncio.create_subprocess_exec(
        *(*create_release_prefix(), sys.executable, "-P", released_devices.__file__),
        *(job.cluster.directory, job.job_id, str(DEVICE_COUNT)),
        stdout=asyncio.subprocess.PIPE,
    )
    output, update_ids = asyncio.create_task(process.communicate()), defaultdict(set)
    try:
        yield update_ids
        assert process.returncode is None
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        for round_id, update_id in map(str.split, (await output)[0].decode().splitlines()):
            update_ids[int(round_id)].add(update_id)


async def wait_for_versions(job, version_count):
    version = (await job.operator.get_job(job.job_id)).latest.version + version_count
    await job.operator.wait_for_version(job.job_id, version, WAIT_TIMEOUT_SECONDS)
    return version


async def restart_node(job, name, signal_number=signal.SIGTERM):
    await asyncio.to_thread(job.cluster.stop_node, name, signal_number)
    await asyncio.to_thread(job.cluster.start)


async def upgrade_node(job, name):
    del job.cluster.command_prefixes[name]
    await restart_node(job, name)
    await wait_for_versions(job, 2)


async def elect_leader(job, names):
    """Kill leaders until one of `names` leads and has published."""
    while (leader := (await job.operator.get_cluster()).leader) not in names:
        if leader:
            await asyncio.to_thread(job.cluster.stop_node, leader, signal.SIGKILL)
            await wait_for_versions(job, 1)
            await asyncio.to_thread(job.cluster.start)
    await wait_for_versions(job, 2)


async def verify_versions(job, latest_version):
    """Return the manifests from version 1 on."""
    manifests, blob_cache = [], {}
    for version in range(1, latest_version + 1):
        assert (await job.operator.verify_version(job.job_id, version, blob_cache)).is_rederived
        manifests.append(await job.operator.get_manifest(job.job_id, version))
    return manifests


async def test_nodes_upgrade_under_load_while_either_release_leads(tmp_path, transport):
    async with run_released_job(tmp_path, transport) as job:
        cluster = job.cluster
        async with run_released_devices(job) as receipt_ids:
            await wait_for_versions(job, 2)
            first_names = [(await job.operator.get_cluster()).leader, "aggregator-0"]
            for name in first_names:
                await upgrade_node(job, name)
            await elect_leader(job, first_names)
            await elect_leader(job, cluster.command_prefixes)
            # The earlier release reads and re-derives what either leader has published.
            await run_release(cluster.directory, "verify", job.job_id)
            *other_names, last_name = cluster.command_prefixes
            for name in other_names:
                await upgrade_node(job, name)
            mixed_version = await wait_for_versions(job, 1)
            await upgrade_node(job, last_name)
            latest_version = await wait_for_versions(job, 3)
            await wait_for_versions(job, 2)

        assert (await job.operator.get_job(job.job_id)).config == JobConfig(**SETTINGS)
        manifests = await verify_versions(job, latest_version)
        formats = [manifest.format_version for manifest in manifests]
        assert [key for key, _ in itertools.groupby(formats)] == [2, FORMAT_VERSION]
        assert formats[mixed_version - 1] == 2
        for manifest in manifests:
            assert receipt_ids[manifest.round_id] <= {entry.update_id for entry in manifest.updates}
            assert receipt_ids[manifest.round_id]
        weight = (await job.wait_for_values(latest_version))["weight"]
        assert np.mean((weight - released_devices.TARGET) ** 2) < 0.05
        assert cluster.get_process_ids().keys() == set(cluster.node_names)


async def test_released_backup_restores_and_continues(tmp_path, transport, cluster):
    backup_directory = tmp_path / "backup"
    async with run_released_job(tmp_path, transport) as job:
        async with run_released_devices(job):
            await wait_for_versions(job, 3)
        await run_release(job.cluster.directory, "backup", "create", backup_directory)
    saved_version = read_backup(backup_directory, job.job_id).job.latest.version
    await run_rookfl(
        *("backup", "restore", backup_directory, job.job_id, f"--cluster={cluster.directory}"),
        *(f"--last-version={saved_version}", "--last-round=1000"),
    )
    restored = Job(cluster, transport)
    restored.job_id = job.job_id
    await restored.operator.resume_job(job.job_id)
    async with run_released_devices(restored):
        manifests = await verify_versions(restored, await wait_for_versions(restored, 2))
    assert (manifests[0].format_version, manifests[-1].format_version) == (2, FORMAT_VERSION)
    await restored.operator.stop_job(job.job_id)
