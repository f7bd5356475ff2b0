"""Finds an etcd member whose keys or values differ from those of a majority."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection

import aiohttp

from rookfl.etcd_supervisor.admin import DatabaseHash, EtcdAdmin, MembershipError
from rookfl.node.config import EtcdMemberConfig

_INTERVAL_SECONDS = 10.0
_CONFIRMATION_SECONDS = 1.0
_TIMEOUT_SECONDS = 30.0
# Hashing delays a member's writes, so the next comparison waits this many times as long.
_PAUSE_FACTOR = 200


async def wait_for_divergence(
    session: aiohttp.ClientSession,
    member: EtcdMemberConfig,
    find_peer_urls: Callable[[], Awaitable[list[str]]],
) -> None:
    """Return once a majority has outvoted the local member in two consecutive comparisons."""
    local_admin = EtcdAdmin(session, [member.client_listener.url], _TIMEOUT_SECONDS)
    pause_seconds, was_outvoted = _INTERVAL_SECONDS, False
    while True:
        await asyncio.sleep(pause_seconds)
        is_outvoted, pause_seconds = False, _INTERVAL_SECONDS
        with contextlib.suppress(MembershipError):
            revision = (await local_admin.get_status()).header.revision
            started_at = time.monotonic()
            local_hash = await local_admin.compute_hash(revision)
            pause_seconds = max(pause_seconds, _PAUSE_FACTOR * (time.monotonic() - started_at))
            peer_hashes = []
            for url in await find_peer_urls():
                with contextlib.suppress(MembershipError):
                    admin = EtcdAdmin(session, [url], _TIMEOUT_SECONDS)
                    peer_hashes.append(await admin.compute_hash(revision))
                if local_hash in peer_hashes:
                    break
            is_outvoted = is_hash_outvoted(local_hash, peer_hashes, len(member.members))
        if is_outvoted and was_outvoted:
            return
        if was_outvoted := is_outvoted:
            pause_seconds = _CONFIRMATION_SECONDS


def is_hash_outvoted(
    local_hash: DatabaseHash, peer_hashes: Collection[DatabaseHash], member_count: int
) -> bool:
    """Hashes of one revision are comparable only if the members have compacted equally far."""
    return any(
        2 * count > member_count
        and item.compact_revision == local_hash.compact_revision
        and item.checksum != local_hash.checksum
        for item, count in Counter(peer_hashes).items()
    )
