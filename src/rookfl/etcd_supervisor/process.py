"""One run of the etcd executable."""

import asyncio
import contextlib
import logging
import os
import platform
import re
from dataclasses import dataclass
from pathlib import Path

from rookfl.node.config import CoordinatorConfig, EtcdMemberConfig, PeerTlsConfig, format_url
from rookfl.system.addresses import resolve_bind_address
from rookfl.system.process.parent_death import bind_to_parent

_MAX_ELECTION_TIMEOUT_MS = 50_000
# etcd waits up to 7 s for a leadership transfer, which cannot succeed when all members stop.
_STOP_TIMEOUT_SECONDS = 1.0
_MAX_LINE_BYTES = 2**24
# With TLS, etcd logs this for every request, which would fill the disk.
_PER_REQUEST_MESSAGE = "ignoring common name in gRPC-gateway proxy request"
_INFO_PREFIX = '{"level":"info"'
# The only variables that etcd inherits. With `https_proxy`, Raft traffic would go to the proxy.
_INHERITED_PATTERN = re.compile(r"PATH|GOMAXPROCS|SSL_CERT_(FILE|DIR)|ETCD_\w+")
_CONFIGURATION_PATTERN = re.compile(r"switched to configuration voters=\(([\d ]*)\)")
_MEMBER_ID_PATTERN = re.compile(r'"local-member-id":"([0-9a-f]+)"')
_LOST_ENTRIES_PATTERN = re.compile(r"tocommit\(\d+\) is out of range")
# Go's texts of ENOSPC, EDQUOT, EFBIG, EMFILE, ENFILE and ENOMEM, and its runtime's own failures.
_RESOURCE_ERROR_PATTERN = re.compile(
    "no space left on device|disk quota exceeded|file too large|too many open files"
    "|cannot allocate memory|out of memory|failed to create new OS thread|pthread_create failed"
)

_logger = logging.getLogger("etcd")


@dataclass
class EtcdOutput:
    """What a run of etcd has logged so far, and no call of its API reports."""

    # Of Raft itself. The API's member list is a separate copy, which can differ.
    voter_ids: list[str] | None = None
    # In decimal, like the API's. A member that reaches no leader answers no call.
    member_id: str | None = None
    has_committed: bool = False
    # The leader has an acknowledgement of entries that this member's log lacks.
    has_lost_entries: bool = False
    # The operating system has refused etcd a resource, such as memory or disk space.
    resource_error: str | None = None

    def parse_line(self, line: str) -> None:
        if match := _CONFIGURATION_PATTERN.search(line):
            self.voter_ids = match[1].split()
        if self.member_id is None and (match := _MEMBER_ID_PATTERN.search(line)):
            self.member_id = str(int(match[1], 16))
        if match := _RESOURCE_ERROR_PATTERN.search(line):
            self.resource_error = match[0]
        self.has_committed |= "published local member to cluster" in line
        self.has_lost_entries |= bool(_LOST_ENTRIES_PATTERN.search(line))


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
        "log-outputs": "stderr",
        # `EtcdOutput` needs this level.
        "log-level": "info",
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


def create_environment(arguments: list[str]) -> dict[str, str]:
    """etcd refuses to start if a variable and a flag set the same option, so the flag wins."""
    flag_names = {"ETCD_" + item[2:].split("=")[0].upper().replace("-", "_") for item in arguments}
    environment = {"GOMAXPROCS": "2"} | {
        name: value
        for name, value in os.environ.items()
        if _INHERITED_PATTERN.fullmatch(name) and name not in flag_names
    }
    if platform.machine() == "aarch64":
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"  # etcd 3.4 refuses to start without it.
    return environment


async def run_etcd(
    binary: Path,
    arguments: list[str],
    output: EtcdOutput | None = None,
    inherited_descriptors: tuple[int, ...] = (),
) -> int:
    """Run etcd, log its warnings, and return its exit code. Cancellation stops it."""
    process = await asyncio.create_subprocess_exec(
        *bind_to_parent([str(binary), *arguments]),
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        env=create_environment(arguments),
        limit=_MAX_LINE_BYTES,
        pass_fds=inherited_descriptors,
    )
    assert process.stdout is not None
    try:
        async for raw_line in process.stdout:
            line = raw_line.decode(errors="replace").rstrip()
            if output:
                output.parse_line(line)
            if not (line.startswith(_INFO_PREFIX) or _PER_REQUEST_MESSAGE in line):
                _logger.info("%s", line)
        _logger.warning("exited with code %d", exit_code := await process.wait())
        return exit_code
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.terminate()
            try:
                await asyncio.wait_for(process.wait(), _STOP_TIMEOUT_SECONDS)
            except TimeoutError:
                process.kill()
                await process.wait()
