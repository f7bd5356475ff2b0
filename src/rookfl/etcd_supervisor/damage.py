"""Decides whether an etcd member exits because of its data (journal/etcd-member-proofs.md).

No message of etcd shows damage. The data is damaged if etcd keeps exiting on it without a lack of
resources, while the same executable and arguments work on an empty directory of the same disk.
"""

import asyncio
import logging
import os
import shutil
import socket
from pathlib import Path

from rookfl.etcd_supervisor.process import EtcdOutput, run_etcd
from rookfl.node.config import EtcdMemberConfig, format_url
from rookfl.system.addresses import resolve_bind_address

# A control run precedes and follows the last exit, so a cause that has just ended does not count.
_CONTROL_RUN_COUNT = 2
# An exit after a longer run is unrelated to the previous one.
_MAX_RUN_SECONDS = 600.0
_CONTROL_TIMEOUT_SECONDS = 120.0
_POLL_INTERVAL_SECONDS = 0.05

_logger = logging.getLogger(__name__)


class DamageDetector:
    def __init__(self, binary: Path, member: EtcdMemberConfig, data_directory: Path) -> None:
        self._binary = binary
        self._member = member
        self._data_directory = data_directory
        # Consecutive exits. Each but the first was followed by a successful control run.
        self._exit_count = 0

    @property
    def is_damaged(self) -> bool:
        return self._exit_count > _CONTROL_RUN_COUNT

    def reset_exits(self) -> None:
        self._exit_count = 0

    async def record_exit(
        self, arguments: list[str], output: EtcdOutput, exit_code: int, run_seconds: float
    ) -> None:
        """A negative `exit_code` is another process's signal, such as the OOM killer's."""
        previous_count, self._exit_count = self._exit_count, 0
        if exit_code < 0:
            return
        # A control run would pass, because an empty directory needs less of every resource.
        if output.resource_error:
            _logger.error(
                "etcd has exited after the error %r, so %s is kept; raise that limit of the host",
                *(output.resource_error, self._data_directory),
            )
            return
        if previous_count == 0 or run_seconds > _MAX_RUN_SECONDS:
            self._exit_count = 1
            return
        try:
            await asyncio.to_thread(self._check_host)
            async with asyncio.timeout(_CONTROL_TIMEOUT_SECONDS):
                await self._run_control(arguments)
            self._exit_count = previous_count + 1
        except OSError as error:
            _logger.error("etcd keeps exiting, and its data is not the cause: %r", error)

    def _check_host(self) -> None:
        """Check what a control run does not use: the member's ports and its files' permissions."""
        for listener in self._member.client_listener, self._member.peer_listener:
            host = resolve_bind_address(listener.host)
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            socket.create_server((host, listener.port), family=family).close()
        for path in self._data_directory, *self._data_directory.rglob("*"):
            if not os.access(path, os.R_OK | os.W_OK):
                raise PermissionError(f"{path} is not readable and writable")

    async def _run_control(self, arguments: list[str]) -> None:
        """Run an empty cluster of one. On the member's own ports, the nodes would read from it."""
        flags = dict(argument.split("=", 1) for argument in arguments)
        directory = self._data_directory.with_name("control")
        host = resolve_bind_address(self._member.peer_listener.host)
        url = format_url(host, 0, "--cert-file" in flags)
        flags |= {
            "--data-dir": str(directory),
            "--listen-client-urls": url,
            "--listen-peer-urls": url,
            "--initial-cluster": f"{flags['--name']}={self._member.peer_listener.url}",
            "--initial-cluster-state": "new",
        }
        await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
        output = EtcdOutput()
        process = asyncio.create_task(
            run_etcd(self._binary, [*map("=".join, flags.items())], output)
        )
        try:
            while not (process.done() or output.has_committed):
                await asyncio.wait([process], timeout=_POLL_INTERVAL_SECONDS)
            if process.done():
                raise OSError(f"on the empty {directory}, it exits with code {process.result()}")
        finally:
            process.cancel()
            await asyncio.wait([process])
            await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
