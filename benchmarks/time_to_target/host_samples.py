"""The cumulative counters of one machine and of its rookfl processes."""

import contextlib
import time
from pathlib import Path

import psutil

_NODE_ROLES = ("coordinator", "aggregator", "selector", "key-holder")
_INTERVAL_SECONDS = 0.25


def find_role(process):
    """A Python process that a node has started is a worker of that node's role."""
    words = process.cmdline() or [""]
    if words[0].endswith("etcd"):
        return "etcd"
    if "python" not in words[0]:
        return None
    ancestor_words = [ancestor.cmdline() for ancestor in process.parents()]
    for role in _NODE_ROLES:
        if any(role in item for item in ancestor_words):
            return f"{role} worker"
        if role in words:
            return role
    is_forked = "forkserver" in words[-1] and "forkserver" in " ".join(ancestor_words[0])
    return "simulator" if is_forked else None


def read_process(process, role):
    """The main thread runs the event loop. Its times are on a core, and queued for one."""
    nanoseconds = Path(f"/proc/{process.pid}/schedstat").read_text().split()[:2]
    loop_seconds, queued_seconds = (round(int(value) / 1e9, 3) for value in nanoseconds)
    user_seconds, system_seconds = process.cpu_times()[:2]
    return {
        "role": role,
        "cpu_seconds": round(user_seconds + system_seconds, 2),
        "system_seconds": system_seconds,
        "loop_seconds": loop_seconds,
        "queued_seconds": queued_seconds,
        "memory_bytes": process.memory_info().rss,
    }


def iterate_samples(interface, duration_seconds):
    end_time, cpu_seconds = time.time() + duration_seconds, {}
    while time.time() < end_time:
        processes = {}
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error, OSError):
                if role := find_role(process):
                    processes[process.pid] = read_process(process, role)
        servers = {pid: item for pid, item in processes.items() if item["role"] != "simulator"}
        cpu_seconds |= {pid: item["cpu_seconds"] for pid, item in servers.items()}
        network, times = psutil.net_io_counters(pernic=True)[interface], psutil.cpu_times()
        lines = Path("/proc/net/snmp").read_text().splitlines()
        tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
        yield {
            "unix_time": time.time(),
            "core_count": psutil.cpu_count(),
            "server_cpu_seconds": sum(cpu_seconds.values()),
            "machine_cpu_seconds": sum(times) - times.idle - times.iowait - times.steal,
            "steal_seconds": times.steal,
            "disk_seconds": psutil.disk_io_counters().busy_time / 1000,
            "network_bytes": network.bytes_sent + network.bytes_recv,
            "opened_connections": int(tcp["ActiveOpens"]),
            "server_memory_bytes": sum(item["memory_bytes"] for item in servers.values()),
            "processes": processes,
        }
        time.sleep(_INTERVAL_SECONDS)
