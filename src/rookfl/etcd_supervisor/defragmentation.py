"""Defragments a coordinator's etcd member, and recovers from NOSPACE (journal/disk-space.md)."""

import asyncio
import contextlib
import logging
import re
import shutil
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import aiohttp

from rookfl.etcd_supervisor.admin import EtcdAdmin, MembershipError, MemberStatus
from rookfl.node.config import EtcdMemberConfig

_INTERVAL_SECONDS = 2.0
_STATUS_TIMEOUT_SECONDS = 2.0
_MAINTENANCE_TIMEOUT_SECONDS = 300.0
# Fractions of `quota_bytes`: the unused space that is worth a defragmentation, and the size below
# which a disarmed alarm does not return at once.
_UNUSED_FRACTION = 0.1
_RECOVERED_FRACTION = 0.9
# Repeated defragmentations leave the member free for this many times their duration.
_PAUSE_FACTOR = 4
# etcd panics if its next log segment does not fit beside the copy of its database.
_LOG_SEGMENT_BYTES = 64 * 2**20
_WARNING_INTERVAL_SECONDS = 60.0

_logger = logging.getLogger(__name__)


class EtcdSpace:
    def __init__(self, member: EtcdMemberConfig, data_directory: Path) -> None:
        # Of the local member, or None while it does not answer.
        self.status: MemberStatus | None = None
        self.quota_bytes = member.quota_bytes
        self._member = member
        self._data_directory = data_directory
        self._database_file = data_directory / "etcd" / "data" / "member" / "snap" / "db"
        self._next_warning_at = 0.0

    async def run(
        self, session: aiohttp.ClientSession, find_peer_urls: Callable[[], Awaitable[list[str]]]
    ) -> None:
        async def get_status(url: str) -> MemberStatus:
            return await EtcdAdmin(session, [url], _STATUS_TIMEOUT_SECONDS).get_status()

        local_url = self._member.client_listener.url
        admin = EtcdAdmin(session, [local_url], _MAINTENANCE_TIMEOUT_SECONDS)
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            try:
                self.status = status = await get_status(local_url)
            except MembershipError:
                self.status = None
                continue
            if self._is_truncated(status) and self._has_space(status):
                await self._rewrite_truncated_database(admin, status)
                continue
            if not (_list_alarmed_members(status) or self._is_fragmented(status)):
                continue
            statuses = [status]
            for url in await find_peer_urls():
                with contextlib.suppress(MembershipError):
                    # An isolated member answers too, but sees no compaction and never shrinks.
                    if (peer_status := await get_status(url)).leader_id is not None:
                        statuses.append(peer_status)
            try:
                await self._reclaim_space(admin, status, statuses)
            except MembershipError as error:
                _logger.warning("cannot reclaim space in etcd: %s", error)

    async def _reclaim_space(
        self, admin: EtcdAdmin, status: MemberStatus, statuses: list[MemberStatus]
    ) -> None:
        """`statuses` has those of the members that have a leader, and the local `status`."""
        if not (alarmed_ids := _list_alarmed_members(status)):
            # A defragmentation blocks its member, so one runs at a time, and only if all are up.
            first_id = min(item.header.member_id for item in statuses if self._is_fragmented(item))
            is_next = first_id == status.header.member_id
            if is_next and len(statuses) == len(self._member.members) and self._has_space(status):
                await self._defragment_database(admin, status)
        elif max(item.database_bytes for item in statuses) < _RECOVERED_FRACTION * self.quota_bytes:
            for member_id in alarmed_ids:
                await admin.disarm_space_alarm(member_id)
            _logger.warning("disarmed etcd's NOSPACE alarm")
        else:
            # No node reads an old revision. etcd refuses to repeat another member's compaction.
            with contextlib.suppress(MembershipError):
                await admin.compact_history(status.header.revision)
            _logger.error(
                "etcd refuses writes (NOSPACE): its database has %d bytes, and "
                "etcd_member.quota_bytes is %d",
                status.database_bytes,
                self.quota_bytes,
            )
            # Only a write updates `used_bytes`, so it does not show what the compaction has freed.
            # The copy may therefore fit when `_has_space` says otherwise, and nothing else helps.
            started_at = time.monotonic()
            await self._defragment_database(admin, status)
            await asyncio.sleep(_PAUSE_FACTOR * (time.monotonic() - started_at))

    def _is_truncated(self, status: MemberStatus) -> bool:
        """etcd runs on a file that has lost only free pages, but cannot send it as a snapshot."""
        try:
            return self._database_file.stat().st_size < status.database_bytes
        except OSError:
            return False

    async def _rewrite_truncated_database(self, admin: EtcdAdmin, status: MemberStatus) -> None:
        """It does not wait for absent members, which may need the snapshot in order to start."""
        _logger.warning(
            "defragmenting %s, which is shorter than its declared %d bytes",
            self._database_file,
            status.database_bytes,
        )
        started_at = time.monotonic()
        try:
            await self._defragment_database(admin, status)
        except MembershipError as error:
            _logger.warning("cannot defragment %s: %s", self._database_file, error)
            await asyncio.sleep(_PAUSE_FACTOR * (time.monotonic() - started_at))

    def _has_space(self, status: MemberStatus) -> bool:
        required_bytes = status.used_bytes + _LOG_SEGMENT_BYTES
        has_space = shutil.disk_usage(self._data_directory).free >= required_bytes
        if not has_space and (now := time.monotonic()) >= self._next_warning_at:
            self._next_warning_at = now + _WARNING_INTERVAL_SECONDS
            message = "etcd is not defragmented until %s has %d free bytes"
            _logger.warning(message, self._data_directory, required_bytes)
        return has_space

    def _is_fragmented(self, status: MemberStatus) -> bool:
        return status.database_bytes - status.used_bytes > _UNUSED_FRACTION * self.quota_bytes

    async def _defragment_database(self, admin: EtcdAdmin, status: MemberStatus) -> None:
        await admin.defragment_database()
        _logger.info(
            "defragmented etcd: %d of %d bytes were in use",
            status.used_bytes,
            status.database_bytes,
        )


def _list_alarmed_members(status: MemberStatus) -> list[str]:
    return re.findall(r"memberID:(\d+) +alarm:NOSPACE", " ".join(status.errors))
