"""Upload, status and abort. Every final answer comes from committed state."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial

from rookfl.aggregator.caches import JobCaches
from rookfl.aggregator.device_reachability import DeviceReachability
from rookfl.aggregator.shards.manager import ShardManager
from rookfl.aggregator.shards.shard import Shard
from rookfl.aggregator.tasks import Report
from rookfl.aggregator.timeouts import create_hold_limit
from rookfl.aggregator.uploads.arrival_log import ArrivalLog, TimedBody
from rookfl.aggregator.uploads.buffers import UploadBuffers
from rookfl.aggregator.uploads.published_entries import PublishedEntries
from rookfl.aggregator.uploads.transfers import Transfer
from rookfl.aggregator.urls import format_update_url
from rookfl.auth.tickets import Ticket, parse_retired_ticket, verify_ticket
from rookfl.core.aggregation.accumulator import NonFiniteUpdateError
from rookfl.core.records.manifest import UpdateEntry
from rookfl.core.records.outliers import UNKNOWN_APP_VERSION, OutlierCause
from rookfl.core.records.rounds import is_accepting_updates
from rookfl.core.rounds.jobs import Job
from rookfl.http_server.bodies import Body, discard_body
from rookfl.node.key_holders.client import KeyHolderClient
from rookfl.protocol.device import (
    NONCE_PARAMETER,
    SCORES_UPDATE_ID,
    Aborted,
    Missing,
    Receipt,
    UpdateStatus,
)
from rookfl.protocol.errors import (
    CONCLUSIVE_CODES,
    ErrorCode,
    RefusalError,
    RetryableError,
    UnavailableError,
)
from rookfl.storage.state.view import ClusterView

# Deleting spill files stalls other fsyncs on the disk, so it waits until the next round has opened.
_DISCARD_DELAY_SECONDS = 3.0
_NONCE_MESSAGE = "this request may precede a refusal of its update ID; repeat it at `url`"


@dataclass(frozen=True)
class Upload:
    update_id: str
    base_version: int
    base_digest: str
    example_count: int
    # The position in the update at which `body` starts.
    offset: int
    body: Body
    metrics: Mapping[str, float] = field(default_factory=dict)
    app_version: str = UNKNOWN_APP_VERSION
    device_id: str = ""
    nonce: str = ""
    # Returns the time since the last packet of the request's connection.
    measure_silence_seconds: Callable[[], float] = lambda: 0.0


class UpdateService:
    def __init__(
        self,
        view: ClusterView,
        caches: JobCaches,
        entries: PublishedEntries,
        shards: ShardManager,
        buffers: UploadBuffers,
        arrivals: ArrivalLog,
        key_holders: KeyHolderClient,
    ) -> None:
        self._view = view
        self._caches = caches
        self._entries = entries
        self._shards = shards
        self._buffers = buffers
        self._arrivals = arrivals
        self._key_holders = key_holders
        self._transfers: dict[Shard, dict[str, Transfer]] = {}
        self._discard_timeouts: dict[asyncio.Timeout, Shard] = {}
        self._hold_limit = create_hold_limit()
        self._reachability = DeviceReachability(view)
        view.events.listeners.append(lambda _: self.close_late_transfers())

    async def check_ticket(self, job_id: str, round_id: int, device_id: str, text: str) -> Ticket:
        ticket = await self.verify_device_ticket(job_id, device_id, text)
        check_round(ticket, round_id)
        return ticket

    async def verify_device_ticket(self, job_id: str, device_id: str, text: str) -> Ticket:
        job = await self._view.get_job(job_id)
        with contextlib.suppress(RefusalError):
            return self._verify_job_ticket(job, device_id, text)
        # A refusal is final, and the snapshot may have a deleted job with this ID.
        return self._verify_job_ticket(await self._view.read_job(job_id), device_id, text)

    def _verify_job_ticket(self, job: Job, device_id: str, text: str) -> Ticket:
        job_key = self._caches.get_job_key(job)
        ticket = verify_ticket(self._caches.get_ticket_keys(job), text)
        pseudonym = job.compute_pseudonym(job_key, ticket.round_id, device_id)
        if ticket.pseudonym != pseudonym.hex():
            raise RefusalError(ErrorCode.INVALID_TICKET, "the ticket belongs to another device")
        self._reachability.record_request(ticket.pseudonym)
        return ticket

    async def find_retired_receipt(
        self, job_id: str, round_id: int, device_id: str, text: str
    ) -> Receipt | None:
        """Return the device's receipt for a ticket whose key a rotation or a restore has replaced.

        The unverified claims only locate the record. `device_id` determines the pseudonym.
        """
        job = await self._view.get_job(job_id)
        ticket = parse_retired_ticket(self._caches.get_ticket_keys(job), text)
        if ticket is None or (ticket.job_id, ticket.round_id) != (job_id, round_id):
            return None
        if not any(
            ticket.pseudonym == job.compute_pseudonym(job_key, round_id, device_id).hex()
            for job_key in self._caches.list_job_keys(job)
        ):
            return None
        heads = self._view.snapshot.shard_heads.get(job_id, ())
        has_shard = (round_id, ticket.shard_index) in ((h.round_id, h.index) for h in heads)
        if not (has_shard or job.has_round_ended(round_id)):
            return None
        self._reachability.record_request(ticket.pseudonym)
        try:
            outcome = await self._resolve_ticket(ticket)
        except RefusalError:
            # The claims may be wrong, and a restore may have lost the round, so no 409 is certain.
            return None
        return outcome if isinstance(outcome, Receipt) else None

    async def upload_update(self, ticket: Ticket, upload: Upload) -> Receipt:
        _check_base(ticket, upload)
        self._arrivals.record_request(ticket)
        outcome = await self._resolve_ticket(ticket)
        if isinstance(outcome, Shard):
            # No await separates this check from the start of the transfer, which a refusal ends.
            if url := self._find_nonce_url(outcome, ticket, upload.update_id, upload.nonce):
                # Some clients read no reply until the body is sent, and a proxy would cut them off.
                await self._discard_upload(outcome, upload.body)
                raise RetryableError(ErrorCode.WRONG_NODE, _NONCE_MESSAGE, url)
            await self._receive_update(outcome, ticket, upload)
            outcome = await self._resolve_ticket(ticket, waits_for_transfer=True)
        if isinstance(outcome, Shard):
            raise UnavailableError("another upload with this ticket replaced this one")
        if isinstance(outcome, Aborted):
            raise outcome.create_error()
        if outcome.update_id != upload.update_id:
            message = f"the round already counts update {outcome.update_id} for this ticket"
            raise RefusalError(ErrorCode.ALREADY_SUBMITTED, message)
        return outcome

    async def confirm_refusal(self, ticket: Ticket, update_id: str, error: RefusalError) -> Receipt:
        """Raise `error` once no earlier request for `update_id` can be counted.

        Return the receipt instead if one is counted.
        """
        if error.code in CONCLUSIVE_CODES:
            if not self._view.snapshot.get_job(ticket.job_id).has_round_ended(ticket.round_id):
                # This node may have lost the shard since its last read.
                await self._view.read()
            try:
                while isinstance(outcome := await self._resolve_ticket(ticket), Shard):
                    if transfer := self._get_transfer(outcome, ticket):
                        transfer.discard_update(update_id)
                    with self._hold_limit:
                        if await outcome.commit_refusal(ticket.pseudonym, update_id):
                            break
            except RefusalError as refusal:
                if refusal.code not in CONCLUSIVE_CODES:
                    raise
            else:
                if isinstance(outcome, Receipt) and outcome.update_id == update_id:
                    return outcome
        raise error

    async def get_status(self, ticket: Ticket, nonce: str = "") -> UpdateStatus:
        # A deposed owner would otherwise miss an update that its successor accepted.
        await self._view.read()
        outcome = await self._resolve_ticket(ticket)
        if not isinstance(outcome, Shard):
            return outcome
        if url := self._find_nonce_url(outcome, ticket, None, nonce):
            raise RetryableError(ErrorCode.WRONG_NODE, _NONCE_MESSAGE, url)
        round_ = self._view.snapshot.get_job(ticket.job_id).active_round
        assert round_ is not None
        remaining_seconds = max(0.0, round_.deadline - self._view.clock.get_time())
        if transfer := self._get_transfer(outcome, ticket):
            return Missing(remaining_seconds, transfer.update_id, transfer.received_size)
        return Missing(remaining_seconds)

    async def abort_update(
        self,
        ticket: Ticket,
        cause: OutlierCause | None = None,
        app_version: str = UNKNOWN_APP_VERSION,
        on_abort: Callable[[], None] = lambda: None,
    ) -> Receipt | Aborted:
        """`on_abort` is not called if the ticket already has a report."""
        while isinstance(outcome := await self._resolve_ticket(ticket), Shard):
            self._close_transfer(outcome, ticket.pseudonym)
            outcome.add_abort(ticket, cause, app_version)
            on_abort()
        return outcome

    async def _resolve_ticket(
        self, ticket: Ticket, waits_for_transfer: bool = False
    ) -> Shard | Receipt | Aborted:
        """Return the ticket's committed report, or else a local shard that accepts one now."""
        with self._hold_limit:
            has_read = False
            while True:
                job = self._view.snapshot.get_job(ticket.job_id)
                if job.has_round_ended(ticket.round_id):
                    self._reachability.record_late_request(ticket)
                    return await self._find_published_update(job, ticket)
                shard = self._shards.get_shard(ticket)
                if shard is not None and shard.is_loaded:
                    if shard.is_committed(ticket.pseudonym):
                        return _get_committed_report(shard, ticket)
                    # A node that cannot commit would keep the device from the shard's next owner.
                    self._view.check_connection()
                    if shard.has_report(ticket.pseudonym):
                        await shard.changed.wait()
                        continue
                    transfer = self._get_transfer(shard, ticket)
                    is_waiting = waits_for_transfer and transfer is not None and transfer.is_active
                    if shard.is_accepting and not is_waiting:
                        return shard
                if not has_read:
                    await self._view.read()
                    has_read = True
                    continue
                if shard is None:
                    self._redirect_to_owner(job, ticket)
                # The shard is loading, or the round is closing. Until the round ends, only the
                # owner knows whether it counts the update, so no refusal would be certain.
                self._view.check_connection()
                await self._view.events.changed.wait()

    def _find_nonce_url(
        self, shard: Shard, ticket: Ticket, update_id: str | None, sent_nonce: str
    ) -> str | None:
        """Return None unless the request lacks a required nonce."""
        nonce = shard.refusals.get_required_nonce(ticket.pseudonym, update_id)
        if nonce in (None, sent_nonce):
            return None
        return f"{format_update_url(self._view.snapshot, ticket)}?{NONCE_PARAMETER}={nonce}"

    def _redirect_to_owner(self, job: Job, ticket: Ticket) -> None:
        round_ = job.active_round
        if round_ is None or round_.round_id != ticket.round_id:
            raise UnavailableError(f"round {ticket.round_id} has not opened")
        snapshot = self._view.snapshot
        owner = snapshot.shard_heads[job.job_id][ticket.shard_index].owner
        # A device that was sent to a silent owner would learn of its successor seconds later.
        if owner in snapshot.live_nodes and is_accepting_updates(
            round_, self._view.clock.get_time()
        ):
            self._reachability.record_redirect(owner, ticket.pseudonym)
            url = format_update_url(snapshot, ticket)
            raise RetryableError(ErrorCode.WRONG_NODE, "another aggregator owns the shard", url)

    async def _find_published_update(self, job: Job, ticket: Ticket) -> Receipt:
        if job.latest.version > ticket.base_version:
            record = await self._caches.versions.read_version(job, ticket.base_version + 1)
            if record.round_id == ticket.round_id:
                if record.version < job.first_manifest_version:
                    message = f"the manifest of round {ticket.round_id} is archived"
                    raise RefusalError(ErrorCode.OUTCOME_EXPIRED, message)
                if entry := await self._entries.find_entry(job.job_id, record, ticket.pseudonym):
                    return _create_receipt(ticket, entry)
                raise RefusalError(
                    ErrorCode.STALE_BASE,
                    f"base version {ticket.base_version} is stale: round {ticket.round_id} "
                    f"published version {record.version} without this update",
                )
        if receipts := await self._caches.load_receipts(job.job_id, ticket.round_id):
            if weight := receipts.get_weight(ticket.pseudonym):
                return Receipt(
                    job.job_id, ticket.round_id, ticket.pseudonym, SCORES_UPDATE_ID, weight
                )
            message = f"round {ticket.round_id} completed its evaluation without these scores"
            raise RefusalError(ErrorCode.STALE_BASE, message)
        raise RefusalError(ErrorCode.ROUND_ABANDONED, f"round {ticket.round_id} was abandoned")

    async def _receive_update(self, shard: Shard, ticket: Ticket, upload: Upload) -> None:
        """Add the update to `shard`, unless the transfer is interrupted."""
        protocol = shard.context.protocol

        def check_size(size: int) -> None:
            if size > protocol.max_body_size:
                raise RefusalError(
                    ErrorCode.OVERSIZED_BODY,
                    f"the body exceeds {protocol.max_body_size} bytes; "
                    f"expected {protocol.expected_body}",
                )

        def is_needed() -> bool:
            return shard.is_accepting and not shard.has_report(ticket.pseudonym)

        async def prepare_update(content: memoryview) -> Callable[[], None]:
            check_size(len(content))
            fields = upload.update_id, upload.example_count, upload.metrics, upload.app_version
            report = Report(ticket, upload.device_id, *fields, content)
            use_holders = partial(self._use_key_holders, shard)
            addition = await protocol.validate_report(report, use_holders) if is_needed() else None

            def add_update() -> None:
                if addition and is_needed():
                    shard.add_update(report, addition)
                    self._arrivals.record_update(ticket, shard)

            return add_update

        protocol.check_metrics(upload.metrics)
        declared_size = None if upload.body.size is None else upload.offset + upload.body.size
        check_size(declared_size or 0)
        # One byte beyond the limit tells an oversized body from one that just fits.
        capacity = (declared_size or protocol.max_body_size) + 1
        transfers = self._transfers.setdefault(shard, {})
        if ticket.pseudonym not in transfers:
            transfers[ticket.pseudonym] = Transfer(self._buffers)
        body = TimedBody(upload.body, self._view.clock.get_time)
        try:
            with (
                shard.expect_update(),
                self._reachability.observe_upload(ticket.pseudonym, upload.measure_silence_seconds),
            ):
                await transfers[ticket.pseudonym].receive_body(
                    upload.update_id, upload.offset, body, capacity, prepare_update
                )
        except NonFiniteUpdateError as error:
            raise RefusalError(ErrorCode.NON_FINITE_UPDATE, str(error)) from error
        if shard.has_report(ticket.pseudonym):
            self._close_transfer(shard, ticket.pseudonym)
        else:
            self._arrivals.record_interruption(ticket, body, upload.measure_silence_seconds)

    @contextlib.contextmanager
    def _use_key_holders(self, shard: Shard) -> Iterator[KeyHolderClient]:
        holders = self._key_holders
        with shard.observe_registration(lambda: holders.registration_count), self._hold_limit:
            yield holders

    def _get_transfer(self, shard: Shard, ticket: Ticket) -> Transfer | None:
        return self._transfers.get(shard, {}).get(ticket.pseudonym)

    def _close_transfer(self, shard: Shard, pseudonym: str) -> None:
        if transfer := self._transfers.get(shard, {}).pop(pseudonym, None):
            transfer.close()

    async def _discard_upload(self, shard: Shard, body: Body) -> None:
        """Like a transfer, it ends once `shard` stops accepting, and so releases its memory."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                self._discard_timeouts[timeout] = shard
                try:
                    await discard_body(body, shard.context.protocol.max_body_size)
                finally:
                    del self._discard_timeouts[timeout]

    def close_late_transfers(self) -> None:
        for timeout, shard in self._discard_timeouts.items():
            if not shard.is_accepting and timeout.when() is None:
                timeout.reschedule(0)
        for shard in [shard for shard in self._transfers if not shard.is_accepting]:
            for transfer in self._transfers.pop(shard).values():
                transfer.interrupt_requests()
                asyncio.get_running_loop().call_later(_DISCARD_DELAY_SECONDS, transfer.close)


def check_round(ticket: Ticket, round_id: int) -> None:
    if ticket.round_id != round_id:
        message = f"the ticket is for round {ticket.round_id}; the URL is for round {round_id}"
        raise RefusalError(ErrorCode.WRONG_ROUND, message)


def _check_base(ticket: Ticket, upload: Upload) -> None:
    if upload.base_version != ticket.base_version:
        is_stale = upload.base_version < ticket.base_version
        raise RefusalError(
            ErrorCode.STALE_BASE if is_stale else ErrorCode.FUTURE_BASE,
            f"the update has base version {upload.base_version}; expected {ticket.base_version}",
        )
    if upload.base_digest != ticket.base_digest:
        message = f"the update has another base digest; expected {ticket.base_digest}"
        raise RefusalError(ErrorCode.WRONG_BASE, message)


def _get_committed_report(shard: Shard, ticket: Ticket) -> Receipt | Aborted:
    if entry := shard.get_entry(ticket.pseudonym):
        return _create_receipt(ticket, entry)
    if outlier := shard.get_outlier(ticket.pseudonym):
        return shard.context.protocol.describe_outlier(outlier)
    return Aborted()


def _create_receipt(ticket: Ticket, entry: UpdateEntry) -> Receipt:
    return Receipt(ticket.job_id, ticket.round_id, entry.pseudonym, entry.update_id, entry.weight)
