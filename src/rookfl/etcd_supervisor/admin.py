"""The membership and maintenance calls of etcd's JSON gateway."""

import asyncio
from base64 import b64encode
from collections.abc import Iterable
from typing import TypeVar

import aiohttp
import msgspec
from msgspec import Struct, field

T = TypeVar("T")

_CLUSTER_ID_KEY = b64encode(b"etcd-supervisor/cluster-id").decode()
_ABSENT_KEY = b64encode(b"etcd-supervisor/absent").decode()


class MembershipError(Exception):
    """A membership call was refused or has an unknown outcome. The caller retries."""


class Member(Struct, frozen=True):
    member_id: str = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    # Empty until the member has started.
    name: str = ""
    is_learner: bool = field(name="isLearner", default=False)


class _MemberList(Struct, frozen=True):
    members: list[Member]


class _Header(Struct, frozen=True):
    member_id: str
    revision: int = 0


class KeyValue(Struct, frozen=True):
    key: bytes = b""
    value: bytes = b""
    mod_revision: int = 0
    version: int = 0


class KeyPage(Struct, frozen=True):
    kvs: tuple[KeyValue, ...] = ()
    more: bool = False


class MemberStatus(Struct, frozen=True):
    header: _Header
    version: str = ""
    leader_id: str | None = field(name="leader", default=None)
    is_learner: bool = field(name="isLearner", default=False)
    applied_index: int = field(name="raftAppliedIndex", default=0)
    database_bytes: int = field(name="dbSize", default=0)
    used_bytes: int = field(name="dbSizeInUse", default=0)
    # The alarms of every member, such as `memberID:1 alarm:NOSPACE`, and the lack of a leader.
    errors: list[str] = []


class EtcdAdmin:
    """Sends each call to the first of `urls` that accepts it."""

    def __init__(
        self, session: aiohttp.ClientSession, urls: Iterable[str], timeout_seconds: float
    ) -> None:
        self._session = session
        self._urls = list(urls)
        self._timeout_seconds = timeout_seconds

    async def get_status(self) -> MemberStatus:
        return await self._call_gateway("maintenance/status", {}, MemberStatus)

    async def read_page(
        self, first_key: bytes, key_count: int, revision: int, end_key: bytes = b"\0"
    ) -> KeyPage:
        """Read the member's own data. Fails unless it has `revision`."""
        keys = {"key": b64encode(first_key).decode(), "range_end": b64encode(end_key).decode()}
        request = keys | {"limit": key_count, "revision": revision, "serializable": True}
        return await self._call_gateway("kv/range", request, KeyPage)

    async def establish_cluster_id(self, proposed_id: str) -> str:
        """Return the ID that the first caller has proposed."""
        key = {"key": _CLUSTER_ID_KEY}
        while not (items := (await self._call_gateway("kv/range", key, KeyPage)).kvs):
            put = {"request_put": {**key, "value": b64encode(proposed_id.encode()).decode()}}
            request = {"compare": [{**key, "target": "VERSION", "version": 0}], "success": [put]}
            await self._call_gateway("kv/txn", request, object)
        return items[0].value.decode(errors="replace")

    async def commit_empty_entry(self) -> None:
        """Afterwards a quorum has every earlier entry, which a linearizable read does not show."""
        await self._call_gateway("kv/deleterange", {"key": _ABSENT_KEY}, object)

    async def list_members(self) -> list[Member]:
        """The reply comes from one member's local state, and can be out of date."""
        return (await self._call_gateway("cluster/member/list", {}, _MemberList)).members

    async def list_committed_members(self) -> list[Member]:
        """Like `list_members`, with every change that a quorum had committed before this call."""
        failures = []
        for url in self._urls:
            admin = EtcdAdmin(self._session, [url], self._timeout_seconds)
            try:
                # Only etcd 3.5 and later have a linearizable member list, but all have such reads.
                await admin._call_gateway("kv/range", {"key": _CLUSTER_ID_KEY}, KeyPage)
                return await admin.list_members()
            except MembershipError as error:
                failures.append(str(error))
        raise MembershipError("; ".join(failures) or "no peer answered")

    async def remove_member(self, member_id: str) -> None:
        await self._call_gateway("cluster/member/remove", {"ID": member_id}, object)

    async def set_peer_url(self, member_id: str, peer_url: str) -> None:
        """Only for a voter. etcd would list a learner as a voter, without a change in Raft."""
        request = {"ID": member_id, "peerURLs": [peer_url]}
        await self._call_gateway("cluster/member/update", request, object)

    async def add_learner(self, peer_url: str) -> list[Member]:
        """Return the members after the addition. Fails while a member has `peer_url`."""
        request = {"peerURLs": [peer_url], "isLearner": True}
        return (await self._call_gateway("cluster/member/add", request, _MemberList)).members

    async def promote_learner(self, member_id: str) -> None:
        await self._call_gateway("cluster/member/promote", {"ID": member_id}, object)

    async def transfer_leadership(self, member_id: str) -> None:
        """Only etcd's leader accepts this call."""
        await self._call_gateway("maintenance/transfer-leadership", {"targetID": member_id}, object)

    async def compact_history(self, revision: int) -> None:
        await self._call_gateway("kv/compaction", {"revision": revision, "physical": True}, object)

    async def defragment_database(self) -> None:
        await self._call_gateway("maintenance/defragment", {}, object)

    async def disarm_space_alarm(self, member_id: str) -> None:
        request = {"action": "DEACTIVATE", "memberID": member_id, "alarm": "NOSPACE"}
        await self._call_gateway("maintenance/alarm", request, object)

    async def _call_gateway(self, path: str, request: object, reply_type: type[T]) -> T:
        failures = []
        for url in self._urls:
            try:
                # aiohttp's total timeout would discard a cancellation of the same loop iteration.
                async with (
                    asyncio.timeout(self._timeout_seconds),
                    self._session.post(f"{url}/v3/{path}", json=request) as response,
                ):
                    body = await response.read()
                if response.ok:
                    return msgspec.json.decode(body, type=reply_type, strict=False)
                failures.append(f"{url}: {body[:200].decode(errors='replace')}")
            except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
                failures.append(f"{url}: {type(error).__name__} {error}")
        raise MembershipError(f"{path} failed: {'; '.join(failures) or 'no peer answered'}")
