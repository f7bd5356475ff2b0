"""A coordinator passes the readiness probe only with every blob that the others have."""

import asyncio
import shutil

import numpy as np
import pytest

from rookfl.client import OperatorClient
from rookfl.protocol.evaluations import VersionReference
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state.records import JOB_PREFIX
from testkit.deployment import run_rookfl
from testkit.jobs import Job, create_config, send_request
from testkit.operations import connect_store
from testkit.waiting import poll_until, wait_until
from tests.integration.coordinator.blobs import (
    get_job_directory,
    list_intact_blobs,
    publish_versions,
    wait_for_blobs,
)
from tests.integration.coordinator.test_coordinator_disks import DISABLED_SCRUB
from tests.integration.coordinator.test_retention import list_etcd_keys
from tests.integration.coordinator.test_unreadable_jobs import damage_job_record

SLOW_SMALL_DISK = """
import pathlib, time
from rookfl.storage.blobs import BlobStore
from rookfl.system.disk_space import DiskSpace

def measure_bytes(self, measure=DiskSpace.measure_available_bytes):
    return -1 if pathlib.Path(__file__).with_name("full").exists() else measure(self)

def write_blob(self, *arguments, write=BlobStore.write_blob):
    time.sleep(0.5)
    write(self, *arguments)

DiskSpace.measure_available_bytes, BlobStore.write_blob = measure_bytes, write_blob
"""


class ReplacedCoordinator:
    """The first coordinator of a cluster with two jobs, of which `job` has three versions."""

    def __init__(self, job, other_job, code_directory):
        self.job, self.other_job, self.cluster = job, other_job, job.cluster
        self.name = self.cluster.coordinator_names[0]
        self.directory = get_job_directory(job, self.name)
        self.expected_blobs = list_intact_blobs(self.directory)
        self.code_directory = code_directory

    async def stop_node(self, should_empty=True):
        await asyncio.to_thread(self.cluster.stop_node, self.name)
        if should_empty:
            shutil.rmtree(self.directory.parent)

    def start_node(self, code=""):
        (self.code_directory / "sitecustomize.py").write_text(DISABLED_SCRUB + code)
        self.cluster.command_prefixes[self.name] = ["env", f"PYTHONPATH={self.code_directory}"]
        self.cluster.start_node(self.name)

    async def assert_serves_without_readiness(self, cause):
        await poll_until(
            lambda: asyncio.to_thread(self.cluster.find_readiness_problem, self.name),
            lambda problem: problem is None or cause in problem,
        )
        url = f"{self.cluster.read_url(self.name)}/v1/jobs/{self.other_job.job_id}"
        request = self.job.transport, "GET", url, self.cluster.operator_token
        assert (await send_request(*request)).status == 200
        arguments = self.name, "--timeout", 2, "--cluster", self.cluster.directory
        assert cause in await run_rookfl("node", "wait", *arguments, expected_code=1)
        await poll_until(
            self.job.operator.get_cluster,
            lambda status: not any(n.is_ready for n in status.nodes if n.name == self.name),
        )

    async def assert_complete_once_ready(self):
        await asyncio.to_thread(self.cluster.wait_until_ready, [self.name])
        assert list_intact_blobs(self.directory) == self.expected_blobs


@pytest.fixture
async def coordinator(create_cluster, transport, tmp_path):
    cluster = create_cluster(aggregator_count=2)
    job, other_job = Job(cluster, transport), Job(cluster, transport)
    for item in job, other_job:
        await item.create(create_config(1, 1))
    await wait_for_blobs(job, [record.digests for record in await publish_versions(job, 2)])
    (tmp_path / "code").mkdir()
    return ReplacedCoordinator(job, other_job, tmp_path / "code")


async def test_disk_that_was_full_is_ready_only_with_the_history(coordinator):
    await coordinator.stop_node()
    (marker := coordinator.code_directory / "full").touch()
    coordinator.start_node(SLOW_SMALL_DISK)
    await coordinator.assert_serves_without_readiness("min_free_disk_bytes")
    marker.unlink()
    await coordinator.assert_complete_once_ready()


async def test_unwritable_job_directory_prevents_readiness(coordinator):
    await coordinator.stop_node()
    coordinator.directory.parent.mkdir()
    coordinator.directory.touch()
    coordinator.start_node()
    await coordinator.assert_serves_without_readiness(f"blobs of job {coordinator.job.job_id!r}")
    coordinator.directory.unlink()
    await coordinator.assert_complete_once_ready()


async def test_read_error_of_the_peers_is_no_loss(coordinator, tmp_path):
    digest = (await coordinator.job.operator.get_version(coordinator.job.job_id, 1)).model_digest
    names = coordinator.cluster.coordinator_names[1:]
    paths = [get_job_directory(coordinator.job, name) / "1" / digest for name in names]
    await coordinator.stop_node()
    shutil.copy(paths[0], tmp_path / "model")
    for path in paths:
        # Opening it fails with ELOOP, also for root.
        path.unlink()
        path.symlink_to(path)
    coordinator.start_node()
    await coordinator.assert_serves_without_readiness("cannot read")
    (tmp_path / "model").replace(paths[0])
    await coordinator.assert_complete_once_ready()


async def test_progress_file_does_not_prove_readiness(coordinator):
    await coordinator.stop_node(should_empty=False)
    coordinator.start_node()
    path = coordinator.directory / "progress"
    await wait_until(lambda: path.exists() and '"version_count":3' in path.read_text())
    await coordinator.stop_node(should_empty=False)
    shutil.rmtree(coordinator.directory / "1")
    coordinator.start_node()
    await coordinator.assert_complete_once_ready()


async def test_undecodable_job_prevents_only_the_readiness_of_an_empty_disk(coordinator):
    async with damage_job_record(coordinator.job):
        await coordinator.stop_node()
        coordinator.start_node()
        await coordinator.assert_serves_without_readiness("cannot be decoded")
        names = coordinator.cluster.coordinator_names[1:]
        await asyncio.to_thread(coordinator.cluster.wait_until_ready, names)
    await coordinator.assert_complete_once_ready()


async def test_undecodable_job_is_completed_beyond_an_old_progress_file(coordinator):
    job, path = coordinator.job, coordinator.directory / "progress"
    await wait_until(path.exists)
    await coordinator.stop_node(should_empty=False)
    await job.operator.roll_back_job(job.job_id, 1)
    peer_directory = get_job_directory(job, coordinator.cluster.coordinator_names[1])
    await wait_until(
        lambda: len(list_intact_blobs(peer_directory)) > len(coordinator.expected_blobs)
    )
    coordinator.expected_blobs = list_intact_blobs(peer_directory)
    await job.operator.pause_job(job.job_id)
    async with connect_store(job.cluster) as store:
        key = JOB_PREFIX + job.job_id
        await store.transact(Transaction(key, puts={key: b"undecodable"}))
    coordinator.start_node()
    await coordinator.assert_complete_once_ready()


async def test_truncated_blobs_are_fetched_before_readiness(coordinator):
    # With a progress file, and without one, as after a reboot.
    for has_progress in True, False:
        await wait_until((coordinator.directory / "progress").exists)
        await coordinator.stop_node(should_empty=False)
        for path in coordinator.directory.glob("[0-9]*/*"):
            path.write_bytes(path.read_bytes()[: -1 if has_progress else 0])
        if not has_progress:
            (coordinator.directory / "progress").unlink()
        coordinator.start_node()
        await coordinator.assert_complete_once_ready()

    # A read that repairs one blob makes the node look for other missing ones. No scrub runs.
    for version in 0, 1:
        shutil.rmtree(coordinator.directory / str(version))
    job, url = coordinator.job, coordinator.cluster.read_url(coordinator.name)
    await OperatorClient([url], job.cluster.operator_token, job.transport).get_manifest(
        job.job_id, 1
    )
    await coordinator.assert_complete_once_ready()


async def test_empty_disk_gets_the_copy_of_a_pending_evaluation(coordinator):
    job = Job(coordinator.cluster, coordinator.job.transport)
    await job.create(create_config(2, 2, min_metric_group_size=2), {"a": np.linspace(0, 1, 2**14)})
    reference = VersionReference(0, is_quantized=True)
    digest = (await job.operator.start_evaluation(job.job_id, reference)).candidate.model_digest
    assert digest not in (await job.operator.get_version(job.job_id, 0)).digests
    await coordinator.stop_node()
    coordinator.start_node()
    await coordinator.assert_complete_once_ready()
    assert (0, digest, digest) in list_intact_blobs(get_job_directory(job, coordinator.name))


async def test_empty_disk_gets_the_blobs_of_a_lost_page(coordinator):
    job, cluster = coordinator.job, coordinator.cluster
    await job.operator.release_version(job.job_id, 1, skip_gate=True, artifacts={"words": b"a b"})
    for _ in range(102):
        await job.operator.roll_back_job(job.job_id, 1)
    directories = [get_job_directory(job, name) for name in cluster.coordinator_names]
    await poll_until(lambda: list_etcd_keys(cluster, "versions/"), lambda keys: len(keys) < 20)
    await wait_until(lambda: len({frozenset(list_intact_blobs(d)) for d in directories}) == 1)
    await asyncio.to_thread(cluster.stop)
    expected_blobs = list_intact_blobs(coordinator.directory)
    for directory in directories:
        shutil.rmtree(directory / "pages", ignore_errors=True)
    shutil.rmtree(coordinator.directory.parent)
    await asyncio.to_thread(cluster.start)
    assert list_intact_blobs(coordinator.directory) == expected_blobs
