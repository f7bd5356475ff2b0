"""A device that a scheduler calls, and whose process can be killed at any time."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from dataclasses import KW_ONLY, dataclass, field, replace
from http import HTTPStatus
from pathlib import Path

import msgspec

from rookfl.client.device import AsyncDeviceClient
from rookfl.client.http.downloads import Download
from rookfl.client.http.failover import format_job_path
from rookfl.client.http.transport import Request, Response, Transport
from rookfl.client.other_jobs import decline_round
from rookfl.client.queries import QueryFunction
from rookfl.client.results import DeviceRefusalError, Outcome, RoundResult
from rookfl.client.secure.device import SecureDevice
from rookfl.client.stored_files import StoredFiles
from rookfl.client.stored_state import StoredState, StoredUpdate, open_state, save_state
from rookfl.client.training import TrainingFunction, Update, select_metrics
from rookfl.client.training_profile import TrainingProfile
from rookfl.client.uploads import predict_upload_size, select_update_id
from rookfl.protocol.device import (
    SPEED_TEST_PATH,
    Assignment,
    Invitation,
    Missing,
    ModelVersion,
    Receipt,
    Rejection,
)
from rookfl.protocol.errors import (
    CONCLUSIVE_CODES,
    ErrorCode,
    ProtocolError,
    RefusalError,
    RetryableError,
)
from rookfl.system.durable_files import replace_file


@dataclass(frozen=True, slots=True)
class CallResult:
    """`round_result` is None if the device had no assignment. `error` is a failed check-in's."""

    round_result: RoundResult | None
    next_call_delay_seconds: float
    error: RetryableError | None = None


@dataclass(frozen=True)
class PersistentDevice:
    """One device. `get_token(is_refresh)` gets true after a token was refused."""

    urls: Sequence[str]
    job_id: str
    get_token: Callable[[bool], Awaitable[str]]
    storage_directory: Path | str
    transport: Transport
    _: KW_ONLY
    locale: str = "und"
    link_class: int = 0
    attributes: dict[str, str | None] = field(default_factory=dict)
    app_version: str | None = None
    max_bytes_per_day: float = math.inf
    max_rounds_per_day: float = math.inf
    # How long a call waits for its slot and then for an assignment, and so how late it may start.
    max_wait_seconds: float = 120.0
    can_prefetch: bool = True
    # The stored values of the last round fill in those that it lacks.
    profile: TrainingProfile = field(default_factory=TrainingProfile)
    secure: SecureDevice | None = None

    async def run_round(
        self,
        train: TrainingFunction,
        other_jobs: Mapping[str, TrainingFunction] | None = None,
        queries: Mapping[str, QueryFunction] | None = None,
    ) -> CallResult:
        """Continue the stored round, or check in and complete at most one round.

        Cancelling the task keeps the round stored. A refused check-in raises `RefusalError`.
        """
        directory = Path(self.storage_directory, format_job_path("{job_id}", self.job_id))
        async with open_state(directory) as state:
            session = _Session(self, directory, state)
            session.other_jobs.set_functions(other_jobs, queries)
            return await session.run_call(train)

    async def run_query(
        self, get_values: QueryFunction, other_queries: Mapping[str, QueryFunction] | None = None
    ) -> CallResult:
        """Like `run_round`, for a client whose `job_id` is the name of a query."""
        queries = {**(other_queries or {}), self.job_id: get_values}
        return await self.run_round(decline_round, queries=queries)


class _Session(AsyncDeviceClient):
    """The client of one call. It is its own `Transport`, which adds tokens and counts uploads."""

    def __init__(self, device: PersistentDevice, directory: Path, state: StoredState) -> None:
        super().__init__(
            device.urls,
            device.job_id,
            token="",
            transport=self,
            locale=device.locale,
            link_class=device.link_class,
            attributes=device.attributes,
            app_version=device.app_version,
            highest_version=state.highest_version,
            profile=device.profile.fill_missing(
                state.example_count, state.examples_per_second, state.has_read_plan
            ),
            secure=device.secure,
            slot_state=state.slot_state,
        )
        self.prefetch_state = state.prefetch_state
        self.interruption_rate = state.interruption_rate
        self.completed_round_id = state.completed_round_id
        self.routed_round_ids = state.routed_round_ids
        self.other_jobs.entry_job_ids = state.entry_job_ids
        self.other_jobs.profiles = state.other_profiles
        self.check_in_sender.backoff_seconds = state.overload_backoff_seconds
        awaited_seconds = state.awaited_end_time - state.read_time()
        self.check_in_sender.awaited_until = time.monotonic() + awaited_seconds
        # This session's own `send_request` would add the token.
        self.cdn.transport = device.transport
        self.cdn.retry_time = state.cdn_retry_time - state.read_time() + time.monotonic()
        self._device, self._directory, self._state = device, directory, state
        self._update_file = directory / "update.body"
        self.files = StoredFiles(directory, state, self._check_byte_limit)
        self._is_token_refused = self._is_limit_reached = False

    async def run_call(self, train: TrainingFunction) -> CallResult:
        self._delete_unused_update()
        self._discard_foreign_delay()
        if not self._state.assignment and (delay_seconds := self._compute_call_delay()):
            return CallResult(None, delay_seconds)
        with self._state.record_call():
            self._save_state()
            return await self._advance_round(train)

    def _discard_foreign_delay(self) -> None:
        """A reply's delay concerns only its cluster and named jobs. A backoff concerns the link."""
        state, urls = self._state, self._client.entry_urls
        if state.check_in_job_ids == self.named_job_ids and state.check_in_entry_url in urls:
            return
        state.check_in_job_ids, state.check_in_entry_url = self.named_job_ids, min(urls)
        if not state.overload_backoff_seconds:
            state.check_in_time = 0.0

    async def _advance_round(self, train: TrainingFunction) -> CallResult:
        state = self._state
        if state.assignment:
            result = await self._resume_assignment(state.assignment, train)
        else:
            try:
                assignment = await self._request_assignment(train)
            except RetryableError as error:
                return CallResult(None, self._compute_call_delay(), error)
            if assignment is None:
                return CallResult(None, self._compute_call_delay())
            result = await self.complete_assignment(assignment, train)
        if result.error and self._is_token_refused:
            # The round stays stored, and continues once the app has a valid token.
            raise RefusalError(ErrorCode.UNAUTHENTICATED, "the refreshed token was refused too")
        self._finish_round(result.assignment)
        return CallResult(result, self._compute_call_delay())

    async def complete_download(
        self, model: ModelVersion, retry_timeout_seconds: float | None = None
    ) -> Download:
        download = await super().complete_download(model, retry_timeout_seconds)
        self._save_state()
        return download

    @asynccontextmanager
    async def send_request(self, request: Request) -> AsyncIterator[Response]:
        for is_refresh in (False, True):
            if is_refresh or not self._token:
                self._token = (await self._device.get_token(is_refresh)).strip()
            if request.method == "PUT" or request.url.endswith(SPEED_TEST_PATH):
                self._check_byte_limit(size := int(request.headers["Content-Length"]))
                self._state.byte_count += size
                # An fsync would distort the speed test.
                if request.method == "PUT":
                    self._save_state()
            headers = {**request.headers, "Authorization": f"Bearer {self._token}"}
            request = replace(request, headers=headers)
            async with self._device.transport.send_request(request) as response:
                self._is_token_refused = response.status == HTTPStatus.UNAUTHORIZED
                if is_refresh or not self._is_token_refused:
                    yield response
                    return

    async def _request_assignment(self, train: TrainingFunction) -> Assignment | None:
        state = self._state
        end_time, is_selected = state.read_time() + self._device.max_wait_seconds, False
        while not state.assignment and self._can_start_round() and state.check_in_time <= end_time:
            await asyncio.sleep(max(0, state.check_in_time - state.read_time()))
            sent_at = state.read_time()
            hold_end_time = end_time if is_selected else sent_at + self._device.max_wait_seconds
            try:
                if not await self.confirm_slot():
                    continue
                reply = await self.check_in(
                    can_evaluate=True,
                    can_prefetch=self._allows_prefetch(),
                    hold_seconds=max(0.0, hold_end_time - sent_at),
                )
                # A punctual call reaches its slot at `end_time`, and must stay for the round.
                if not (is_selected or isinstance(reply, Rejection)):
                    end_time, is_selected = sent_at + self._device.max_wait_seconds, True
                if isinstance(reply, Invitation):
                    await self.prepare_round(reply, train)
                elif isinstance(reply, Assignment):
                    state.assignment = reply
                    state.deadline = state.read_time() + reply.remaining_seconds
                    state.highest_version = self.highest_version
                    state.round_count += 1
            finally:
                clock_offset = state.read_time() - time.monotonic()
                state.check_in_time = self.get_wake_time() + clock_offset
                state.slot_state = self.slot_state
                state.awaited_end_time = self.check_in_sender.awaited_until + clock_offset
                state.overload_backoff_seconds = self.check_in_sender.backoff_seconds
                self._save_state()
        return state.assignment

    async def _resume_assignment(self, stored: Assignment, train: TrainingFunction) -> RoundResult:
        remaining_seconds = max(0, self._state.deadline - self._state.read_time())
        elapsed_seconds = stored.remaining_seconds - remaining_seconds
        budget_seconds = stored.budget_seconds and stored.budget_seconds - elapsed_seconds
        assignment = msgspec.structs.replace(
            stored, remaining_seconds=remaining_seconds, budget_seconds=budget_seconds
        )
        if record := self._state.update:
            try:
                self._check_stored_update(assignment)
                update = self._read_stored_update(record)
            except DeviceRefusalError as refusal:
                return await self._withdraw_update(assignment, record.update_id, refusal)
            result = await self._send_update(assignment, update, record.update_id, is_repeat=True)
            # Only the server detects the truncation of an update that has no digest.
            cause = result.error and result.error.__cause__
            body_codes = ErrorCode.TRUNCATED_BODY, ErrorCode.MALFORMED_UPDATE
            if isinstance(cause, RefusalError) and cause.code in body_codes:
                return await self._withdraw_update(assignment, record.update_id, cause)
            return result
        # The round may have ended meanwhile, and training for it would waste the battery.
        try:
            status = await self.get_update_status(assignment)
        except ProtocolError as error:
            return RoundResult(Outcome.DECLINED, assignment, error=error)
        if not isinstance(status, Missing):
            return RoundResult(Outcome.DECLINED, assignment)
        return await self.complete_assignment(assignment, train)

    def _check_stored_update(self, assignment: Assignment) -> None:
        """The app may have restarted with other jobs, or with pinned key holders."""
        if not self.other_jobs.is_named(assignment.entry_job_id):
            message = f"other_jobs no longer names job {assignment.entry_job_id!r}"
            raise DeviceRefusalError(ErrorCode.UPDATE_ABORTED, message)
        if self._secure:
            self._secure.check_stored_update(assignment)

    def _read_stored_update(self, record: StoredUpdate) -> Update:
        try:
            body = self._update_file.read_bytes()
        except OSError as error:
            message = f"cannot read the stored update: {error}"
            raise DeviceRefusalError(ErrorCode.UPDATE_ABORTED, message) from error
        if record.digest is not None and record.digest != record.add_digest(body).digest:
            message = f"the stored update {self._update_file} does not have digest {record.digest}"
            raise DeviceRefusalError(ErrorCode.UPDATE_ABORTED, message)
        return Update(body, record.example_count, record.metrics)

    async def _withdraw_update(
        self, assignment: Assignment, update_id: str, refusal: RefusalError
    ) -> RoundResult:
        """Abort instead of sending the stored update, which may be counted already."""
        try:
            status = await self.abort_update(assignment)
        except ProtocolError as error:
            outcome = Outcome.REFUSED if error.code in CONCLUSIVE_CODES else Outcome.UNKNOWN
            return RoundResult(outcome, assignment, error=error)
        if isinstance(status, Receipt) and status.update_id == update_id:
            return RoundResult(Outcome.ACCEPTED, assignment, status)
        return RoundResult(Outcome.REFUSED, assignment, error=refusal)

    async def _train_model(
        self, train: TrainingFunction, content: bytes, assignment: Assignment
    ) -> Update | None:
        upload_size = predict_upload_size(self.fit_assignment(assignment), content)
        self._state.round_size = len(content) + upload_size
        self._check_byte_limit(upload_size)
        return await super()._train_model(train, content, assignment)

    async def _submit_update(self, assignment: Assignment, update: Update) -> RoundResult:
        content = update.content if isinstance(update.content, bytes) else b"".join(update.content)
        replace_file(self._update_file, content, self._update_file.with_suffix(".tmp"))
        update_id = select_update_id(assignment, content, None)
        metrics = select_metrics(update.metrics, assignment)
        self._state.update = StoredUpdate(update_id, update.example_count, metrics).add_digest(
            content
        )
        self._state.round_size = assignment.download.size + len(content)
        self._save_state()
        return await self._send_update(assignment, replace(update, content=content), update_id)

    def _finish_round(self, assignment: Assignment) -> None:
        self._record_completion(assignment)
        self._state.completed_round_id = self.completed_round_id
        self._state.routed_round_ids = self.routed_round_ids
        self._state.entry_job_ids = self.other_jobs.entry_job_ids
        self._state.assignment = self._state.update = None
        self._save_state()
        self._delete_unused_update()

    def _save_state(self) -> None:
        state = self._state
        state.prefetch_state, state.example_count = self.prefetch_state, self.profile.example_count
        state.examples_per_second = self.profile.examples_per_second
        state.has_read_plan = self.profile.has_read_plan
        state.cdn_retry_time = self.cdn.retry_time - time.monotonic() + state.read_time()
        save_state(self._directory, state)

    def _delete_unused_update(self) -> None:
        if not self._state.update:
            for path in self._directory.glob("update.*"):
                path.unlink()

    def _check_byte_limit(self, size: int) -> None:
        count, limit = self._state.byte_count, self._device.max_bytes_per_day
        if count + size > limit:
            self._is_limit_reached = True
            message = f"{size} bytes after today's {count} exceed max_bytes_per_day {limit}"
            raise DeviceRefusalError("daily_limit", message)

    def _can_start_round(self) -> bool:
        state, device = self._state, self._device
        # With `byte_count` 0 the device checks in regardless, as `round_size` may have decreased.
        byte_count = state.byte_count and state.byte_count + state.round_size
        has_bytes = byte_count <= device.max_bytes_per_day and not self._is_limit_reached
        return has_bytes and state.round_count < device.max_rounds_per_day

    def _allows_prefetch(self) -> bool:
        """A prefetch may be outdated when its round opens, and must leave the round's bytes."""
        state, limit = self._state, self._device.max_bytes_per_day
        has_bytes = state.byte_count + 2 * (state.round_size or math.inf) <= limit
        return self._device.can_prefetch and (has_bytes or self.prefetch_state is not None)

    def _compute_call_delay(self) -> float:
        # A time slot lasts seconds and schedulers start late, so the call starts early.
        call_time = self._state.check_in_time - self._device.max_wait_seconds
        if not self._can_start_round():
            call_time = self._state.day_end_time
        return max(0, call_time - self._state.read_time())
