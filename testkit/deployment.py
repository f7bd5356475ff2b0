"""A deployment that is operated through the command line while devices train on it."""

import asyncio
import contextlib
import json
import shutil
import sys
from collections import defaultdict
from pathlib import Path

import tomli_w

from rookfl.client import HttpTransport
from rookfl.cluster.directory import ClusterDirectory
from rookfl.cluster.local import LocalCluster, choose_loopback_address
from rookfl.etcd_supervisor.member_state import request_bootstrap
from rookfl.protocol.errors import RefusalError
from testkit.clusters import create_operator
from testkit.jobs import WAIT_TIMEOUT_SECONDS, Device, Job, create_config

DEVICE_COUNT = 12
DELTA = {"a": [1, 1], "b": [1]}


def copy_atomically(source, target):
    """Like rsync. A node that starts meanwhile must not read half of a certificate."""
    Path(shutil.copy2(source, f"{target}.copy")).replace(target)


async def run_rookfl(*arguments, expected_code=0, environment=None, command_prefix=()):
    """Return the command's output."""
    process = await asyncio.create_subprocess_exec(
        *(*command_prefix, sys.executable, "-P", "-m", "rookfl", *map(str, arguments)),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        env=environment,
    )
    output = (await process.communicate())[0].decode()
    assert process.returncode == expected_code, output
    return output


class Deployment:
    """The nodes run from `hosts`, which gets only the files that an operator would copy."""

    def __init__(
        self, directory, coordinator_count=3, aggregator_count=3, settings=None, min_quorum=1
    ):
        self.root = directory
        self.directory = directory / "production"
        self.inventory = {
            "data_directory": str(directory / "data"),
            "min_quorum": min_quorum,
            "settings": settings or {},
            "coordinators": {
                f"c{index}": {"host": choose_loopback_address()}
                for index in range(coordinator_count)
            },
            "aggregators": {
                f"a{index}": {"host": choose_loopback_address()}
                for index in range(aggregator_count)
            },
        }
        self.hosts = None

    async def __aenter__(self):
        await self.generate_files()
        self.copy_files()
        for name in self.hosts.coordinator_names:
            request_bootstrap(self.hosts.read_node_config(name))
        await asyncio.to_thread(self.hosts.__enter__)
        self._stack = contextlib.AsyncExitStack()
        return self

    async def __aexit__(self, *exception_info):
        await self._stack.aclose()
        await asyncio.to_thread(self.hosts.stop)

    @property
    def files(self):
        return ClusterDirectory(self.directory)

    async def run_command(self, *arguments, expected_code=0):
        cluster_option = f"--cluster={self.directory}"
        return await run_rookfl(*arguments, cluster_option, expected_code=expected_code)

    async def read_json(self, *arguments):
        return json.loads(await self.run_command(*arguments, "--json"))

    async def generate_files(self):
        self.root.mkdir(exist_ok=True)
        (self.root / "inventory.toml").write_text(tomli_w.dumps(self.inventory))
        await self.run_command("deployment", "generate", self.root / "inventory.toml")

    def copy_files(self, names=None):
        directory = self.root / "hosts"
        for name in self.files.process_names if names is None else names:
            shutil.copytree(
                self.directory / name,
                directory / name,
                copy_function=copy_atomically,
                dirs_exist_ok=True,
            )
        for name in ("cluster.toml", "ca.pem"):
            shutil.copy(self.directory / name, directory)
        if self.hosts is None:
            self.hosts = LocalCluster(directory)
        else:
            ClusterDirectory.__init__(self.hosts, directory)

    async def restart_node(self, name):
        await asyncio.to_thread(self.hosts.stop_node, name)
        await asyncio.to_thread(self.hosts.start)

    async def connect_job(self, job_id=None):
        """Return a job's harness that uses the current secrets and CAs."""
        transport = await self._stack.enter_async_context(HttpTransport(self.files.ca_file))
        return Job(self.files, transport, job_id)

    async def create_job(self, **changes):
        job = await self.connect_job()
        await job.create(create_config(DEVICE_COUNT, DEVICE_COUNT, **changes))
        return job


class Training:
    """Devices that report `DELTA` in back-to-back rounds while the context is open."""

    def __init__(self, job, tolerated_codes=()):
        self.job = job
        self.update_ids = defaultdict(list)
        self._tolerated_codes = tolerated_codes
        self.replace_devices()

    async def __aenter__(self):
        self._is_running = True
        self._task = asyncio.create_task(self._run_rounds())
        await self.wait_for_rounds(1)
        return self

    async def __aexit__(self, exception_type, *_):
        self._is_running = False
        if exception_type:
            self._task.cancel()
            return
        await self._task
        # The operator token may have been rotated.
        job, cluster = self.job, self.job.cluster
        job.operator = create_operator(cluster, job.transport)
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while (await job.operator.get_job(job.job_id)).active_round:  # noqa: ASYNC110
                await asyncio.sleep(0.05)

    def replace_devices(self):
        """From the next round on, use tokens of the current device key."""
        self._devices = [Device(self.job, f"device-{index}") for index in range(DEVICE_COUNT)]

    async def wait_for_rounds(self, round_count):
        expected_count = len(self.update_ids) + round_count
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while len(self.update_ids) < expected_count:
                if (await asyncio.wait([self._task], timeout=0.05))[0]:
                    self._task.result()

    async def check_history(self):
        """Check every version against the receipts. Return the number of abandoned rounds."""
        operator, job_id = self.job.operator, self.job.job_id
        status = await operator.get_job(job_id)
        unpublished_ids, blob_cache = set(self.update_ids), {}
        for version in status.numbering.list_versions(1, status.latest.version + 1):
            await operator.verify_version(job_id, version, blob_cache)
            manifest = await operator.get_manifest(job_id, version)
            if manifest.updates and manifest.round_id in self.update_ids:
                listed_ids = sorted(entry.update_id for entry in manifest.updates)
                assert listed_ids == sorted(self.update_ids[manifest.round_id])
                unpublished_ids.remove(manifest.round_id)
        return len(unpublished_ids)

    async def _run_rounds(self):
        round_id = 0
        while self._is_running:
            devices = self._devices
            for device in devices:
                device.assignment = None
                device.client.completed_round_id = round_id
            async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
                await asyncio.gather(*(device.join_round() for device in devices))
                update_ids = await asyncio.gather(*map(self._report_update, devices))
            round_id = min(device.assignment.round_id for device in devices)
            self.update_ids[round_id] += filter(None, update_ids)

    async def _report_update(self, device):
        try:
            await device.client.download_model(device.assignment.model)
            return (await device.upload_values(DELTA)).update_id
        except RefusalError as error:
            if error.code not in self._tolerated_codes:
                raise
