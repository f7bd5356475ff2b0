"""A cluster whose nodes are processes on this machine."""

import contextlib
import functools
import http.client
import ipaddress
import json
import os
import secrets
import signal as signals
import socket
import ssl
import sys
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Self

import msgspec
import psutil

from rookfl.cluster.directory import NODE_FILE, ClusterDirectory
from rookfl.cluster.node_files import (
    PORTS_PER_NODE,
    NodeAddress,
    write_cluster_files,
)
from rookfl.core.masking.descriptor import HOLDER_COUNT
from rookfl.etcd_supervisor.binary import resolve_etcd_binary
from rookfl.etcd_supervisor.host_counter import delete_host_counters
from rookfl.node.config import (
    CoordinatorConfig,
)
from rookfl.system.errors import ClusterError
from rookfl.system.file_lock import lock_file
from rookfl.system.process.identity import ProcessIdentity, identify_process, start_process
from rookfl.system.serialization.config_files import ConfigError

LOG_FILE = "node.log"

_PROCESS_FILE = "process.json"
# Below Linux's default range of ephemeral ports, which starts at 32768.
_PORT_RANGE = range(21_000, 32_000)
# At the first start, each coordinator compiles for up to 45 CPU seconds, maybe all on one core.
_READY_TIMEOUT_SECONDS = 300.0
_STOP_TIMEOUT_SECONDS = 10.0
_HEALTH_TIMEOUT_SECONDS = 5.0
_POLL_INTERVAL_SECONDS = 0.05
_LOG_TAIL_BYTES = 3000


class LocalCluster(ClusterDirectory):
    """Starts and stops the nodes in a cluster directory.

    Inside a `with` block, the kernel kills the nodes if this process dies. Otherwise they keep
    running until `stop` is called, from any process.
    """

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        # Node name to a command that execs its arguments, such as `ip netns exec NAME`.
        self.command_prefixes: dict[str, list[str]] = {}
        self._exit_with_parent = False

    @classmethod
    def create(
        cls,
        directory: Path,
        *,
        coordinator_count: int = 3,
        aggregator_count: int = 3,
        selector_count: int = 0,
        domain_count: int = 3,
        use_tls: bool = False,
        # Without it or `use_tls`, every user of the machine can write to etcd.
        use_peer_tls: bool = True,
        node_timeout_seconds: float = 2.0,
        use_key_holders: bool = False,
        holder_policy: Mapping[str, int] | None = None,
    ) -> Self:
        host = choose_loopback_address()
        ports = find_free_ports(host)
        coordinators = [
            NodeAddress(f"coordinator-{index}", host, next(ports))
            for index in range(coordinator_count)
        ]
        aggregators = [
            NodeAddress(f"aggregator-{index}", host, next(ports), f"domain-{index % domain_count}")
            for index in range(aggregator_count)
        ]
        selectors = [
            NodeAddress(f"selector-{index}", host, next(ports)) for index in range(selector_count)
        ]
        holder_settings = {"policy": holder_policy or {}}
        key_holders = [
            NodeAddress(f"key-holder-{index}", host, next(ports), settings=holder_settings)
            for index in range(HOLDER_COUNT if use_key_holders else 0)
        ]
        write_cluster_files(
            directory,
            coordinators,
            aggregators,
            use_tls=use_tls,
            use_peer_tls=use_peer_tls,
            node_timeout_seconds=node_timeout_seconds,
            key_holders=key_holders,
            selectors=selectors,
        )
        return cls(directory)

    def __enter__(self) -> Self:
        self._exit_with_parent = True
        with contextlib.ExitStack() as stack:
            stack.callback(self._delete_unused_counters)
            self.start()
            stack.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()
        self._delete_unused_counters()
        self._exit_with_parent = False

    def _delete_unused_counters(self) -> None:
        """They are outside the directory, which may be temporary. `start` needs none of them."""
        if not self.get_process_ids():
            delete_host_counters(self.directory)

    def get_process_ids(self) -> dict[str, int]:
        """Return the running nodes. Each process ID is also the ID of the node's process group."""
        return {name: item.process_id for name, item in find_processes(self.directory).items()}

    def start(self) -> None:
        """Start the stopped nodes and wait until all are ready. A failure stops them again."""
        for config in [self.read_node_config(name) for name in self.node_names]:
            if isinstance(config, CoordinatorConfig) and config.etcd_member:
                resolve_etcd_binary(config.etcd_member.binary)
        stopped_names = [name for name in self.process_names if not self._find_process(name)]
        try:
            for name in stopped_names:
                self.start_node(name)
            self.wait_until_ready()
        except BaseException:
            self._stop_nodes(stopped_names, signals.SIGTERM)
            raise

    def stop(self) -> None:
        stop_nodes(self.directory)

    def start_node(self, name: str) -> None:
        """Start a node unless it is running. Does not wait: readiness may need other nodes."""
        node_directory = self.directory / name
        command = [
            *self.command_prefixes.get(name, []),
            *(sys.executable, "-P", "-m", "rookfl"),
            *(self.get_role(name), str(node_directory / NODE_FILE)),
            f"--log-file={node_directory / LOG_FILE}",
        ]
        # A second copy of the node would overwrite the process file of the first.
        with lock_file(self.directory / "cluster.lock"):
            if self._find_process(name):
                return
            if name in self.coordinator_names:
                self.ensure_release_key()
            process_id = start_process(
                command, node_directory / LOG_FILE, exit_with_parent=self._exit_with_parent
            )
            identity = identify_process(process_id)
            (node_directory / _PROCESS_FILE).write_bytes(msgspec.json.encode(identity))

    def stop_node(self, name: str, signal: int = signals.SIGTERM) -> None:
        """Return once the node and its etcd member have exited. SIGKILL follows after 10 s."""
        self.get_role(name)
        self._stop_nodes([name], signal)

    def is_node_ready(self, name: str) -> bool:
        return self.find_readiness_problem(name) is None

    def find_readiness_problem(self, name: str) -> str | None:
        scheme, _, authority = self.read_url(name).partition("://")
        connection = (
            http.client.HTTPSConnection(
                authority,
                timeout=_HEALTH_TIMEOUT_SECONDS,
                context=self._load_client_context(),
            )
            if scheme == "https"
            else http.client.HTTPConnection(authority, timeout=_HEALTH_TIMEOUT_SECONDS)
        )
        try:
            with contextlib.closing(connection):
                connection.request("GET", "/health/ready")
                response = connection.getresponse()
                if response.status == http.HTTPStatus.OK:
                    return None
                content = response.read()
        except (OSError, http.client.HTTPException) as error:
            return f"{name} does not answer: {error!r}"
        with contextlib.suppress(ValueError, TypeError, KeyError):
            return str(json.loads(content)["message"])
        return f"{name} answers with status {response.status}"

    def wait_until_ready(
        self, names: Sequence[str] | None = None, timeout_seconds: float = _READY_TIMEOUT_SECONDS
    ) -> None:
        """Wait for the nodes in `names`, by default all. Raises `ClusterError` with a log tail."""
        deadline = time.monotonic() + timeout_seconds
        pending_names = list(self.process_names if names is None else names)
        while pending_names := [name for name in pending_names if not self.is_node_ready(name)]:
            for name in pending_names:
                if not self._find_process(name):
                    raise self._create_node_error(name, "exited before it was ready")
            if time.monotonic() > deadline:
                problem = f"was not ready after {timeout_seconds:g} s"
                raise self._create_node_error(pending_names[0], problem)
            time.sleep(_POLL_INTERVAL_SECONDS)

    def _load_client_context(self) -> ssl.SSLContext:
        try:
            return _create_client_context(self.read_ca_text())
        except (OSError, TypeError, ValueError) as error:
            raise ConfigError(f"{self.ca_file} has no valid certificate: {error}") from error

    def _create_node_error(self, name: str, problem: str) -> ClusterError:
        log_file = self.directory / name / LOG_FILE
        with log_file.open("a+b") as log:
            log.seek(max(0, log.tell() - _LOG_TAIL_BYTES))
            tail = log.read().decode(errors="replace").rstrip()
        return ClusterError(f"{name} {problem}. The end of {log_file}:\n{tail}")

    def _find_process(self, name: str) -> ProcessIdentity | None:
        return _find_node_process(self.directory / name)

    def _stop_nodes(self, names: Iterable[str], signal: int) -> None:
        _stop_processes(list(filter(None, map(self._find_process, names))), signal)


def find_processes(directory: Path) -> dict[str, ProcessIdentity]:
    """Return the running nodes by name. Reads no file that a user edits."""
    paths = sorted(directory.glob("*/"))
    return {path.name: process for path in paths if (process := _find_node_process(path))}


def stop_nodes(directory: Path) -> None:
    processes, aggregators = list(find_processes(directory).values()), []
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            if "aggregator" in psutil.Process(process.process_id).cmdline():
                aggregators.append(process)
    # After SIGTERM an aggregator would wait for its uploads in progress.
    _stop_processes(aggregators, signals.SIGINT)
    _stop_processes(processes, signals.SIGTERM)


def _find_node_process(node_directory: Path) -> ProcessIdentity | None:
    # A command line is empty during an exec and an exit, so it cannot replace the file.
    with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
        content = (node_directory / _PROCESS_FILE).read_bytes()
        if (process := msgspec.json.decode(content, type=ProcessIdentity)).is_running:
            return process
    # The file may be damaged or deleted. `start_node` makes a node the leader of a session.
    for process_id in psutil.pids():
        with contextlib.suppress(OSError, psutil.Error):
            if os.getsid(process_id) != process_id:
                continue
            match psutil.Process(process_id).cmdline():
                case [*_, "-m", "rookfl", _, node_file, option] if option.startswith("--log-file="):
                    # In a container, the same path is another directory.
                    if Path(f"/proc/{process_id}/root{node_file}").parent.samefile(node_directory):
                        return identify_process(process_id)
    return None


def _stop_processes(nodes: list[ProcessIdentity], signal: int) -> None:
    nodes = [node for node in nodes if node.is_running]
    processes = nodes + [child for node in nodes for child in _list_descendants(node)]
    for node in nodes:
        # A coordinator that shuts down still needs its etcd member, and stops it last.
        node.send_signal(signal, to_group=signal == signals.SIGKILL)
        node.send_signal(signals.SIGCONT, to_group=True)
    if _wait_for_exit(processes):
        return
    for process in processes:
        process.send_signal(signals.SIGKILL, to_group=False)
    if not _wait_for_exit(processes):
        process_ids = [process.process_id for process in processes if process.is_running]
        raise ClusterError(f"processes {process_ids} did not exit after SIGKILL")


@functools.lru_cache(maxsize=8)
def _create_client_context(ca_certificates: str | None) -> ssl.SSLContext:
    """Trust the system's CAs too, because an aggregator may have a public certificate."""
    context = ssl.create_default_context()
    if ca_certificates:
        context.load_verify_locations(cadata=ca_certificates)
    return context


def _list_descendants(process: ProcessIdentity) -> list[ProcessIdentity]:
    try:
        children = psutil.Process(process.process_id).children(recursive=True)
    except psutil.NoSuchProcess:
        return []
    return [identity for child in children if (identity := identify_process(child.pid))]


def _wait_for_exit(processes: list[ProcessIdentity]) -> bool:
    deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
    while any(process.is_running for process in processes):
        if time.monotonic() > deadline:
            return False
        time.sleep(_POLL_INTERVAL_SECONDS)
    return True


def choose_loopback_address() -> str:
    # A stopped node holds no port, so probing cannot keep two clusters apart. Each cluster
    # therefore has its own random address among the 16 million in 127.0.0.0/8.
    return str(ipaddress.IPv4Address("127.1.0.0") + secrets.randbelow(254 << 16))


def find_free_ports(host: str) -> Iterator[int]:
    """Yield the first port of each block that no wildcard listener occupies."""
    for first_port in _PORT_RANGE[::PORTS_PER_NODE]:
        try:
            for port in range(first_port, first_port + PORTS_PER_NODE):
                socket.create_server((host, port)).close()
        except OSError:
            continue
        yield first_port
    raise ClusterError(f"too few free ports on {host} in {_PORT_RANGE}")
