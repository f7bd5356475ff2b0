"""Detection of an empty or old disk by counters that the coordinators exchange.

A coordinator reports a counter only after it is on its disk. If any coordinator has witnessed a
higher value than the disk holds, the disk has lost writes, and with them possibly Raft votes and
acknowledged log entries. Counters are comparable only within one cluster.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, TypeVar

import aiohttp
import msgspec
from aiohttp import web
from msgspec import Meta, Struct, structs

from rookfl.auth.key_rings import KeyRing
from rookfl.etcd_supervisor.exit_marker import is_marker_locked
from rookfl.etcd_supervisor.host_counter import HostCounter
from rookfl.etcd_supervisor.log_checkpoint import LostLogError, advance_checkpoint, is_log_intact
from rookfl.etcd_supervisor.log_position import read_log_position
from rookfl.etcd_supervisor.member_state import MemberDirectory, VoterList
from rookfl.etcd_supervisor.stalled_streams import StreamMonitor
from rookfl.etcd_supervisor.start_order import LogPosition, StartStatus, has_suspect_voter
from rookfl.node.config import CoordinatorConfig
from rookfl.node.peers.transport import send_peer_request
from rookfl.protocol.errors import UnavailableError

T = TypeVar("T")

WITNESS_PATH = "/peer/etcd/witness"

_INTERVAL_SECONDS = 0.5
# Starts an ID that a founder has proposed. Every disk of that cluster has had an identity.
_NEW_CLUSTER_PREFIX = "new-"

_logger = logging.getLogger(__name__)


class WitnessMessage(Struct, frozen=True):
    witnessed: dict[str, Annotated[int, Meta(ge=0, le=2**62)]]
    etcd_url: str
    # In a request: store the counters before replying, instead of at the next interval.
    is_durable: bool
    # These describe the sender. A disk has no cluster ID until it has voted.
    coordinators: dict[str, str]
    name: str
    cluster_id: str | None
    # Release 0.6.0 sends none, and starts etcd without regard to the others' logs.
    start_status: StartStatus = StartStatus(is_running=True)
    # It changes at each start of the sender's node or etcd. Release 0.6.0 sends none.
    run_id: str | None = None
    voters: VoterList | None = None


class Witness:
    def __init__(
        self,
        config: CoordinatorConfig,
        directory: MemberDirectory,
        etcd_url: str,
        peer_token: KeyRing,
    ) -> None:
        self._config = config
        self._directory = directory
        self._etcd_url = etcd_url
        self._peer_token = peer_token
        self._stored = directory.read_state()
        self._host_counter = HostCounter(config.name, config.data_directory)
        self._has_logged_host_error = False
        self._witnessed = dict(self._stored.witnessed)
        self._last_replies: dict[str, WitnessMessage] = {}
        self._was_admitted = False
        self._write_lock = asyncio.Lock()
        # In the default executor, the counter would wait behind the writes of large blobs.
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="witness")
        self._is_founder = False
        self._is_log_intact = True
        # These three are fields of `StartStatus`.
        self.log_position: LogPosition | None = None
        self.is_etcd_running = False
        self.has_etcd_failed = False
        # The next write of the state stores these two.
        self.voters = self._stored.voters
        self.has_suspect_peer = self._stored.has_suspect_peer
        # How many starts on a suspect log the other coordinators have announced to this process.
        self.suspicion_count = 0
        self.streams = StreamMonitor()
        self._run_id = secrets.token_hex(8)
        self.is_counting = False
        # False while the state cannot be stored. etcd must stop: no counter would cover its writes.
        self.is_writable = True
        # etcd truncates a torn write when it opens its log, so no checkpoint may precede that.
        self.is_log_open = False

    @property
    def is_disk_behind(self) -> bool:
        return self._witnessed.get(self._config.name, 0) > self._stored.counter

    @property
    def is_disk_unidentified(self) -> bool:
        """Whether the cluster has an ID, and nothing shows that this disk's data belongs to it."""
        replies = self._last_replies.values()
        return self._has_anonymous_data() and any(reply.cluster_id for reply in replies)

    @property
    def has_started_before(self) -> bool:
        return self._stored.counter > 0

    @property
    def has_cluster_id(self) -> bool:
        return self._stored.cluster_id is not None

    @property
    def is_bootstrap_requested(self) -> bool:
        return self._stored.is_bootstrap_requested

    def find_exclusion(self) -> str | None:
        """Return why the other coordinators do not accept this host or its disk."""
        name, coordinators = self._config.name, self._config.coordinators
        accepting_count, objections = 1, []
        for peer, reply in sorted(self._last_replies.items()):
            if peer not in coordinators:
                continue
            if self._is_of_other_cluster(reply):
                objections.append(
                    f"{self._config.data_directory} belongs to another cluster than the disk of "
                    f"{peer}; stop {name}, move that directory aside, and start it again"
                )
            elif self._is_listed(reply):
                accepting_count += 1
            elif url := reply.coordinators.get(name):
                objections.append(f"{name} is at {url} in [coordinators] of {peer}")
        if objections and 2 * len(objections) >= len(coordinators):
            return objections[0]
        self._was_admitted |= 2 * accepting_count > len(coordinators)
        if self._was_admitted:
            return None
        return (
            f"{name} was removed or is not added yet, or cannot reach the other coordinators: "
            "no majority has confirmed its address in [coordinators]"
        )

    async def check_log(self) -> bool:
        """Read the disk again. Return whether etcd's log has all that it is known to have had."""
        async with self._write_lock:
            await self._reload_state()
            directory, checkpoint = self._directory.log_directory, self._stored.log_checkpoint
            self._is_log_intact = await self._run_blocking(
                lambda: is_log_intact(directory, checkpoint)
            )
            return self._is_log_intact

    async def check_exit_marker(self) -> None:
        """This process must not have the marker locked."""
        path = self._directory.exit_marker_file
        if await self._run_blocking(lambda: is_marker_locked(path)):
            await self._store_state(is_log_suspect=True)

    def get_start_status(self) -> StartStatus:
        is_usable = self.is_etcd_running or (
            self._is_log_intact
            and not (self.is_disk_behind or self.is_disk_unidentified)
            and self._directory.has_etcd_data()
        )
        return StartStatus(
            is_running=self.is_etcd_running,
            can_vote=is_usable and not self._stored.is_learner,
            has_failed=self.has_etcd_failed or not self.is_writable,
            is_log_suspect=self._stored.is_log_suspect,
            log_position=self.log_position,
            has_suspect_peer=self.has_suspect_peer,
        )

    async def update_log_position(self) -> None:
        """Reading a log can take seconds, so do it only if another member's start depends on it."""
        statuses = [reply.start_status for reply in self._last_replies.values()]
        if not has_suspect_voter([self.get_start_status(), *statuses]):
            self.log_position = None
        elif not self.is_etcd_running or any(status.has_failed for status in statuses):
            await self.load_log_position()

    async def load_log_position(self) -> None:
        if self.log_position is None:
            arguments = self._directory.log_directory, self._stored.log_checkpoint
            try:
                self.log_position = await asyncio.to_thread(read_log_position, *arguments)
            except OSError as error:
                # Such a log is lost, like that of an empty disk, so nobody may wait for it.
                _logger.warning("cannot read the last entry of etcd's log: %s", error)
                self.log_position = 0, 0

    async def is_disk_unchanged(self) -> bool:
        """Return whether etcd last ran on this state of these very files, on this running host."""
        if self._stored.is_log_suspect:
            return False
        host_counter = await self._run_blocking(self._host_counter.read_value)
        if host_counter is None and self._stored.has_host_counter:
            return False
        if (host_counter or 0) > self._stored.counter:
            return False
        identities = await self._run_blocking(self._directory.read_disk_identities)
        return self._stored.disk_identity in identities

    async def record_disk_identity(self) -> None:
        """Renew both markers, so that no copy from before this start has a current one."""
        for _ in range(2):
            await self._store_state(is_verified=True)

    def record_etcd_start(self) -> None:
        self._run_id = secrets.token_hex(8)
        self.streams.reset_streams()

    def propose_cluster_id(self) -> str:
        return _NEW_CLUSTER_PREFIX * self._is_founder + secrets.token_hex(16)

    async def record_cluster_id(self, cluster_id: str) -> None:
        await self._store_state(cluster_id=cluster_id)

    async def record_voter(self) -> None:
        await self._store_state(is_voter=True, is_log_suspect=False)
        self.has_etcd_failed = False

    async def record_quorum_commit(self) -> None:
        """The others have committed an entry, so a quorum has all that this log may have lost."""
        await self._store_state(is_log_suspect=False)

    async def clear_peer_suspicion(self, suspicion_count: int) -> None:
        """A quorum has committed an entry that was proposed at that value of `suspicion_count`."""
        if suspicion_count == self.suspicion_count:
            self.has_suspect_peer = False
            await self._store_state()

    async def run(self, session: aiohttp.ClientSession) -> None:
        """Store and exchange the counters periodically, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(_INTERVAL_SECONDS)
                try:
                    await self._store_state(should_advance=self.is_counting)
                except OSError as error:
                    _logger.warning("cannot store the witness counters: %s", error)
                    self.is_writable = False
                # Not awaited: an unreachable peer must not delay the reports to the others.
                tasks.create_task(self.exchange_counters(session))

    def record_founders(self) -> None:
        """Record that every listed coordinator may bootstrap, unlike one that is added later."""
        self._merge_counters(dict.fromkeys(self._config.coordinators, 0))
        self._is_founder = True

    async def advance_counter(self) -> None:
        await self._store_state(should_advance=True)

    async def mark_disk_behind(self) -> None:
        """Record other evidence of lost writes, so that it survives a restart."""
        async with self._write_lock:
            self._merge_counters({self._config.name: self._stored.counter + 1})
        await self._store_state()

    async def mark_disk_replaced(self) -> None:
        await self._store_state(is_replaced=True, is_log_suspect=False)

    async def exchange_counters(
        self, session: aiohttp.ClientSession, *, is_durable: bool = False
    ) -> dict[str, WitnessMessage]:
        """Return the replies of the coordinators that answered and list this one, by name."""
        replies = {}

        async def exchange_with_peer(name: str, url: str) -> None:
            parts = [memoryview(self._encode_message(is_durable))]
            timeout = aiohttp.ClientTimeout(self._config.node_timeout_seconds)
            try:
                content = await send_peer_request(
                    session, self._peer_token, url + WITNESS_PATH, parts, timeout
                )
                reply = msgspec.json.decode(content, type=WitnessMessage)
            except (UnavailableError, msgspec.DecodeError) as error:
                _logger.debug("no witness reply from %s: %s", name, error)
                return
            self._last_replies[name] = reply
            self._merge_message(reply)
            if self._is_listed(reply) and not self._is_of_other_cluster(reply):
                replies[name] = reply
                voter_names = set(self._config.coordinators)
                if self.voters:
                    voter_names &= set(self.voters.names)
                self.streams.record_reply(name, reply.run_id, time.monotonic(), voter_names)

        peers = [item for item in self._config.coordinators.items() if item[0] != self._config.name]
        await asyncio.gather(*(exchange_with_peer(name, url) for name, url in peers))
        return replies

    async def handle_exchange(self, request: web.Request) -> web.Response:
        try:
            message = msgspec.json.decode(await request.read(), type=WitnessMessage)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise web.HTTPBadRequest(text=str(error)) from error
        self._merge_message(message)
        if message.is_durable:
            # The sender is about to start etcd. Its own `has_suspect_peer` is not copied, or two
            # coordinators could renew each other's forever.
            if message.start_status.is_suspect_voter and not self._is_of_other_cluster(message):
                self.has_suspect_peer = True
                self.suspicion_count += 1
            try:
                await self._store_state()
            except OSError as error:
                raise web.HTTPInsufficientStorage(text=str(error)) from error
        return web.Response(body=self._encode_message(), content_type="application/json")

    def _encode_message(self, is_durable: bool = False) -> bytes:
        coordinators = self._config.coordinators
        if self.has_started_before:
            # The empty disk of an added coordinator counts as old, so that it joins this cluster
            # even with --bootstrap.
            self._merge_counters(dict.fromkeys(coordinators.keys() - self._witnessed.keys(), 1))
        name, cluster_id = self._config.name, self._stored.cluster_id
        sender = coordinators, name, cluster_id, self.get_start_status(), self._run_id
        return msgspec.json.encode(
            WitnessMessage(self._witnessed, self._etcd_url, is_durable, *sender, self.voters)
        )

    def _is_listed(self, reply: WitnessMessage) -> bool:
        """A coordinator that was removed, or has moved elsewhere, must not add itself again."""
        own_entry = self._config.name, self._config.coordinators[self._config.name]
        return own_entry in reply.coordinators.items()

    def _is_of_other_cluster(self, message: WitnessMessage) -> bool:
        if message.cluster_id is None:
            return False
        if self._stored.cluster_id is not None:
            return message.cluster_id != self._stored.cluster_id
        return message.cluster_id.startswith(_NEW_CLUSTER_PREFIX) and self._has_anonymous_data()

    def _has_anonymous_data(self) -> bool:
        stored = self._stored
        has_identity = stored.cluster_id or stored.disk_identity
        return self.has_started_before and not has_identity and self._directory.has_etcd_data()

    def _merge_message(self, message: WitnessMessage) -> None:
        if self._is_of_other_cluster(message):
            return
        names = set(message.witnessed)
        if message.cluster_id != self._stored.cluster_id:
            # A disk without a cluster ID must not carry counters from one cluster to another.
            names &= {message.name} if self.has_cluster_id else {message.name, self._config.name}
        self._merge_counters({name: message.witnessed[name] for name in names})

    def _merge_counters(self, counters: dict[str, int]) -> None:
        for name in counters.keys() & self._config.coordinators.keys():
            self._witnessed[name] = max(self._witnessed.get(name, 0), counters[name])

    async def _reload_state(self) -> None:
        """A disk can be emptied or reverted under this process, whose memory then witnesses it."""
        self._stored = await self._run_blocking(self._directory.read_state)

    async def _store_state(
        self,
        should_advance: bool = False,
        is_replaced: bool = False,
        cluster_id: str | None = None,
        is_verified: bool = False,
        is_voter: bool = False,
        is_log_suspect: bool | None = None,
    ) -> None:
        async with self._write_lock:
            await self._reload_state()
            name, stored, directory = self._config.name, self._stored, self._directory
            counter, checkpoint = stored.counter, None if is_replaced else stored.log_checkpoint
            if self.is_log_open and not self.is_disk_behind:
                try:
                    checkpoint = await self._run_blocking(
                        lambda: advance_checkpoint(directory.log_directory, stored.log_checkpoint)
                    )
                except LostLogError as error:
                    _logger.error("the log of the running etcd member is damaged: %s", error)
                    self._merge_counters({name: counter + 1})
            # Advancing the counter of an old disk would erase the evidence that it is old.
            if is_replaced or (should_advance and not self.is_disk_behind):
                counter = max(counter, self._witnessed.get(name, 0)) + 1
            disk_identity = stored.disk_identity
            is_current = is_verified or (self.is_counting and counter > stored.counter)
            if is_current:
                disk_identity = await self._run_blocking(
                    lambda: directory.renew_disk_identity(stored.disk_identity)
                )
            state = structs.replace(
                stored,
                counter=counter,
                witnessed=dict(self._witnessed),
                is_bootstrap_requested=stored.is_bootstrap_requested
                and not (is_replaced or directory.has_etcd_data()),
                name=name,
                cluster_id=cluster_id or stored.cluster_id,
                log_checkpoint=checkpoint,
                disk_identity=disk_identity,
                has_host_counter=stored.has_host_counter or is_current,
                voters=self.voters,
                is_learner=is_replaced or (stored.is_learner and not is_voter),
                is_log_suspect=stored.is_log_suspect if is_log_suspect is None else is_log_suspect,
                has_suspect_peer=self.has_suspect_peer,
            )
            if state != stored:
                await self._run_blocking(lambda: directory.write_state(state))
                self._stored, self.is_writable = state, True
                if is_current:
                    await self._store_host_counter(counter)
                # A witnessed 0 marks a founder, and an added coordinator must not claim to be one.
                if counter:
                    self._merge_counters({name: counter})

    async def _store_host_counter(self, counter: int) -> None:
        try:
            await self._run_blocking(lambda: self._host_counter.write_value(counter))
        except OSError as error:
            if not self._has_logged_host_error:
                _logger.error(
                    "cannot write %s, so a restart of this node counts as a reboot: %s",
                    *(self._host_counter.path, error),
                )
            self._has_logged_host_error = True

    async def _run_blocking(self, function: Callable[[], T]) -> T:
        call = asyncio.get_running_loop().run_in_executor(self._executor, function)
        try:
            return await asyncio.shield(call)
        finally:
            # A thread cannot be cancelled, and must not write after `run` has returned.
            await asyncio.wait([call])
