"""Defragments a coordinator's etcd member, and recovers from NOSPACE (journal/disk-space.md)."""

import asyncio
import contextlib
import logging
import re
import time
from collections.abc import Awaitable, Callable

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

_logger = logging.getLogger(__name__)


class EtcdSpace:
    def __init__(self, member: EtcdMemberConfig) -> None:
        # Of the local member, or None while it does not answer.
        self.status: MemberStatus | None = None
        self.quota_bytes = member.quota_bytes
        self._member = member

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
            if not (_list_alarmed_members(status) or self._is_fragmented(status)):
                continue
            statuses = [status]
            for url in await find_peer_urls():
                with contextlib.suppress(MembershipError):
                    statuses.append(await get_status(url))
            try:
                await self._reclaim_space(admin, status, statuses)
            except MembershipError as error:
                _logger.warning("cannot reclaim space in etcd: %s", error)

    async def _reclaim_space(
        self, admin: EtcdAdmin, status: MemberStatus, statuses: list[MemberStatus]
    ) -> None:
        """`statuses` has those of the members that answer, the local `status` included."""
        if not (alarmed_ids := _list_alarmed_members(status)):
            # A defragmentation blocks its member, so one runs at a time, and only if all are up.
            first_id = min(item.header.member_id for item in statuses if self._is_fragmented(item))
            if len(statuses) == len(self._member.members) and first_id == status.header.member_id:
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
            started_at = time.monotonic()
            await self._defragment_database(admin, status)
            await asyncio.sleep(_PAUSE_FACTOR * (time.monotonic() - started_at))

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
