"""Publishes versions, and reads the coordinators' blob directories."""

import asyncio
import contextlib
import gzip

from rookfl.tensors import compute_digest
from testkit.jobs import WAIT_TIMEOUT_SECONDS


async def publish_versions(job, version_count):
    for version in range(1, version_count + 1):
        await job.open_round()
        await job.report_updates(({"a": [version, 0], "b": [1]}, 1))
        await job.operator.wait_for_version(job.job_id, version, WAIT_TIMEOUT_SECONDS)
    return [await job.operator.get_version(job.job_id, n) for n in range(version_count + 1)]


def get_job_directory(job, name):
    return job.cluster.read_node_config(name).data_directory / "blobs" / job.job_id


def list_intact_blobs(directory):
    blobs = set()
    for path in directory.glob("[0-9]*/*"):
        with contextlib.suppress(FileNotFoundError):
            content = path.read_bytes()
            content = gzip.decompress(content) if path.suffix == ".gz" else content
            blobs.add((int(path.parent.name), path.stem, compute_digest(content)))
    return blobs


async def wait_for_blobs(job, digests_by_version):
    expected = {(n, d, d) for n, digests in enumerate(digests_by_version) for d in digests}
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        for name in job.cluster.coordinator_names:
            while list_intact_blobs(get_job_directory(job, name)) != expected:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
