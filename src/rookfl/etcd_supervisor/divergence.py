"""Finds an etcd member whose keys or values differ from those of a majority.

It compares pages of keys at one revision. etcd's HashKV call is not in the gateway of every
supported release, and the result of its Hash call changes with each write.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Awaitable, Callable, Collection

import aiohttp

from rookfl.etcd_supervisor.admin import EtcdAdmin, KeyPage, MembershipError
from rookfl.node.config import EtcdMemberConfig

_INTERVAL_SECONDS = 3.0
_TIMEOUT_SECONDS = 10.0
_BYTES_PER_SECOND = 2**17
_FIRST_KEY = b"\0"
_MAX_KEY_COUNT = 256


async def wait_for_divergence(
    session: aiohttp.ClientSession,
    member: EtcdMemberConfig,
    find_peer_urls: Callable[[], Awaitable[list[str]]],
) -> None:
    """Return once a majority has outvoted the local member twice in a row on one page."""
    local_admin = EtcdAdmin(session, [member.client_listener.url], _TIMEOUT_SECONDS)
    first_key, key_count, was_outvoted = _FIRST_KEY, _MAX_KEY_COUNT, False
    while True:
        try:
            revision = (await local_admin.get_status()).header.revision
            # The other members reach that revision meanwhile.
            await asyncio.sleep(_INTERVAL_SECONDS)
            page = await local_admin.read_page(first_key, key_count, revision)
        except MembershipError:
            # The gateway of etcd 3.4 refuses a reply above 4 MiB.
            key_count = max(1, key_count // 4)
            await asyncio.sleep(_INTERVAL_SECONDS)
            continue
        peer_pages = []
        for url in await find_peer_urls():
            with contextlib.suppress(MembershipError):
                admin = EtcdAdmin(session, [url], _TIMEOUT_SECONDS)
                peer_pages.append(await admin.read_page(first_key, key_count, revision))
            if page in peer_pages:
                break
        is_outvoted = is_page_outvoted(page, peer_pages, len(member.members))
        if is_outvoted and was_outvoted:
            return
        if not (was_outvoted := is_outvoted):
            first_key = page.kvs[-1].key + b"\0" if page.more and page.kvs else _FIRST_KEY
            key_count = min(2 * key_count, _MAX_KEY_COUNT)
            await asyncio.sleep(sum(len(item.value) for item in page.kvs) / _BYTES_PER_SECOND)


def is_page_outvoted(page: KeyPage, peer_pages: Collection[KeyPage], member_count: int) -> bool:
    counts = Counter(peer_pages)
    return any(item != page and 2 * count > member_count for item, count in counts.items())
