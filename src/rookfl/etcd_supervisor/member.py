"""Supervision of a coordinator's etcd member (journal/etcd-membership.md).

etcd starts on existing data only if the disk is this coordinator's, is of this cluster, has its
whole log, and enough coordinators have failed to show that it is old. A disk of another cluster is
refused. Any other member is removed, added again as a learner under a new ID, and promoted once it
has caught up. A rejoin keeps no progress record: after a crash it starts from the top.
"""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Callable, Iterable

from aiohttp import web
from msgspec import structs

from rookfl.auth.key_rings import KeyRing
from rookfl.etcd_supervisor.admin import EtcdAdmin, Member, MembershipError
from rookfl.etcd_supervisor.binary import read_etcd_version, resolve_member_binary
from rookfl.etcd_supervisor.damage import DamageDetector
from rookfl.etcd_supervisor.defragmentation import EtcdSpace
from rookfl.etcd_supervisor.divergence import wait_for_divergence
from rookfl.etcd_supervisor.exit_marker import MarkerLock, lock_marker
from rookfl.etcd_supervisor.member_state import TWO_COORDINATORS_ADVICE, MemberDirectory, VoterList
from rookfl.etcd_supervisor.process import EtcdOutput, create_etcd_arguments, run_etcd
from rookfl.etcd_supervisor.rollback_detection import WITNESS_PATH, Witness, WitnessMessage
from rookfl.etcd_supervisor.start_order import has_suspect_voter, list_preferred_voters
from rookfl.node.config import CoordinatorConfig
from rookfl.node.sessions import create_session

_RETRY_INTERVAL_SECONDS = 0.2
_MAX_RESTART_DELAY_SECONDS = 10.0
_LOG_INTERVAL_SECONDS = 5.0
_VOTER_INTERVAL_SECONDS = 1.0
_MOVED_LEARNER_REASON = "the learner has moved, and cannot be promoted"
_CHANGED_DISK_REASON = (
    "the host has rebooted, the container is new, or the data directory was copied, "
    "was reverted or has no identity"
)
_SUSPECT_LOG_REASON = "a coordinator's host has lost power, or its disk was copied while etcd ran"

_logger = logging.getLogger(__name__)

_Peers = dict[str, WitnessMessage]


def _list_etcd_urls(replies: Iterable[WitnessMessage]) -> list[str]:
    return [reply.etcd_url for reply in replies]


class EtcdMember:
    """Serve `routes` behind `peer_token` while `run` runs: members ask each other to start."""

    def __init__(self, config: CoordinatorConfig, peer_token: KeyRing) -> None:
        assert config.etcd_member is not None
        self._config = config
        self._member = config.etcd_member
        self._binary = resolve_member_binary(self._member)
        self._directory = MemberDirectory(config)
        self._witness = Witness(
            config, self._directory, self._member.client_listener.url, peer_token
        )
        self.space = EtcdSpace(self._member, config.data_directory)
        self._damage = DamageDetector(
            self._binary, self._member, self._directory.etcd_data_directory
        )
        # Why the running etcd can never become a voter, or "". It stops etcd.
        self._rejoin_reason = ""
        self._is_resigning = False
        self._next_log_time = 0.0
        self.routes = [web.post(WITNESS_PATH, self._witness.handle_exchange)]
        self.find_exclusion = self._witness.find_exclusion
        # True while etcd runs as a voter that has caught up with the cluster since its start.
        self.is_voting = False
        # The last reason why it does not vote yet.
        self.wait_reason = "etcd member is starting"
        # Blocks. It is called before a rejoin, since the disk's other files are suspect too.
        self.distrust_disk: Callable[[], None] = lambda: None

    async def run(self) -> None:
        """Keep the member running until cancelled."""
        async with create_session(self._config.peer_tls) as self._session:  # noqa: SIM117
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._witness.run(self._session))
                tasks.create_task(self.space.run(self._session, self._find_peer_urls))
                tasks.create_task(self._track_peer_suspicion())
                await self._supervise_etcd()

    async def transfer_leadership(self, name: str) -> bool:
        """Make the member `name` etcd's leader. Return False unless this member was the leader."""
        if not await self.is_leader():
            return False
        admin = self._create_admin([self._member.client_listener.url])
        for member in await admin.list_members():
            if self._get_member_name(member) == name and not member.is_learner:
                await admin.transfer_leadership(member.member_id)
                return True
        raise MembershipError(f"{name} has no voting member")

    async def resign_leadership(self) -> bool:
        """Restart etcd, which returns as a follower. Return False unless it was the leader.

        Raft aborts `transfer_leadership` if a round trip exceeds the election timeout.
        """
        self._is_resigning = await self.is_leader()
        return self._is_resigning

    async def is_leader(self) -> bool:
        if not self.is_voting:
            return False
        status = await self._create_admin([self._member.client_listener.url]).get_status()
        return status.leader_id == status.header.member_id

    async def _supervise_etcd(self) -> None:
        restart_delay = _RETRY_INTERVAL_SECONDS
        while True:
            start_time = time.monotonic()
            try:
                await self._witness.update_log_position()
                arguments = await self._prepare_start()
                # A snapshot without the lock then precedes the counter of this start.
                async with lock_marker(self._directory.exit_marker_file) as lock:
                    self._witness.is_etcd_running = True
                    try:
                        await self._record_start()
                        await self._run_member(arguments, lock)
                    finally:
                        self._witness.is_etcd_running = False
            except MembershipError as error:
                self._log_retry(f"etcd member is not started: {error}")
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
                continue
            except OSError as error:
                self._witness.has_etcd_failed = True
                self.wait_reason = f"etcd member is not started: {error}"
                _logger.error("%s", self.wait_reason)
            if time.monotonic() - start_time > _MAX_RESTART_DELAY_SECONDS:
                restart_delay = _RETRY_INTERVAL_SECONDS
            await asyncio.sleep(restart_delay)
            restart_delay = min(2 * restart_delay, _MAX_RESTART_DELAY_SECONDS)

    async def _prepare_start(self) -> list[str]:
        """Return etcd's arguments once a start is safe."""
        witness = self._witness
        # A package upgrade can replace the executable between two starts.
        etcd_version = await asyncio.to_thread(read_etcd_version, self._binary)
        peers = await self._consult_majority()
        initial_members, is_bootstrap = self._member.members, False
        is_log_intact = await witness.check_log()
        await witness.check_exit_marker()
        has_data = self._directory.has_etcd_data()
        if witness.is_disk_behind:
            initial_members = await self._rejoin_cluster(peers, "the disk is empty or old")
        elif not is_log_intact:
            initial_members = await self._rejoin_cluster(peers, "etcd's log has lost records")
        elif witness.is_disk_unidentified:
            initial_members = await self._rejoin_cluster(peers, "the disk has no cluster ID")
        elif not has_data and witness.is_bootstrap_requested:
            if len(self._config.coordinators) == 2:
                raise MembershipError(f"[coordinators] has 2 entries: {TWO_COORDINATORS_ADVICE}")
            # Any absent coordinator could be the only one that knows of an existing cluster.
            absent_names = self._config.coordinators.keys() - {self._config.name, *peers}
            if absent_names and not witness.has_started_before:
                raise MembershipError(f"bootstrap needs an answer from {sorted(absent_names)}")
            witness.record_founders()
            is_bootstrap = True
        elif not has_data:
            reason = "there is no etcd data (a new cluster needs --bootstrap)"
            initial_members = await self._rejoin_cluster(peers, reason)
        elif reason := await self._find_defect(peers, etcd_version):
            try:
                initial_members = await self._rejoin_cluster(peers, reason)
            except MembershipError as error:
                # If the other members fail too, this data may be needed for a quorum.
                self._log_retry(str(error))
        if self._directory.has_etcd_data() and not await witness.is_disk_unchanged():
            self._check_witness_count(peers, _CHANGED_DISK_REASON)
        if self._is_start_ordered(peers):
            await self._check_start_order(peers)
        return create_etcd_arguments(
            self._config,
            self._member,
            self._directory.etcd_data_directory,
            initial_members,
            is_bootstrap=is_bootstrap,
            etcd_version=etcd_version,
        )

    async def _record_start(self) -> None:
        """Any copy of the disk from before this start must be recognized as old afterwards."""
        witness = self._witness
        await witness.advance_counter()
        # If this log is suspect, a majority stores that, so every later start learns of it.
        peers = await self._consult_majority(is_durable=True)
        # Of two members that start at once, at least one now sees that the other is running.
        if self._is_start_ordered(peers):
            # A coordinator that cannot store the counters has not answered the durable request.
            await self._check_start_order(await self._consult_majority())
        await witness.record_disk_identity()
        if not await witness.check_log() or witness.is_disk_behind:
            raise MembershipError("a late check showed that the disk is old")

    async def _find_defect(self, peers: _Peers, version: tuple[int, int] | None) -> str:
        """Return why a member with a current disk must be replaced, or "" if it need not."""
        if self._rejoin_reason:
            return self._rejoin_reason
        if not (self._damage.is_damaged and version):
            return ""
        peer_versions = []
        for url in _list_etcd_urls(peers.values()):
            with contextlib.suppress(MembershipError):
                status = await self._create_admin([url]).get_status()
                peer_versions.append(tuple(map(int, status.version.split(".")[:2])))
        # A release that the cluster does not admit also exits on intact data.
        if min(peer_versions, default=None) in (version, (version[0], version[1] - 1)):
            return "etcd keeps exiting on its data"
        _logger.error(
            "etcd keeps exiting, and its data is kept: %s has version %s, and the members that "
            "answer have %s; expected the lowest of these, or the next minor version",
            *(self._binary, version, peer_versions),
        )
        return ""

    async def _consult_majority(self, *, is_durable: bool = False) -> _Peers:
        peers = await self._witness.exchange_counters(self._session, is_durable=is_durable)
        if 1 + len(peers) <= len(self._config.coordinators) // 2:
            raise MembershipError(
                f"no majority of coordinators; answers from {sorted(peers)} "
                "(only those count whose [coordinators] table has this node's address, and whose "
                "release is after 0.5.0; to upgrade from 0.5.0 or earlier, stop all nodes)"
                + (f": {reason}" if (reason := self.find_exclusion()) else "")
            )
        return peers

    def _check_witness_count(self, peers: _Peers, reason: str) -> None:
        """Refuse if this member and the absent ones are a majority, whose writes no peer saw."""
        for names in set(self._config.coordinators), self._get_voter_names(peers):
            absent_names = names - {self._config.name, *peers}
            if absent_names and 1 + len(absent_names) > len(names) // 2:
                raise MembershipError(
                    f"{reason}, and only {sorted(absent_names)} can show that the disk is current; "
                    "start one of them, with an empty data directory if its disk is lost"
                )

    def _get_voter_names(self, peers: _Peers) -> set[str]:
        """Return the most recent list. Release 0.6.0 keeps none."""
        lists = filter(None, [self._witness.voters, *(reply.voters for reply in peers.values())])
        voters = max(lists, default=None)
        return set(voters.names if voters else self._config.coordinators)

    def _is_start_ordered(self, peers: _Peers) -> bool:
        statuses = [self._witness.get_start_status(), *(p.start_status for p in peers.values())]
        return has_suspect_voter(statuses) and self._directory.has_etcd_data()

    async def _check_start_order(self, peers: _Peers) -> None:
        """No counter covers the last writes, so the majority with the best logs elects first."""
        witness, own_name = self._witness, self._config.name
        self._check_witness_count(peers, _SUSPECT_LOG_REASON)
        if own_name not in (voter_names := self._get_voter_names(peers)):
            return
        await witness.load_log_position()
        statuses = {name: peers[name].start_status for name in voter_names & peers.keys()}
        statuses[own_name] = structs.replace(witness.get_start_status(), is_running=False)
        names = list_preferred_voters(own_name, statuses, len(voter_names) - len(statuses))
        if len(names) <= len(voter_names) // 2:
            return
        try:
            await self._create_admin([peers[name].etcd_url for name in names]).commit_empty_entry()
        except MembershipError as error:
            advice = "".join(
                f"; if the etcd of {name} keeps failing, repair it, or start {name} with an empty "
                "data directory, which gives up the entries that only it has"
                for name in names
                if statuses[name].has_failed and not statuses[name].is_running
            )
            raise MembershipError(
                f"{_SUSPECT_LOG_REASON}, so {names} must elect a leader first{advice}: {error}"
            ) from error
        await witness.record_quorum_commit()

    async def _track_peer_suspicion(self) -> None:
        """A suspicion can arrive while this etcd votes, and must also end if it never runs."""
        while True:
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
            if self._witness.has_suspect_peer:
                urls = [self._member.client_listener.url, *await self._find_peer_urls()]
                with contextlib.suppress(MembershipError, OSError):
                    await self._resolve_peer_suspicion(self._create_admin(urls))

    async def _resolve_peer_suspicion(self, admin: EtcdAdmin) -> None:
        """Raises `MembershipError` if a peer's log is suspect and no quorum commits an entry."""
        if self._witness.has_suspect_peer:
            suspicion_count = self._witness.suspicion_count
            await admin.commit_empty_entry()
            await self._witness.clear_peer_suspicion(suspicion_count)

    async def _rejoin_cluster(self, peers: _Peers, reason: str) -> dict[str, str]:
        """Replace this member by a learner with no data. Return the members' peer URLs."""
        admin = self._create_admin(_list_etcd_urls(peers.values()))
        try:
            for member in await admin.list_members():
                name = self._get_member_name(member)
                # etcd allows one learner, so that of a dead coordinator would block every rejoin.
                if name == self._config.name or (member.is_learner and name not in peers):
                    await admin.remove_member(member.member_id)
            members = await admin.add_learner(self._member.peer_listener.url)
        except MembershipError as error:
            raise MembershipError(f"{reason}, and the rejoin must wait: {error}") from error
        # Peer URLs are unique, so the addition proves that a quorum has committed the removal.
        await asyncio.to_thread(self.distrust_disk)
        await asyncio.to_thread(self._directory.delete_etcd_data)
        await self._witness.mark_disk_replaced()
        self._damage.reset_exits()
        _logger.warning("etcd member rejoins as a learner because %s", reason)
        return {self._get_member_name(member): member.peer_urls[0] for member in members}

    async def _run_member(self, arguments: list[str], lock: MarkerLock) -> None:
        witness, output, start_time = self._witness, EtcdOutput(), time.monotonic()
        witness.is_counting, self._is_resigning, self._rejoin_reason = True, False, ""
        witness.record_etcd_start()
        try:
            async with asyncio.TaskGroup() as group:
                run = run_etcd(self._binary, arguments, output, (lock.descriptor,))
                process = group.create_task(run)
                steps = (
                    self._promote_member(output),
                    self._announce_peer_url(),
                    self._detect_removal(output),
                    self._compare_data(),
                    self._report_log_position(),
                    self._track_voters(),
                )
                stall = group.create_task(self._wait_for_stalled_stream())
                tasks = [process, stall, *map(group.create_task, steps)]
                # A witness that was unreachable at the start can still show that the disk is old.
                while not (
                    process.done()
                    or witness.is_disk_behind
                    or self._is_resigning
                    or self._rejoin_reason
                    or stall.done()
                    or not witness.is_writable
                    or lock.holder.returncode is not None
                ):
                    await asyncio.wait([process], timeout=_RETRY_INTERVAL_SECONDS)
                if stall.done():
                    _logger.info("etcd restarts to reconnect to its peers after a partition")
                for task in tasks:
                    task.cancel()
        finally:
            witness.is_counting = witness.is_log_open = self.is_voting = False
            witness.is_etcd_running, witness.log_position = False, None
        if output.has_lost_entries:
            await witness.mark_disk_behind()
        elif process.cancelled():
            self._damage.reset_exits()
        else:
            witness.has_etcd_failed = True
            self.wait_reason = f"etcd has exited with code {process.result()}"
            if output.resource_error:
                self.wait_reason += f": {output.resource_error}"
            run_seconds = time.monotonic() - start_time
            await self._damage.record_exit(arguments, output, process.result(), run_seconds)

    async def _promote_member(self, output: EtcdOutput) -> None:
        """Return once the member is a voter in Raft's configuration, or can never become one."""
        local_admin = self._create_admin([self._member.client_listener.url])
        while True:
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
            try:
                # etcd answers only after it has applied an entry that it proposed at its start.
                # etcd before 3.4.24 would also promote a learner that has never started.
                status = await local_admin.get_status()
                self._witness.is_log_open = True
                if status.is_learner:
                    admin = self._create_admin(await self._find_peer_urls())
                    await admin.promote_learner(status.header.member_id)
                    continue
                if output.voter_ids is None:
                    raise MembershipError(f"{self._binary} has logged no Raft configuration")
                if status.header.member_id not in output.voter_ids:
                    # etcd logs a promotion before it reports one, but the line can be in the pipe.
                    await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
                    if status.header.member_id not in output.voter_ids:
                        self._rejoin_reason = _MOVED_LEARNER_REASON
                        return
                await self._update_peer_url(local_admin)
                if not self._witness.has_cluster_id:
                    proposed_id = self._witness.propose_cluster_id()
                    cluster_id = await local_admin.establish_cluster_id(proposed_id)
                    await self._witness.record_cluster_id(cluster_id)
                await self._update_voters()
                await self._resolve_peer_suspicion(local_admin)
                await self._witness.record_voter()
                break
            except (MembershipError, OSError) as error:
                self._log_retry(f"etcd member is not a voter yet: {error}")
        self.is_voting = True
        _logger.info("etcd member is a voter")

    async def _wait_for_stalled_stream(self) -> None:
        """Return once etcd needs a restart, and enough coordinators answer for its next start."""
        witness = self._witness
        while True:
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
            if not witness.streams.has_stalled_stream:
                continue
            with contextlib.suppress(MembershipError, OSError):
                peers = await self._consult_majority()
                # If a witness is absent, TCP ends the stall long before that witness may return.
                witness.streams.has_stalled_stream = False
                if self._is_start_ordered(peers) or not await witness.is_disk_unchanged():
                    self._check_witness_count(peers, _CHANGED_DISK_REASON)
                return

    async def _compare_data(self) -> None:
        await wait_for_divergence(self._session, self._member, self._find_peer_urls)
        _logger.error("etcd's database is damaged: it differs from that of a majority")
        # The evidence is in memory before it is written, and that stops etcd.
        with contextlib.suppress(OSError):
            await self._witness.mark_disk_behind()

    async def _track_voters(self) -> None:
        while True:
            await asyncio.sleep(_VOTER_INTERVAL_SECONDS)
            if self.is_voting:
                with contextlib.suppress(MembershipError):
                    await self._update_voters()

    async def _update_voters(self) -> None:
        admin = self._create_admin([self._member.client_listener.url])
        status, members = await admin.get_status(), await admin.list_members()
        names = sorted(self._get_member_name(item) for item in members if not item.is_learner)
        self._witness.voters = VoterList(status.applied_index, tuple(names))

    async def _report_log_position(self) -> None:
        """It shows a waiting member that it does not need the log of a failed one."""
        while True:
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
            await self._witness.update_log_position()

    async def _announce_peer_url(self) -> None:
        """A member may need a snapshot before it answers, which is sent to its registered URL."""
        await asyncio.sleep(self._config.node_timeout_seconds)
        while not self.is_voting:
            with contextlib.suppress(MembershipError):
                peers = await self._consult_majority()
                await self._update_peer_url(self._create_admin(_list_etcd_urls(peers.values())))
            await asyncio.sleep(self._config.node_timeout_seconds)

    async def _detect_removal(self, output: EtcdOutput) -> None:
        """Without data, etcd takes its ID from any peer's member list, which can be out of date."""
        await asyncio.sleep(self._config.node_timeout_seconds)
        while not self.is_voting:
            with contextlib.suppress(MembershipError):
                if member_id := output.member_id:
                    admin = self._create_admin(await self._find_peer_urls())
                    members = await admin.list_committed_members()
                    if member_id not in [member.member_id for member in members]:
                        self._rejoin_reason = f"the cluster has removed member {int(member_id):x}"
            await asyncio.sleep(self._config.node_timeout_seconds)

    async def _update_peer_url(self, admin: EtcdAdmin) -> None:
        """etcd keeps the old peer URL of a member that has moved with its data."""
        peer_url, members = self._member.peer_listener.url, await admin.list_members()
        if any(member.peer_urls == [peer_url] for member in members):
            return
        for member in members:
            if member.name == self._config.name and not member.is_learner:
                await admin.set_peer_url(member.member_id, peer_url)
                _logger.info("etcd member has moved from %s to %s", member.peer_urls, peer_url)
                return
        # A learner has no name until it has reached the leader.
        if any(member.is_learner and member.name in ("", self._config.name) for member in members):
            self._rejoin_reason = _MOVED_LEARNER_REASON

    async def _find_peer_urls(self) -> list[str]:
        """Return the client URLs of the members whose coordinators answer."""
        return _list_etcd_urls((await self._witness.exchange_counters(self._session)).values())

    def _create_admin(self, urls: list[str]) -> EtcdAdmin:
        # In a fixed order, an isolated member's outdated member list would be read every time.
        shuffled_urls = random.sample(urls, len(urls))
        return EtcdAdmin(self._session, shuffled_urls, self._config.node_timeout_seconds)

    def _get_member_name(self, member: Member) -> str:
        names = (name for name, url in self._member.members.items() if url in member.peer_urls)
        return next(names, member.name or member.member_id)

    def _log_retry(self, message: str) -> None:
        self.wait_reason = message
        if time.monotonic() >= self._next_log_time:
            self._next_log_time = time.monotonic() + _LOG_INTERVAL_SECONDS
            _logger.info("%s", message)
