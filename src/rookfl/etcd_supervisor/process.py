"""One run of the etcd executable, and the diagnosis of its exit."""

import asyncio
import contextlib
import enum
import logging
import os
import platform
import re
from pathlib import Path

from rookfl.node.config import CoordinatorConfig, EtcdMemberConfig, PeerTlsConfig, format_url
from rookfl.system.addresses import resolve_bind_address
from rookfl.system.process.parent_death import bind_to_parent

_MAX_ELECTION_TIMEOUT_MS = 50_000
# etcd waits up to 7 s for a leadership transfer, which cannot succeed when all members stop.
_STOP_TIMEOUT_SECONDS = 1.0
_MAX_LINE_BYTES = 2**24
_MAX_PANIC_SIZE = 2**14
# With TLS, etcd logs this for every request, which would fill the disk.
_PER_REQUEST_MESSAGE = b"ignoring common name in gRPC-gateway proxy request"

_logger = logging.getLogger("etcd")


class ExitCause(enum.IntEnum):
    """Why etcd exited. When the output has evidence of several causes, the highest applies."""

    UNKNOWN = 0
    CORRUPT_DATA = 1
    # A full or failing disk also makes etcd panic, and a new copy of the data would not help.
    RESOURCE_FAILURE = 2
    REMOVED = 3
    LOST_ENTRIES = 4
    # A later release of etcd has written the data, and can still read it.
    NEWER_DATA = 5


_EXIT_PATTERNS = {
    ExitCause.NEWER_DATA: r"invalid downgrade|cannot be downgraded",
    ExitCause.LOST_ENTRIES: r"tocommit\(\d+\) is out of range",
    ExitCause.REMOVED: r"permanently removed from the cluster",
    ExitCause.RESOURCE_FAILURE: (
        r"no space left|quota exceeded|file too large|input/output error|read-only file system"
        r"|permission denied|too many open files|out of memory|cannot allocate memory"
    ),
    # The data of a corrupt member is replaced, so only the known signs of damage are listed.
    ExitCause.CORRUPT_DATA: (
        r'^fatal error: fault$|(^panic: |"level":"(fatal|panic)").*'
        r"(crc mismatch|wal: (max entry size|file not found|snapshot not found|slice bounds)"
        r"|proto: |unexpected EOF|failed to repair WAL|freepages: |invalid page type"
        r"|page \d+ already freed|failed to open database|failed to recover v3 backend"
        r"|assertion failed: |cannot use none as id|failed to unmarshal|failed to find database"
        r"|state\.commit \d+ is out of range)"
    ),
}


def classify_output_line(line: str) -> ExitCause:
    causes = (cause for cause, pattern in _EXIT_PATTERNS.items() if re.search(pattern, line))
    return max(causes, default=ExitCause.UNKNOWN)


def classify_panic(output: str) -> ExitCause:
    """A damaged page can cause any runtime error, so the function that panicked decides."""
    frames = re.findall(r"^(?:go\.etcd\.io|github\.com)/\S+", output, re.MULTILINE)
    is_in_storage = bool(frames and re.search(r"/(bbolt|mvcc|wal)\b", frames[0]))
    is_corrupt = is_in_storage and output.startswith("panic: runtime error")
    return ExitCause.CORRUPT_DATA if is_corrupt else ExitCause.UNKNOWN


def get_election_timeout_ms(node_timeout_seconds: float) -> int:
    return min(round(node_timeout_seconds * 250), _MAX_ELECTION_TIMEOUT_MS)


def create_etcd_arguments(
    config: CoordinatorConfig,
    member: EtcdMemberConfig,
    data_directory: Path,
    initial_members: dict[str, str],
    *,
    is_bootstrap: bool,
    etcd_version: tuple[int, int] | None,
) -> list[str]:
    election_timeout_ms = get_election_timeout_ms(config.node_timeout_seconds)
    has_tls = config.peer_tls is not None
    client, peer = member.client_listener, member.peer_listener
    flags: dict[str, object] = {
        "name": config.name,
        "data-dir": data_directory,
        "listen-client-urls": format_url(resolve_bind_address(client.host), client.port, has_tls),
        "advertise-client-urls": client.url,
        "listen-peer-urls": format_url(resolve_bind_address(peer.host), peer.port, has_tls),
        "initial-advertise-peer-urls": peer.url,
        "initial-cluster": ",".join(f"{name}={url}" for name, url in initial_members.items()),
        "initial-cluster-state": "new" if is_bootstrap else "existing",
        "heartbeat-interval": election_timeout_ms // 10,
        "election-timeout": election_timeout_ms,
        "pre-vote": "true",
        # The check refuses to add a learner while any voter is down, although a learner cannot
        # reduce availability. With it, a wiped member of five waits for an unrelated failure.
        "strict-reconfig-check": "false",
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "1m",
        # etcd keeps this many log entries in memory. The default of 3.4 is 100,000.
        "snapshot-count": 10_000,
        # Log segments of 64 MB. etcd keeps more while its last snapshot needs them.
        "max-wals": 2,
        "quota-backend-bytes": member.quota_bytes,
        "logger": "zap",
        "log-level": "warn",
    }
    if tls := config.peer_tls:
        flags |= create_tls_flags(tls)
        # etcd would also require a peer's source address in its certificate. With NAT or several
        # interfaces, that is not the address at which the peer is reached.
        prefix = "" if etcd_version and etcd_version >= (3, 6) else "experimental-"
        flags[f"{prefix}peer-skip-client-san-verification"] = "true"
    return [f"--{name}={value}" for name, value in flags.items()]


def create_tls_flags(tls: PeerTlsConfig) -> dict[str, object]:
    """Return the flags with which etcd requires a certificate of its clients and its peers."""
    flags = {
        "cert-file": tls.certificate_file,
        "key-file": tls.key_file,
        "trusted-ca-file": tls.ca_file,
        "client-cert-auth": "true",
    }
    return {prefix + name: value for prefix in ("", "peer-") for name, value in flags.items()}


async def run_etcd(binary: Path, arguments: list[str]) -> ExitCause:
    """Run etcd and log its output until it exits. Cancellation stops it."""
    environment = {"GOMAXPROCS": "2", **os.environ}
    if platform.machine() == "aarch64":
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"  # etcd 3.4 refuses to start without it.
    process = await asyncio.create_subprocess_exec(
        *bind_to_parent([str(binary), *arguments]),
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        env=environment,
        limit=_MAX_LINE_BYTES,
    )
    assert process.stdout is not None
    cause, crash_output = ExitCause.UNKNOWN, ""
    try:
        async for raw_line in process.stdout:
            if _PER_REQUEST_MESSAGE in raw_line:
                continue
            line = raw_line.decode(errors="replace").rstrip()
            _logger.info("%s", line)
            cause = max(cause, classify_output_line(line))
            if (crash_output or line.startswith("panic: ")) and len(crash_output) < _MAX_PANIC_SIZE:
                crash_output += line + "\n"
        cause = max(cause, classify_panic(crash_output))
        _logger.warning("exited with code %d, cause %s", await process.wait(), cause.name)
        return cause
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.terminate()
            try:
                await asyncio.wait_for(process.wait(), _STOP_TIMEOUT_SECONDS)
            except TimeoutError:
                process.kill()
                await process.wait()
