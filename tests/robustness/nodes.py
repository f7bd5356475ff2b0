"""A local cluster in which each node has its own network, data file system and clocks."""

import asyncio
import contextlib
import errno
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import aiohttp
import tomli_w
from msgspec import structs

from rookfl.client.http.transport import HttpTransport
from rookfl.client.operator import OperatorClient
from rookfl.cluster.local import LOG_FILE, LocalCluster
from rookfl.cluster.node_files import NODE_FILE, NodeAddress, write_cluster_files
from rookfl.core.records.identifiers import BlobId
from rookfl.protocol.errors import ProtocolError
from rookfl.storage.blobs import BlobStore
from rookfl.system.serialization.config_files import read_table
from testkit.network import Network
from tests.robustness.history import Endorsement, HolderLimits

_FIRST_PORT = 7000
_DOMAIN_COUNT = 3
_DISK_BYTES = 16 * 2**30
_BLOCK_SIZE = 4096
_FILLER_FILE = "filler"
_CALL_LOG_FILE = "calls.log"
# Half of the smallest cohort meets it.
_HOLDER_POLICY = {"min_update_count": 5, "min_slice_update_count": 2}
# The default is a sixth of a slice, and a slice of the usual job has 10 updates at its quorum.
HOLDER_LIMITS = HolderLimits(min_effective_size=2)
_HOLDER_SETTINGS = {"policy": _HOLDER_POLICY | structs.asdict(HOLDER_LIMITS)}
_ENDORSEMENT_PATTERN = re.compile(
    r"endorsed \d+ updates of job '(.+)', round (\d+), base version (\d+)"
)


class IsolatedCluster(LocalCluster):
    """Requires `enter_private_namespaces`. Data directories are tmpfs, so that they can fill up."""

    def __init__(
        self,
        directory: Path,
        coordinator_count: int,
        aggregator_count: int,
        has_key_holders: bool = False,
        selector_count: int = 0,
    ) -> None:
        coordinator_names = [f"coordinator-{index}" for index in range(coordinator_count)]
        self.domains = {
            f"aggregator-{index}": f"domain-{index % _DOMAIN_COUNT}"
            for index in range(aggregator_count)
        }
        holder_names = [f"key-holder-{index}" for index in range(4 * has_key_holders)]
        selector_names = [f"selector-{index}" for index in range(selector_count)]
        self.network = Network([*coordinator_names, *self.domains, *holder_names, *selector_names])
        nodes = {
            name: NodeAddress(name, address, _FIRST_PORT, self.domains.get(name))
            for name, address in self.network.addresses.items()
        }
        holders = [
            NodeAddress(name, self.network.addresses[name], _FIRST_PORT, settings=_HOLDER_SETTINGS)
            for name in holder_names
        ]
        write_cluster_files(
            directory,
            [nodes[name] for name in coordinator_names],
            [nodes[name] for name in self.domains],
            use_tls=True,
            key_holders=holders,
            selectors=[nodes[name] for name in selector_names],
        )
        super().__init__(directory)
        # Small uploads would otherwise never spill to disk.
        self.set_upload_memory(self.aggregator_names[-1], 0)
        for index, name in enumerate(self.node_names + holder_names):
            self._mount_disk(name)
            (self.directory / name / "clock-offset").write_bytes(bytes(8))
            self.command_prefixes[name] = [
                *self.network.get_command_prefix(name),
                # Monotonic clocks of different machines are unrelated.
                *("unshare", "--time", f"--monotonic={index * 1000}"),
                *(sys.executable, "-P", str(Path(__file__).with_name("instrumented_node.py"))),
                str(self.directory / name / "clock-offset"),
                str(self.directory / name / _CALL_LOG_FILE),
            ]

    def set_upload_memory(self, name: str, byte_count: int) -> None:
        node_file = self.directory / name / NODE_FILE
        node_file.write_text(f"upload_memory_bytes = {byte_count}\n{node_file.read_text()}")

    def disable_device_tls(self) -> None:
        for name in self.aggregator_names + self.selector_names:
            table = read_table(node_file := self.directory / name / NODE_FILE)
            del table["tls"]
            url = table["listener"]["url"].replace("https:", "http:")
            table["listener"] |= {"url": url, "behind_tls_proxy": True}
            node_file.write_text(tomli_w.dumps(table))

    def count_logged_calls(self) -> Counter[str]:
        paths = self.directory.glob(f"*/{_CALL_LOG_FILE}")
        return Counter(label for path in paths for label in path.read_text().split())

    def list_endorsements(self) -> list[Endorsement]:
        return [
            Endorsement(
                holder_name=name, job_id=job_id, round_id=int(round_id), base_version=int(version)
            )
            for name in self.key_holder_names
            for path in (self.directory / name).glob(f"{LOG_FILE}*")
            for job_id, round_id, version in _ENDORSEMENT_PATTERN.findall(path.read_text())
        ]

    def wait_for_round_log(self, job_id: str, message: str, timeout_seconds: float) -> None:
        """Return on timeout, or when a coordinator next logs the regex `message` for a round."""
        pattern = re.compile(rf"job {job_id}: round \d+ ({message})".encode())
        deadline = time.monotonic() + timeout_seconds
        with contextlib.ExitStack() as stack:
            paths = [self.directory / name / LOG_FILE for name in self.coordinator_names]
            logs = [stack.enter_context(path.open("rb")) for path in paths]
            for log in logs:
                log.seek(0, os.SEEK_END)
            while time.monotonic() < deadline:
                if any(pattern.search(log.read()) for log in logs):
                    return
                time.sleep(0.001)

    def signal_nodes(self, names: list[str], signal_number: int) -> None:
        process_ids = self.get_process_ids()
        for name in process_ids.keys() & names:
            os.killpg(process_ids[name], signal_number)

    def set_clock_offset(self, name: str, offset_seconds: float) -> None:
        with (self.directory / name / "clock-offset").open("r+b") as file:
            file.write(struct.pack("q", int(offset_seconds * 1e9)))

    def wipe_disk(self, name: str) -> None:
        _run_command("find", self._get_disk(name), "-mindepth", "1", "-delete")

    def save_disk(self, name: str) -> None:
        """Copy the disk as a power loss would leave it, for a later `restore_disk`."""
        self.signal_nodes([name], signal.SIGSTOP)
        self._copy_disk(name)
        self.signal_nodes([name], signal.SIGCONT)

    def restore_disk(self, name: str, source_name: str | None = None) -> None:
        self.wipe_disk(name)
        source = self.directory / (source_name or name) / "saved-data"
        _run_command("cp", "-a", f"{source}/.", self._get_disk(name))

    def zero_log_block(self, name: str) -> None:
        """Zero a block in the middle of what etcd has written to its last log segment."""
        path = max(self._get_disk(name).glob("etcd/data/member/wal/*.wal"))
        block_count = len(path.read_bytes().rstrip(b"\0")) // _BLOCK_SIZE
        with path.open("r+b") as file:
            file.seek(block_count // 2 * _BLOCK_SIZE)
            file.write(bytes(_BLOCK_SIZE))

    def corrupt_stored_digest(self, name: str, digest: str) -> None:
        """Flip one bit of each occurrence of `digest` in etcd's database."""
        with (self._get_disk(name) / "etcd/data/member/snap/db").open("r+b") as file:
            offsets = [match.start() for match in re.finditer(digest.encode(), file.read())]
            if not offsets:
                raise RuntimeError(f"the etcd database of {name} has no digest {digest}")
            for offset in offsets:
                file.seek(offset)
                file.write(bytes([ord(digest[0]) ^ 1]))

    def delete_saved_disks(self) -> None:
        for name in self.process_names:
            shutil.rmtree(self.directory / name / "saved-data")

    def fill_disk(self, name: str) -> None:
        disk = self._get_disk(name)
        # The margin allows for writes between the measurement and the resize.
        size = shutil.disk_usage(disk).used + 128 * 2**20
        _run_command("mount", "--options-mode=ignore", "-o", f"remount,size={size}", disk)
        try:
            with (disk / _FILLER_FILE).open("wb", buffering=0) as file:
                while True:
                    file.write(bytes(2**20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise

    def free_disk(self, name: str) -> None:
        disk = self._get_disk(name)
        _run_command("mount", "--options-mode=ignore", "-o", f"remount,size={_DISK_BYTES}", disk)
        (disk / _FILLER_FILE).unlink()

    def get_blob_directory(self, name: str, job_id: str, version: int) -> Path:
        return self._get_disk(name) / "blobs" / job_id / str(version)

    def has_blob(self, name: str, job_id: str, version: int, digest: str) -> bool:
        store = BlobStore(self._get_disk(name) / "blobs")
        return store.read_blob(BlobId(job_id, version, digest)) is not None

    def request_blob(self, name: str, job_id: str, version: int, digest: str) -> None:
        urls = [self.read_node_config(name).listener.url]
        self._call_operator(urls, lambda operator: operator.get_blob(job_id, version, digest))

    def find_leader(self) -> str | None:
        status = self._call_operator(self.operator_urls, OperatorClient.get_cluster)
        return status and status.leader

    def find_job_leader(self) -> str | None:
        """Return the coordinator other than the cluster's leader that leads the most jobs."""
        jobs = self._call_operator(self.operator_urls, OperatorClient.list_jobs) or ()
        excluded = None, self.find_leader()
        counts = Counter(job.leader for job in jobs if job.leader not in excluded)
        return max(counts, key=counts.__getitem__, default=None)

    def find_etcd_leader(self) -> str | None:
        async def query_members() -> str | None:
            async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(1)) as session:
                for name in self.coordinator_names:
                    config = self.read_node_config(name)
                    url = f"{config.etcd_member.client_listener.url}/v3/maintenance/status"
                    context = config.peer_tls.create_client_context()
                    with contextlib.suppress(aiohttp.ClientError, TimeoutError, KeyError):
                        status = await (await session.post(url, json={}, ssl=context)).json()
                        if status["leader"] == status["header"]["member_id"]:
                            return name
            return None

        return asyncio.run(query_members())

    def _call_operator(self, urls, call):
        """Return the result of `call(operator)`, or None after an error."""

        async def run_call():
            async with HttpTransport(self.ca_file) as transport:
                token = self.operator_token
                with contextlib.suppress(ProtocolError):
                    return await call(
                        OperatorClient(urls, token, transport, retry_timeout_seconds=2)
                    )

        return asyncio.run(run_call())

    def _get_disk(self, name: str) -> Path:
        return self.directory / name / "data"

    def _copy_disk(self, name: str) -> None:
        saved_disk = self.directory / name / "saved-data"
        shutil.rmtree(saved_disk, ignore_errors=True)
        _run_command("cp", "-a", "--sparse=always", self._get_disk(name), saved_disk)

    def _mount_disk(self, name: str) -> None:
        self._get_disk(name).mkdir(exist_ok=True)
        self._copy_disk(name)
        _run_command(
            "mount", "-t", "tmpfs", "-o", f"size={_DISK_BYTES}", "tmpfs", self._get_disk(name)
        )
        self.restore_disk(name)


def _run_command(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True)
