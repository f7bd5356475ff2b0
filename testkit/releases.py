"""Earlier releases, extracted from the repository's history."""

import asyncio
import contextlib
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import pytest

from rookfl.system.file_lock import lock_file
from testkit import released_devices
from testkit.compilation import compile_nodes
from testkit.deployment import run_rookfl

ROOT_DIRECTORY = Path(__file__).parents[1]
# By stored format, the last release that writes it.
RELEASE_COMMITS = {2: "3d137c9", 3: "89660e7", 4: "1cf5af5", 5: "d4def0b", 6: "deead80c"}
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


def create_release_prefix(commit=RELEASE_COMMITS[2]):
    """Return a command prefix under which `import rookfl` finds the source of `commit`."""
    directory = ROOT_DIRECTORY / "build" / "releases" / commit
    directory.parent.mkdir(parents=True, exist_ok=True)
    with lock_file(directory.parent / "lock"):
        if not directory.exists():
            command = ["git", "-C", ROOT_DIRECTORY, "archive", commit, "src"]
            archive = subprocess.run(command, capture_output=True)
            if archive.returncode:
                pytest.skip(f"the checkout does not have commit {commit}")
            staging_directory = Path(tempfile.mkdtemp(dir=directory.parent))
            subprocess.run(["tar", "-xC", staging_directory], input=archive.stdout, check=True)
            staging_directory.rename(directory)
    return ["env", f"PYTHONPATH={directory / 'src'}"]


async def run_release(prefix, directory, *arguments):
    await asyncio.to_thread(compile_nodes, prefix)
    return await run_rookfl(*arguments, f"--cluster={directory}", command_prefix=prefix)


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


async def verify_versions(job, latest_version):
    """Return the manifests from version 1 on."""
    manifests, blob_cache = [], {}
    for version in range(1, latest_version + 1):
        assert (await job.operator.verify_version(job.job_id, version, blob_cache)).is_rederived
        manifests.append(await job.operator.get_manifest(job.job_id, version))
    return manifests
