"""The CPU time and memory of a local cluster's processes."""

import asyncio
import contextlib
import re
from pathlib import Path

import psutil

from rookfl.cluster.local import LocalCluster

_SAMPLE_INTERVAL_SECONDS = 0.1


def _read_size(path: str, field: str) -> int:
    """Return a field of a /proc file in bytes. An exited process has no such field."""
    match = re.search(rf"^{field}:\s+(\d+) kB", Path(path).read_text(), re.MULTILINE)
    return 1024 * int(match[1]) if match else 0


class ServerMeter:
    """The CPU time and memory of every node, its child processes, and the cluster's CDN."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._roles: dict[psutil.Process, str] = {}
        roles = {value: cluster.get_role(name) for name, value in cluster.get_process_ids().items()}
        if (cdn_file := cluster.directory / "cdn/nginx.pid").exists():
            roles[int(cdn_file.read_text())] = "cdn"
        for process_id, role in roles.items():
            node = psutil.Process(process_id)
            for process in (node, *node.children(True)):
                self._roles[process] = "etcd" if process.name().startswith("etcd") else role
        self.processes = list(self._roles)
        self.peak_memory_bytes = 0
        self._cpu_seconds: dict[int, float] = {}
        self._initial_shared_bytes = _read_size("/proc/meminfo", "Shmem")

    def get_cpu_seconds(self) -> float:
        return sum(self.get_cpu_seconds_by_role().values())

    def get_cpu_seconds_by_role(self) -> dict[str, float]:
        totals = dict.fromkeys(self._roles.values(), 0.0)
        for process, role in self._roles.items():
            with contextlib.suppress(psutil.NoSuchProcess):
                self._cpu_seconds[process.pid] = sum(process.cpu_times()[:4])
            totals[role] += self._cpu_seconds.get(process.pid, 0.0)
        return totals

    def get_memory_bytes(self) -> int:
        """Resident memory, and the machine's growth in memory-backed files, mapped or not."""
        total = max(0, _read_size("/proc/meminfo", "Shmem") - self._initial_shared_bytes)
        for process in self.processes:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                path = f"/proc/{process.pid}/status"
                total += _read_size(path, "RssAnon") + _read_size(path, "RssFile")
        return total

    def get_peak_memory_by_role(self) -> dict[str, int]:
        """Return the highest resident size that any one process of each role has had."""
        sizes = dict.fromkeys(self._roles.values(), 0)
        for process, role in self._roles.items():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                sizes[role] = max(sizes[role], _read_size(f"/proc/{process.pid}/status", "VmHWM"))
        return sizes

    async def sample_memory(self) -> None:
        while True:
            self.peak_memory_bytes = max(self.peak_memory_bytes, self.get_memory_bytes())
            await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)
