"""What a coordinator stores beside the data of its etcd member (journal/etcd-membership.md)."""

import contextlib
import errno
import logging
import os
import shutil
from typing import Literal

import msgspec
from msgspec import Struct

from rookfl.etcd_supervisor.log_checkpoint import LogCheckpoint
from rookfl.node.config import CoordinatorConfig
from rookfl.system.disk_identity import read_disk_identity
from rookfl.system.durable_files import replace_file, sync_directory
from rookfl.system.errors import ClusterError
from rookfl.system.serialization import json_checksums

TWO_COORDINATORS_ADVICE = (
    "two coordinators survive no failure and cannot outvote a damaged record; "
    "add a third (docs/runbook.md)"
)

_LEGACY_FIELD_COUNT = 4

_logger = logging.getLogger(__name__)


class VoterList(Struct, frozen=True, order=True):
    """etcd's voters. They differ from `[coordinators]` while one is being added or removed."""

    # Of Raft's log, so the greater list is the more recent.
    applied_index: int
    names: tuple[str, ...]


class MemberState(Struct, frozen=True):
    format_version: Literal[1] = 1
    # Increases before each start of etcd and while it runs, so it gives the age of this disk.
    counter: int = 0
    # Coordinator name to the highest counter that it is known to have stored.
    witnessed: dict[str, int] = {}
    is_bootstrap_requested: bool = False
    name: str | None = None
    # Random. etcd's own cluster ID is equal in all clusters that have the same addresses.
    cluster_id: str | None = None
    log_checkpoint: LogCheckpoint | None = None
    # Renewed with each counter from the start of etcd on.
    disk_identity: str | None = None
    # False if release 0.6.0 or an earlier one, which keep no `HostCounter`, ran etcd last.
    has_host_counter: bool = False
    # True from a rejoin until etcd has voted. A learner cannot help to form a quorum.
    is_learner: bool = False
    # True from a locked exit marker, which the next start overwrites, until a quorum commits.
    is_log_suspect: bool = False
    # True from another voter's start on a suspect log until a quorum commits.
    has_suspect_peer: bool = False
    voters: VoterList | None = None


class MemberDirectory:
    def __init__(self, config: CoordinatorConfig) -> None:
        self._directory = config.data_directory / "etcd"
        self._state_file = self._directory / "state.json"
        self.etcd_data_directory = self._directory / "data"
        self.log_directory = self.etcd_data_directory / "member" / "wal"
        self.exit_marker_file = self._directory / "exit-marker"
        self._name = config.name
        self._marker_files = [self._directory / f"marker-{index}" for index in range(2)]

    def has_etcd_data(self) -> bool:
        # etcd makes the same test to decide between a restart and a first start.
        return any(self.log_directory.glob("*.wal"))

    def read_disk_identities(self) -> list[str]:
        self._create_directory()
        return [read_disk_identity(path) for path in self._marker_files]

    def renew_disk_identity(self, stored_identity: str | None) -> str:
        """Return an identity that no earlier copy has. `stored_identity` stays valid meanwhile."""
        path = self._marker_files[self.read_disk_identities()[0] == stored_identity]
        path.touch()
        return read_disk_identity(path)

    def delete_etcd_data(self) -> None:
        # A crash during the deletion must not leave a partial log that etcd would start from.
        removed_directory = self._directory / "removed"
        shutil.rmtree(removed_directory, ignore_errors=True)
        if self.etcd_data_directory.exists():
            self.etcd_data_directory.rename(removed_directory)
            sync_directory(self._directory)
            shutil.rmtree(removed_directory)

    def read_state(self) -> MemberState:
        try:
            state = msgspec.json.decode(self._read_verified_content(), type=MemberState)
        except FileNotFoundError:
            return MemberState()
        except msgspec.ValidationError as error:
            raise ClusterError(f"{self._state_file} has an unsupported format: {error}") from error
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            # A counter of 0 is behind every witness, so the member rejoins.
            _logger.warning("ignoring the corrupt file %s: %s", self._state_file, error)
            return MemberState()
        if state.name in (None, self._name):
            return state
        # A copy of another coordinator's disk has none of this member's votes, so it is behind.
        witnessed = state.witnessed | {self._name: max(1, state.witnessed.get(self._name, 0))}
        return MemberState(witnessed=witnessed, cluster_id=state.cluster_id)

    def write_state(self, state: MemberState) -> None:
        self._create_directory()
        content = json_checksums.add_checksum(msgspec.json.encode(state))
        try:
            replace_file(self._state_file, content, self._state_file.with_suffix(".tmp"))
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not self._state_file.exists():
                raise
            # etcd still writes to its preallocated log. A torn write here only causes a rejoin.
            with self._state_file.open("r+b") as file:
                file.write(content)
                file.truncate()
                os.fsync(file.fileno())

    def _read_verified_content(self) -> bytes:
        """Raises `msgspec.DecodeError`. A wrong counter would stop another coordinator's member."""
        content = self._state_file.read_bytes()
        if json_checksums.has_valid_checksum(content):
            return content
        # A member of a cluster of two cannot rejoin, so a correctable state is not discarded.
        if corrected := json_checksums.correct_bit_error(content):
            _logger.warning("correcting a flipped bit in %s", self._state_file)
            return corrected
        # A key that is not UTF-8 is treated like any other damaged key.
        content = content.decode(errors="replace").encode()
        # Release 0.5.0 stores no checksum. With more fields, an unknown key may be "checksum".
        with contextlib.suppress(ValueError):
            fields = msgspec.json.decode(content, type=dict[str, msgspec.Raw])
            is_legacy = len(fields) == _LEGACY_FIELD_COUNT and "checksum" not in fields
            if is_legacy or fields.keys() <= set(MemberState.__struct_fields__):
                return content
        raise msgspec.DecodeError("the content does not match its checksum")

    def _create_directory(self) -> None:
        if not self._directory.exists():
            self._directory.mkdir(parents=True, exist_ok=True)
            for parent in self._directory.parents[:2]:
                sync_directory(parent)


def request_bootstrap(config: CoordinatorConfig) -> None:
    """Allow one start as a founding member. Has no effect on a member that has run before."""
    if config.etcd_member is None:
        # The systemd unit passes `--bootstrap` with an external etcd too.
        return
    directory = MemberDirectory(config)
    state = directory.read_state()
    if state.counter == 0 and not directory.has_etcd_data():
        directory.write_state(msgspec.structs.replace(state, is_bootstrap_requested=True))
