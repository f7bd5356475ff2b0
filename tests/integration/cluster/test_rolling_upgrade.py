"""A rolling upgrade from the last release, with real processes and that release's SDK."""

import asyncio
import itertools
import os
import signal

import numpy as np
import tomli_w

from rookfl.client import AsyncDeviceClient
from rookfl.cluster.local import LocalCluster
from rookfl.core.config import FORMAT_VERSION
from testkit.jobs import Device, Job, encode_values, list_update_ids
from testkit.released_devices import TARGET
from testkit.releases import (
    RELEASE_COMMITS,
    SETTINGS,
    create_release_prefix,
    run_release,
    run_released_devices,
    verify_versions,
)
from testkit.waiting import WAIT_TIMEOUT_SECONDS

RELEASED_FORMAT = FORMAT_VERSION - 1
# The round stays open until all of its devices have uploaded.
OPEN_ROUND_SETTINGS = SETTINGS | {
    "cohort_size": 8,
    "deadline_seconds": 900.0,
    "selection_timeout_seconds": 900.0,
}


async def create_released_job(prefix, cluster, transport, settings):
    job, directory = Job(cluster, transport), cluster.directory
    model_file, config_file = directory / "model.safetensors", directory / "job.toml"
    weight = np.random.default_rng(0).normal(0, 0.3, TARGET.shape)
    model_file.write_bytes(encode_values({"weight": weight}))
    config_file.write_text(tomli_w.dumps(settings))
    options = f"--model={model_file}", f"--config={config_file}", f"--job-id={job.job_id}"
    await run_release(prefix, directory, "job", "create", *options)
    return job


async def upgrade_node(cluster, name):
    del cluster.command_prefixes[name]
    await asyncio.to_thread(cluster.stop_node, name)
    await asyncio.to_thread(cluster.start)


async def interrupt_node(job, name, fault):
    """Kill or pause the node until the others have noticed. Return the earlier latest version."""
    cluster, latest = job.cluster, (await job.operator.get_job(job.job_id)).latest
    process_id = cluster.get_process_ids()[name]
    os.killpg(process_id, fault)
    await asyncio.sleep(3 * cluster.read_node_config(name).node_timeout_seconds)
    if fault == signal.SIGSTOP:
        os.killpg(process_id, signal.SIGCONT)
    await asyncio.to_thread(cluster.start)
    return latest


async def wait_for_versions(job, version_count):
    version = (await job.operator.get_job(job.job_id)).latest.version + version_count
    await job.operator.wait_for_version(job.job_id, version, WAIT_TIMEOUT_SECONDS)
    return version


async def check_served_release(job, expected):
    assert await read_releases(job) == expected


async def read_releases(job):
    """Return what an English and a German device get from each aggregator."""
    replies = set()
    for url, locale in itertools.product(job.cluster.device_urls, ["en", "de"]):
        arguments = [url], job.job_id, Device(job, "reader").token, job.transport
        reply = await AsyncDeviceClient(*arguments, locale=locale).get_release()
        replies.add((locale, reply.job_id, reply.release, reply.signature, reply.model.digest))
    return replies


async def wait_until_blocked(job, text):
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while True:
            status = await job.operator.get_job(job.job_id)
            if text in (status.blocked_reason or ""):
                return status
            await asyncio.sleep(0.1)


async def test_rolling_upgrade_keeps_training_an_open_round_and_all_receipts(tmp_path, transport):
    prefix = create_release_prefix(RELEASE_COMMITS[RELEASED_FORMAT])
    await run_release(prefix, tmp_path / "cluster", "cluster", "init", "--aggregators=3")
    cluster = LocalCluster(tmp_path / "cluster")
    cluster.command_prefixes = dict.fromkeys(cluster.node_names, prefix)
    with cluster:
        job = await create_released_job(prefix, cluster, transport, SETTINGS)
        slow_job = await create_released_job(prefix, cluster, transport, OPEN_ROUND_SETTINGS)
        route = {"targeting": {"entry_job": job.job_id, "locales": ["de"]}}
        german_id = (await create_released_job(prefix, cluster, transport, route)).job_id
        arguments = "release", "create", german_id, "--version=0", "--skip-gate"
        await run_release(prefix, cluster.directory, *arguments)
        slow_job.devices = [Device(slow_job, f"device-{index}") for index in range(8)]
        pending_devices, receipts, records = list(await slow_job.open_round()), [], []

        async def upload_update():
            receipts.append(await pending_devices.pop().upload_values({"weight": TARGET}))

        async with run_released_devices(prefix, job) as receipt_ids:
            await wait_for_versions(job, 2)
            arguments = "release", "create", job.job_id, "--version=1", "--skip-gate"
            await run_release(prefix, cluster.directory, *arguments)
            served_release = await read_releases(job)
            digest = (await job.operator.get_version(job.job_id, 1)).model_digest
            assert {item[:2] for item in served_release} == {("en", job.job_id), ("de", german_id)}
            assert {item[-1] for item in served_release if item[0] == "en"} == {digest}
            leader = (await job.operator.get_cluster()).leader
            follower, last_coordinator = set(cluster.coordinator_names) - {leader}
            *aggregators, last_aggregator = cluster.aggregator_names
            # By upgraded node, the next fault. Both signals reach nodes of both releases.
            faults = {
                aggregators[0]: (last_aggregator, signal.SIGKILL),
                aggregators[1]: (aggregators[0], signal.SIGSTOP),
                leader: (leader, signal.SIGKILL),
                follower: (last_coordinator, signal.SIGSTOP),
            }
            # Training goes on while one coordinator has the earlier release.
            for name, fault in faults.items():
                await upload_update()
                await upgrade_node(cluster, name)
                await wait_for_versions(job, 2)
                records.append(await interrupt_node(job, *fault))
                await wait_for_versions(job, 2)
                await check_served_release(job, served_release)
            assert (await job.operator.get_cluster()).leader == last_coordinator

            for name in cluster.selector_names:
                await upgrade_node(cluster, name)
            await upload_update()
            await upgrade_node(cluster, last_coordinator)
            status = await wait_until_blocked(job, f"waiting for the upgrade of {last_aggregator};")
            assert status.state == "blocked"
            # The earlier release reads and re-derives all that either one has written.
            await run_release(prefix, cluster.directory, "verify", job.job_id)

            await upload_update()
            await upgrade_node(cluster, last_aggregator)
            while pending_devices:
                await upload_update()
            latest_version = await wait_for_versions(job, 3)
            await wait_for_versions(job, 1)

        await job.operator.update_config(german_id, {"targeting": {"locales": ["fr"]}})
        await check_served_release(job, served_release)
        await slow_job.wait_for_values(1)
        assert await slow_job.get_update_ids(1) == list_update_ids(receipts)
        assert (await verify_versions(slow_job, 1))[0].format_version == RELEASED_FORMAT
        manifests = await verify_versions(job, latest_version)
        for record in records:
            assert await job.operator.get_version(job.job_id, record.version) == record
        formats = [key for key, _ in itertools.groupby(item.format_version for item in manifests)]
        assert formats == [RELEASED_FORMAT, FORMAT_VERSION]
        for manifest in manifests:
            assert receipt_ids[manifest.round_id] <= {entry.update_id for entry in manifest.updates}
            assert receipt_ids[manifest.round_id]
        published_ids = {manifest.round_id for manifest in manifests}
        assert {key for key in receipt_ids if key <= max(published_ids)} == published_ids
        weight = (await job.wait_for_values(latest_version))["weight"]
        assert np.mean((weight - TARGET) ** 2) < 0.05
        assert cluster.get_process_ids().keys() == set(cluster.node_names)


async def test_secure_job_keeps_its_apps_and_the_devices_of_its_earlier_sums(tmp_path, transport):
    prefix = create_release_prefix(RELEASE_COMMITS[RELEASED_FORMAT])
    options = "--coordinators=1", "--aggregators=2", "--key-holders"
    await run_release(prefix, tmp_path / "cluster", "cluster", "init", *options)
    cluster = LocalCluster(tmp_path / "cluster")
    names = [*cluster.key_holder_names, *cluster.aggregator_names, *cluster.coordinator_names]
    cluster.command_prefixes = dict.fromkeys(names, prefix)
    # Each sum has nearly all devices, so no quorum of others is left after a rollback.
    settings = SETTINGS | {"secure_aggregation": {}, "quorum": 20, "max_cohort_size": 24}
    with cluster:
        job = await create_released_job(prefix, cluster, transport, settings)
        async with run_released_devices(prefix, job):
            await wait_for_versions(job, 2)
            for name in names:
                await upgrade_node(cluster, name)
                latest_version = await wait_for_versions(job, 2)
            await job.operator.roll_back_job(job.job_id, 1)
            await wait_until_blocked(job, "a device is in at most one sum of a model")
        manifests = await verify_versions(job, latest_version)
        assert {item.format_version for item in manifests} == {RELEASED_FORMAT, FORMAT_VERSION}


async def test_coarse_secure_job_of_format_5_is_blocked_until_its_clipping_adapts(
    tmp_path, transport
):
    prefix = create_release_prefix(RELEASE_COMMITS[5])
    options = "--coordinators=1", "--aggregators=2", "--key-holders"
    await run_release(prefix, tmp_path / "cluster", "cluster", "init", *options)
    cluster = LocalCluster(tmp_path / "cluster")
    cluster.command_prefixes = dict.fromkeys(cluster.node_names, prefix)
    settings = SETTINGS | {"secure_aggregation": {}, "quorum": 20, "max_cohort_size": 24}
    settings |= {"adaptive_clipping": False, "max_example_count": 1000}
    with cluster:
        job = await create_released_job(prefix, cluster, transport, settings)
    cluster.command_prefixes = {}
    with cluster:
        async with run_released_devices(prefix, job):
            await wait_until_blocked(job, "set adaptive_clipping = true")
            await job.operator.update_config(job.job_id, {"adaptive_clipping": True})
            await wait_for_versions(job, 1)
