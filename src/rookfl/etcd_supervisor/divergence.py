"""Finds an etcd member whose keys or values differ from those of a majority.

It compares pages of keys at one revision. etcd's HashKV call is not in the gateway of every
supported release, and the result of its Hash call changes with each write.
"""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Sized

import aiohttp

from rookfl.etcd_supervisor.admin import EtcdAdmin, KeyPage, MembershipError
from rookfl.node.config import CoordinatorConfig, EtcdMemberConfig
from rookfl.node.sessions import create_session
from rookfl.storage.etcd.transactions import get_prefix_end

_INTERVAL_SECONDS = 3.0
_TIMEOUT_SECONDS = 10.0
_REPORT_INTERVAL_SECONDS = 60.0
_BYTES_PER_SECOND = 2**17
_FIRST_KEY = b"\0"
_MAX_KEY_COUNT = 256

_logger = logging.getLogger(__name__)


async def wait_for_divergence(
    session: aiohttp.ClientSession,
    member: EtcdMemberConfig,
    find_peer_urls: Callable[[], Awaitable[list[str]]],
) -> None:
    """Return once a majority has outvoted the local member twice in a row on one page."""
    await _compare_pages(session, member.client_listener.url, member.members, find_peer_urls)


async def monitor_external_members(config: CoordinatorConfig) -> None:
    """Keep logging an error for each member of an external etcd that a majority outvotes."""
    urls, prefix = config.etcd_endpoints, config.etcd_prefix

    async def monitor_member(url: str) -> None:
        async def find_peer_urls() -> list[str]:
            return [other for other in urls if other != url]

        while True:
            await _compare_pages(session, url, urls, find_peer_urls, prefix)
            _logger.error(
                "the etcd member at %s has a damaged database; replace it (docs/runbook.md)", url
            )
            await asyncio.sleep(_REPORT_INTERVAL_SECONDS)

    async with create_session(config.etcd_tls or config.peer_tls) as session:
        while True:
            # A reload of the node file changes `urls` in place.
            known_urls = list(urls)
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(monitor_member(url)) for url in urls if len(urls) > 2]
                while urls == known_urls:  # noqa: ASYNC110
                    await asyncio.sleep(_INTERVAL_SECONDS)
                for task in tasks:
                    task.cancel()


async def _compare_pages(
    session: aiohttp.ClientSession,
    member_url: str,
    members: Sized,
    find_peer_urls: Callable[[], Awaitable[list[str]]],
    prefix: str = "",
) -> None:
    local_admin = EtcdAdmin(session, [member_url], _TIMEOUT_SECONDS)
    # As the end of a range, the first key means no limit.
    start_key = end_key = _FIRST_KEY
    if prefix:
        start_key, end_key = prefix.encode(), get_prefix_end(prefix).encode()
    first_key, key_count, was_outvoted = start_key, _MAX_KEY_COUNT, False
    while True:
        try:
            revision = (await local_admin.get_status()).header.revision
            # The other members reach that revision meanwhile.
            await asyncio.sleep(_INTERVAL_SECONDS)
            page = await local_admin.read_page(first_key, key_count, revision, end_key)
        except MembershipError:
            # The gateway of etcd 3.4 refuses a reply above 4 MiB.
            key_count = max(1, key_count // 4)
            await asyncio.sleep(_INTERVAL_SECONDS)
            continue
        peer_pages = []
        for url in await find_peer_urls():
            with contextlib.suppress(MembershipError):
                admin = EtcdAdmin(session, [url], _TIMEOUT_SECONDS)
                peer_pages.append(await admin.read_page(first_key, key_count, revision, end_key))
            if peer_pages.count(page) >= len(members) // 2:
                break
        is_outvoted = is_page_outvoted(page, peer_pages, len(members))
        if is_outvoted and was_outvoted:
            return
        if not (was_outvoted := is_outvoted):
            first_key = page.kvs[-1].key + b"\0" if page.more and page.kvs else start_key
            key_count = min(2 * key_count, _MAX_KEY_COUNT)
            await asyncio.sleep(sum(len(item.value) for item in page.kvs) / _BYTES_PER_SECOND)


def is_page_outvoted(page: KeyPage, peer_pages: Collection[KeyPage], member_count: int) -> bool:
    counts = Counter(peer_pages)
    return any(item != page and 2 * count > member_count for item, count in counts.items())
