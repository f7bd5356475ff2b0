"""Clusters, jobs and backups that earlier releases have created."""

import asyncio
import contextlib
import itertools
import signal
import sys
from collections import defaultdict

import numpy as np
import pytest
import tomli_w
from msgspec import structs

from rookfl.cluster.backup import read_backup
from rookfl.cluster.local import LocalCluster
from rookfl.core.config import FORMAT_VERSION, JobConfig
from rookfl.tensors import decode_tensors
from testkit.compilation import compile_nodes
from testkit.deployment import run_rookfl
from testkit.jobs import Device, Job, encode_values, list_update_ids
from testkit.releases import RELEASE_COMMITS, create_release_prefix
from testkit.waiting import WAIT_TIMEOUT_SECONDS
from tests.integration import released_devices, released_round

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
# Each name means something to the role inference of at least one format.
UNCLEAR_NAMES = ["adapter.scale", "gate.mask", "head.output_scale", "policy.std", "w"]
STATISTIC_NAMES = ["bn.running_mean", "bn.running_var", "batch_stats/bn/mean", "bn._variance"]
ROLE_JOBS = {
    "momentum": {"optimizer": {"kind": "average", "learning_rate": 3.0, "momentum": 0.5}},
    "listed": {"optimizer": {"kind": "adam"}, "averaged_tensors": ["*.std"]},
    "empty": {"optimizer": {"kind": "average", "learning_rate": 3.0}, "averaged_tensors": []},
    "whitened": {"optimizer": {"kind": "whitened", "learning_rate": 0.1, "fine_tune": False}},
    "private": {"privacy": {"epsilon": 50, "delta": 1e-5, "min_separation": 1}},
}


@pytest.fixture(params=RELEASE_COMMITS)
def format_version(request):
    return request.param


@pytest.fixture
def prefix(format_version):
    return create_release_prefix(RELEASE_COMMITS[format_version])


async def run_release(prefix, directory, *arguments):
    await asyncio.to_thread(compile_nodes, prefix)
    return await run_rookfl(*arguments, f"--cluster={directory}", command_prefix=prefix)


@contextlib.asynccontextmanager
async def run_released_job(prefix, root_directory, transport, settings=SETTINGS):
    """Yield a job that the release has created on a cluster of its own."""
    directory = root_directory / "cluster"
    await run_release(prefix, directory, "cluster", "init")
    cluster = LocalCluster(directory)
    cluster.command_prefixes = dict.fromkeys(cluster.node_names, prefix)
    model_file, config_file = root_directory / "model.safetensors", root_directory / "job.toml"
    weight = np.random.default_rng(0).normal(0, 0.3, released_devices.TARGET.shape)
    model_file.write_bytes(encode_values({"weight": weight}))
    config_file.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
    with cluster:
        job = Job(cluster, transport)
        options = f"--model={model_file}", f"--config={config_file}", f"--job-id={job.job_id}"
        await run_release(prefix, directory, "job", "create", *options)
        yield job


@contextlib.asynccontextmanager
async def run_released_devices(prefix, job):
    """Yield a dict that finally has the update IDs of the receipts, by round ID."""
    process = await asyncio.create_subprocess_exec(
        *(*prefix, sys.executable, "-P", released_devices.__file__),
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


async def test_nodes_upgrade_under_load_while_either_release_leads(
    format_version, prefix, tmp_path, transport
):
    async with run_released_job(prefix, tmp_path, transport) as job:
        cluster = job.cluster
        async with run_released_devices(prefix, job) as receipt_ids:
            await wait_for_versions(job, 2)
            first_names = [(await job.operator.get_cluster()).leader, "aggregator-0"]
            for name in first_names:
                await upgrade_node(job, name)
            await elect_leader(job, first_names)
            await elect_leader(job, cluster.command_prefixes)
            # The earlier release reads and re-derives what either leader has published.
            await run_release(prefix, cluster.directory, "verify", job.job_id)
            *other_names, last_name = cluster.command_prefixes
            for name in other_names:
                await upgrade_node(job, name)
            mixed_version = await wait_for_versions(job, 1)
            await upgrade_node(job, last_name)
            latest_version = await wait_for_versions(job, 3)
            await wait_for_versions(job, 2)

        config = (await job.operator.get_job(job.job_id)).config
        expected = JobConfig(**SETTINGS, initial_format_version=format_version)
        assert structs.replace(config, averaged_tensors=()) == expected
        manifests = await verify_versions(job, latest_version)
        formats = [manifest.format_version for manifest in manifests]
        assert [key for key, _ in itertools.groupby(formats)] == [format_version, FORMAT_VERSION]
        assert formats[mixed_version - 1] == format_version
        for manifest in manifests:
            assert receipt_ids[manifest.round_id] <= {entry.update_id for entry in manifest.updates}
            assert receipt_ids[manifest.round_id]
        weight = (await job.wait_for_values(latest_version))["weight"]
        assert np.mean((weight - released_devices.TARGET) ** 2) < 0.05
        assert cluster.get_process_ids().keys() == set(cluster.node_names)


async def test_open_round_with_receipts_survives_the_upgrade_of_every_node(tmp_path, transport):
    prefix, delta = create_release_prefix(RELEASE_COMMITS[4]), {"weight": released_devices.TARGET}
    timeouts = {"deadline_seconds": 500.0, "selection_timeout_seconds": 500.0}
    settings = SETTINGS | timeouts | {"cohort_size": 8, "quorum": 8}
    async with run_released_job(prefix, tmp_path, transport, settings) as job:
        job.devices = [Device(job, f"device-{index}") for index in range(8)]
        devices = await job.open_round()
        receipts = await asyncio.gather(*(device.upload_values(delta) for device in devices[:6]))
        for name in job.cluster.node_names:
            del job.cluster.command_prefixes[name]
            await restart_node(job, name)
        receipts += await asyncio.gather(*(device.upload_values(delta) for device in devices[6:]))
        await job.wait_for_values(1)
        assert await job.get_update_ids(1) == list_update_ids(receipts)


async def test_released_backup_restores_and_continues(
    format_version, prefix, tmp_path, transport, cluster
):
    backup_directory = tmp_path / "backup"
    async with run_released_job(prefix, tmp_path, transport) as job:
        async with run_released_devices(prefix, job):
            await wait_for_versions(job, 3)
        await run_release(prefix, job.cluster.directory, "backup", "create", backup_directory)
    saved_version = read_backup(backup_directory, job.job_id).job.latest.version
    await run_rookfl(
        *("backup", "restore", backup_directory, job.job_id, f"--cluster={cluster.directory}"),
        *(f"--last-version={saved_version}", "--last-round=1000"),
    )
    restored = Job(cluster, transport)
    restored.job_id = job.job_id
    await restored.operator.resume_job(job.job_id)
    async with run_released_devices(prefix, restored):
        manifests = await verify_versions(restored, await wait_for_versions(restored, 2))
    assert (manifests[0].format_version, manifests[-1].format_version) == (
        format_version,
        FORMAT_VERSION,
    )
    await restored.operator.stop_job(job.job_id)


async def create_role_jobs(prefix, format_version, directory):
    """Create each job of `ROLE_JOBS` twice, with the suffixes `-own` and `-upgraded`."""
    commands = []
    for name, settings in ROLE_JOBS.items():
        is_private = "privacy" in settings
        if is_private and format_version >= 3:
            settings = settings | {"trained_tensors": UNCLEAR_NAMES[:2]}
            settings["frozen_tensors"] = UNCLEAR_NAMES[2:4]
        if is_private and format_version >= 4:
            settings["optimizer"] = {"fine_tune": False}
        if name == "whitened" and format_version >= 3:
            # In format 3, "whitened" runs "adaptive", and format 4 ends its decay of vectors.
            settings = {"optimizer": {"kind": "adaptive", "learning_rate": 0.1, "weight_decay": 0}}
        names = UNCLEAR_NAMES if is_private else UNCLEAR_NAMES + STATISTIC_NAMES
        model_file, config_file = directory / f"{name}.safetensors", directory / f"{name}.toml"
        model_file.write_bytes(encode_values(dict.fromkeys(names, (1, 2, 3, 4))))
        config_file.write_text(tomli_w.dumps(SETTINGS | {"cohort_size": 1, "quorum": 1} | settings))
        arguments = "job", "create", f"--model={model_file}", f"--config={config_file}"
        for job_id in (f"{name}-own", f"{name}-upgraded"):
            commands.append(run_release(prefix, directory, *arguments, f"--job-id={job_id}"))
    await asyncio.gather(*commands)


async def run_released_round(prefix, directory, version, suffix):
    job_ids = [f"{name}-{suffix}" for name in ROLE_JOBS]
    process = await asyncio.create_subprocess_exec(
        *(*prefix, sys.executable, "-P", released_round.__file__), directory, str(version), *job_ids
    )
    try:
        assert await asyncio.wait_for(process.wait(), WAIT_TIMEOUT_SECONDS) == 0
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()


async def test_upgraded_job_takes_the_step_of_its_own_release(
    format_version, prefix, tmp_path, transport
):
    directory = tmp_path / "cluster"
    await run_release(prefix, directory, "cluster", "init", "--coordinators=1", "--aggregators=2")
    cluster = LocalCluster(directory)
    cluster.command_prefixes = dict.fromkeys(cluster.node_names, prefix)
    with cluster:
        operator = Job(cluster, transport).operator
        await create_role_jobs(prefix, format_version, directory)
        for version, suffix in ((1, "own"), (1, "upgraded"), (2, "own")):
            await run_released_round(prefix, directory, version, suffix)
            for name in ROLE_JOBS:
                await operator.wait_for_version(f"{name}-{suffix}", version, WAIT_TIMEOUT_SECONDS)
    cluster = LocalCluster(directory)
    with cluster:
        operator = Job(cluster, transport).operator
        await run_released_round(prefix, directory, 2, "upgraded")

        async def get_step(job_id):
            await operator.wait_for_version(job_id, 2, WAIT_TIMEOUT_SECONDS)
            assert (await operator.verify_version(job_id, 2)).is_rederived
            first, second = [decode_tensors(await operator.get_model(job_id, n)) for n in (1, 2)]
            return {key: second[key] - first[key] for key in first}

        for name in ROLE_JOBS:
            expected, step = await get_step(f"{name}-own"), await get_step(f"{name}-upgraded")
            manifest = await operator.get_manifest(f"{name}-upgraded", 2)
            assert manifest.format_version == FORMAT_VERSION
            for key, values in expected.items():
                if name == "private":
                    # The two jobs have different noise.
                    assert step[key].any() == values.any(), key
                else:
                    assert step[key] == pytest.approx(values, rel=1e-3), (name, key)
