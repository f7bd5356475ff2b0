"""The device side of the protocol (docs/protocol.md)."""

import asyncio
import contextlib
import logging
import random
import re
import time
from collections.abc import Callable, Mapping, Sequence
from http import HTTPStatus
from typing import cast
from urllib.parse import urlencode

import msgspec

from rookfl.client.check_ins import CheckInSender
from rookfl.client.file_store import FileStore
from rookfl.client.http.downloads import Download
from rookfl.client.http.failover import (
    DEFAULT_RETRY_TIMEOUT_SECONDS,
    Content,
    FailoverClient,
    format_job_path,
)
from rookfl.client.http.responses import get_retry_time
from rookfl.client.http.transport import Transport
from rookfl.client.other_jobs import OtherJobs
from rookfl.client.prefetch import Prefetcher, PrefetchState
from rookfl.client.results import UNSAFE_ASSIGNMENT, DeviceRefusalError, Outcome, RoundResult
from rookfl.client.scoring import compute_scores
from rookfl.client.secure.device import SecureDevice
from rookfl.client.training import Metrics, TrainingFunction, Update, compute_update
from rookfl.client.training_profile import TrainingProfile, fit_training, run_trial
from rookfl.client.uploads import create_upload_headers, select_update_id, send_ticket, send_upload
from rookfl.protocol import device as wire
from rookfl.protocol.device import (
    Assignment,
    CheckIn,
    CheckInReply,
    Invitation,
    ModelVersion,
    Pending,
    Receipt,
    UpdateStatus,
)
from rookfl.protocol.errors import (
    HTTP_STATUSES,
    ErrorCode,
    ProtocolError,
    RefusalError,
    RetryableError,
)
from rookfl.tensors.quantization import CODE_BITS

# An automatic abort only lets the round close sooner, so it does not justify a long wait.
_ABORT_TIMEOUT_SECONDS = 5.0
# The server names a file again at once, so a failure that is permanent must not cause a busy loop.
_PREFETCH_FAILURE_DELAY_SECONDS = 1.0

_logger = logging.getLogger(__name__)


class AsyncDeviceClient:
    """One device. Construction does no I/O, and `transport` can be shared.

    An application persists `highest_version`, `highest_release` and `profile` for the next
    instance. Methods raise `RefusalError`, or `RetryableError` once their retries have timed out.
    """

    def __init__(
        self,
        urls: Sequence[str],
        job_id: str,
        token: str,
        transport: Transport,
        *,
        locale: str = "und",
        link_class: int = 0,
        attributes: Mapping[str, str | None] | None = None,
        app_version: str | None = None,
        highest_version: int = 0,
        highest_release: int = 0,
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
        can_prefetch: bool = True,
        profile: TrainingProfile | None = None,
        secure: SecureDevice | None = None,
    ) -> None:
        if app_version and not re.fullmatch(wire.APP_VERSION_PATTERN, app_version):
            raise ValueError(
                f"app_version is {app_version!r}; expected at most 64 printable ASCII characters, "
                "with no space at either end"
            )
        self.job_id = job_id
        self._token, self._secure = token.strip(), secure
        self._app_version = app_version
        self.locale = locale
        self.link_class = link_class
        self.attributes = dict(attributes or {})
        self.highest_version = highest_version
        self.highest_release = highest_release
        self.completed_round_id = 0
        self.other_jobs = OtherJobs(job_id)
        # The `completed_round_id` in the last jobs besides `job_id`, by job ID.
        self.routed_round_ids: dict[str, int] = {}
        self._client = FailoverClient(urls, token, transport, role="aggregator")
        self.check_in_sender = CheckInSender(self._client)
        self._retry_timeout_seconds = retry_timeout_seconds
        self._can_prefetch = can_prefetch
        self.profile = profile or TrainingProfile()
        # `ReadyReport.interruption_rate`, for an application that measures it.
        self.interruption_rate: float | None = None
        # None unless the device is invited.
        self.prefetch_state: PrefetchState | None = None
        self._prefetcher = Prefetcher(self._client)
        self.files = FileStore()
        self.accepts_differences = True
        # The ticket and the update ID of the last upload that may be counted.
        self._sent_upload: tuple[str, str] | None = None
        # Both are on the monotonic clock.
        self._assigned_at = self.next_check_in_time = time.monotonic()

    def set_measurement_clock(self, clock: Callable[[], float]) -> None:
        """Time the transfers with `clock`, for a process in which devices delay each other."""
        self._client.clock = clock

    async def run_round(
        self, train: TrainingFunction, other_jobs: Mapping[str, TrainingFunction] | None = None
    ) -> RoundResult:
        """Wait for an assignment and complete it. `other_jobs` has functions by further job ID."""
        self.other_jobs.set_functions(other_jobs or {})
        assignment = await self.wait_for_assignment(
            can_evaluate=True, can_prefetch=self._can_prefetch, train=train
        )
        return await self.complete_assignment(assignment, train)

    async def wait_for_assignment(
        self,
        *,
        can_evaluate: bool = False,
        can_prefetch: bool = False,
        train: TrainingFunction | None = None,
    ) -> Assignment:
        """Check in at the times that the server asks for, until the reply is an assignment.

        With `can_prefetch`, each invitation and `train` are passed to `prepare_round`.
        """
        while True:
            if delay_seconds := max(0, self.next_check_in_time - time.monotonic()):
                _logger.info("job %s: the next check-in is in %.1f s", self.job_id, delay_seconds)
            await asyncio.sleep(delay_seconds)
            reply = await self.check_in(can_evaluate=can_evaluate, can_prefetch=can_prefetch)
            if isinstance(reply, Assignment):
                return reply
            if isinstance(reply, Invitation):
                await self.prepare_round(reply, train)

    async def prepare_round(
        self, invitation: Invitation, train: TrainingFunction | None = None
    ) -> None:
        """Download and measure until the device has something to report in its next check-in.

        `train` is called only if `profile.allows_trial`. A failed prefetch raises nothing.
        """
        state, model = self.prefetch_state, invitation.prefetch
        if state is None:
            return
        if model is None or model.digest == state.digest:
            await self._prefetcher.repeat_speed_test(state)
            return
        try:
            download = await self._prefetcher.advance_prefetch(state, model, self.files)
        except ProtocolError as error:
            _logger.info("job %s: the prefetch failed: %s", self.job_id, error)
            self.next_check_in_time = time.monotonic() + _PREFETCH_FAILURE_DELAY_SECONDS
            return
        self.next_check_in_time = time.monotonic()
        profile = self._get_profile(invitation)
        if train and download and profile.allows_trial and profile.examples_per_second is None:
            function = self.other_jobs.get_function(invitation.entry_job_id, train)
            profile = await run_trial(profile, function, download.join_chunks(), invitation)
            self._set_profile(invitation, profile)

    async def complete_assignment(
        self, assignment: Assignment, train: TrainingFunction
    ) -> RoundResult:
        """Download, train and upload. An exception in `train` aborts and then propagates."""
        train = self.other_jobs.get_function(assignment.entry_job_id, train)
        try:
            self.check_assignment(assignment)
            contents = [
                await self.download_model(model, self._get_remaining_seconds(assignment))
                for model in assignment.evaluated_models or [assignment.download]
            ]
        except ProtocolError as error:
            return await self.decline_assignment(assignment, error)
        try:
            if assignment.evaluated_models:
                update = await compute_scores(train, contents, assignment)
            else:
                update = await self._train_model(train, contents[0], assignment)
            del contents
            update = update and self.mask_update(assignment, update)
        except DeviceRefusalError as error:
            return await self.decline_assignment(assignment, error)
        except Exception:
            await self._release_assignment(assignment)
            raise
        if update is None:
            return await self.decline_assignment(assignment)
        return await self._submit_update(assignment, update)

    def check_assignment(self, assignment: Assignment) -> None:
        """Raise `RefusalError` if the assignment's secure aggregation, or its lack, is unsafe."""
        if self._secure:
            self._secure.check_assignment(assignment)
        elif assignment.secure:
            message = f"job {assignment.job_id!r} uses secure aggregation, and secure is not set"
            raise DeviceRefusalError(UNSAFE_ASSIGNMENT, message)

    def mask_update(self, assignment: Assignment, update: Update) -> Update:
        """Return what `upload_update` takes. In a plain job that is `update`."""
        if self._secure and assignment.secure:
            return self._secure.mask_update(assignment, update, self._token)
        return update

    def fit_assignment(self, assignment: Assignment) -> Assignment:
        """Return `assignment` with the `training` and `row_fractions` that fit its budget.

        Call it after the download. `training` changes only if `profile` follows the plan.
        """
        download_speed, upload_speed = self._prefetcher.get_link_speeds()
        if download_speed is None:
            return assignment
        profile = self._get_profile(assignment)
        report = profile.create_report(download_speed, upload_speed, has_example_count=True)
        return fit_training(assignment, report, time.monotonic() - self._assigned_at)

    async def _train_model(
        self, train: TrainingFunction, content: bytes, assignment: Assignment
    ) -> Update | None:
        assignment, started_at = self.fit_assignment(assignment), time.monotonic()
        if update := await compute_update(train, content, assignment):
            seconds = time.monotonic() - started_at
            profile = self._get_profile(assignment).record_training(
                update.example_count, assignment.training, seconds, update.has_read_plan
            )
            self._set_profile(assignment, profile)
        return update

    async def _submit_update(self, assignment: Assignment, update: Update) -> RoundResult:
        """Send a new update. A subclass may store it first."""
        return await self._send_update(assignment, update, None)

    async def _send_update(
        self, assignment: Assignment, update: Update, update_id: str | None, is_repeat: bool = False
    ) -> RoundResult:
        try:
            receipt = await self.upload_update(
                assignment,
                update.content,
                update.example_count,
                update_id,
                metrics=update.metrics,
                is_repeat=is_repeat,
            )
        except RefusalError as error:
            await self.abort_refused_update(assignment, error)
            return RoundResult(Outcome.REFUSED, assignment, error=error)
        except RetryableError as error:
            return RoundResult(Outcome.UNKNOWN, assignment, error=error)
        return RoundResult(Outcome.ACCEPTED, assignment, receipt)

    async def abort_refused_update(self, assignment: Assignment, error: RefusalError) -> bool:
        """Abort and return True if `error` leaves the ticket valid, which the round waits for."""
        is_valid = HTTP_STATUSES.get(cast(ErrorCode, error.code)) != HTTPStatus.CONFLICT
        if is_valid:
            await self._release_assignment(assignment)
        return is_valid

    async def check_in(
        self, *, can_evaluate: bool = False, can_prefetch: bool = False
    ) -> CheckInReply:
        """Check in now, regardless of the last retry window.

        Only with `can_evaluate` may an assignment have `evaluated_models`, and only with
        `can_prefetch` may the reply be an `Invitation`.
        """
        state = self.prefetch_state if can_prefetch else None
        report = None
        if state:
            report = state.create_report(self._get_profile(state), self.interruption_rate)
        body = msgspec.json.encode(
            CheckIn(
                self.locale,
                self.link_class,
                self.highest_version,
                self.completed_round_id,
                self._list_encodings(),
                attributes=self.attributes,
                can_evaluate=can_evaluate,
                app_version=self._app_version or "",
                routed_round_ids=self.routed_round_ids,
                can_prefetch=can_prefetch,
                ready=report,
                prefetched_digest=state.digest if state else None,
                other_job_ids=tuple(self.other_jobs.functions),
            )
        )

        async def attempt_check_in(url: str) -> CheckInReply:
            reply = await self.check_in_sender.send_check_in(url, body, state is not None)
            if isinstance(reply, Assignment):
                if reply.job_id == self.job_id:
                    self._record_version(reply.model)
                self._assigned_at = time.monotonic()
            return reply

        path = format_job_path(wire.CHECK_IN_PATH, self.job_id)
        try:
            reply = await self._client.retry_request(
                path, attempt_check_in, self._retry_timeout_seconds, is_urgent=False
            )
        except RetryableError as error:
            self.next_check_in_time = get_retry_time(error)
            raise
        self.prefetch_state = self._prefetcher.apply_reply(state, reply)
        self.next_check_in_time = time.monotonic()
        if not isinstance(reply, Pending):
            self.next_check_in_time += random.uniform(
                reply.retry.min_seconds, reply.retry.max_seconds
            )
        return reply

    async def get_latest_version(self) -> ModelVersion:
        async def attempt_read(url: str) -> ModelVersion:
            model = await self._client.send_message("GET", url, ModelVersion)
            self._record_version(model)
            return model

        path = format_job_path(wire.LATEST_VERSION_PATH, self.job_id)
        target = f"{path}?{wire.HIGHEST_VERSION_PARAMETER}={self.highest_version}"
        return await self._client.retry_request(target, attempt_read, self._retry_timeout_seconds)

    async def get_release(self) -> wire.ServedRelease:
        """Return the model that the app should use. Its number is at least `highest_release`."""

        async def attempt_read(url: str) -> wire.ServedRelease:
            reply = await self._client.send_message("GET", url, wire.ServedRelease)
            if reply.release < self.highest_release:
                message = (
                    f"highest_release is {self.highest_release}; the release is {reply.release}"
                )
                raise RetryableError(ErrorCode.VERSION_BEHIND, message)
            self.highest_release = reply.release
            return reply

        path = format_job_path(wire.RELEASED_PATH, self.job_id)
        parameters = {
            wire.HIGHEST_RELEASE_PARAMETER: self.highest_release,
            "locale": self.locale,
            "app_version": self._app_version,
            **{wire.ATTRIBUTE_PARAMETER_PREFIX + k: v for k, v in self.attributes.items()},
        }
        target = f"{path}?{urlencode({k: v for k, v in parameters.items() if v is not None})}"
        return await self._client.retry_request(target, attempt_read, self._retry_timeout_seconds)

    async def download_model(
        self, model: ModelVersion, retry_timeout_seconds: float | None = None
    ) -> bytes:
        """Return the model's safetensors bytes, after checking their size and digest."""
        return (await self.complete_download(model, retry_timeout_seconds)).join_chunks()

    async def complete_download(
        self, model: ModelVersion, retry_timeout_seconds: float | None = None
    ) -> Download:
        """Like `download_model`, without joining the chunks. A prefetch of `model` is reused."""
        if retry_timeout_seconds is None:
            retry_timeout_seconds = self._retry_timeout_seconds
        return await self._prefetcher.complete_download(model, self.files, retry_timeout_seconds)

    async def upload_update(
        self,
        assignment: Assignment,
        delta_content: Content,
        example_count: int,
        update_id: str | None = None,
        *,
        metrics: Metrics | None = None,
        is_repeat: bool = False,
    ) -> Receipt:
        """Upload a safetensors delta. To repeat a call with equal bytes, pass one `update_id`.

        `RefusalError` means that the update is not counted, and `RetryableError` that it may be.
        With `is_repeat`, the call asks for the status first, and sends only the missing bytes.
        """
        if self._secure and not assignment.secure:
            self._secure.check_plain_upload(assignment)
        update_id = select_update_id(assignment, delta_content, update_id)
        update = Update(delta_content, example_count, metrics or {})
        headers = create_upload_headers(assignment, update, update_id, self._app_version)
        deadline = self._assigned_at + assignment.remaining_seconds
        previous_upload, self._sent_upload = self._sent_upload, (assignment.ticket, update_id)
        may_be_counted = previous_upload == self._sent_upload
        try:
            return await send_upload(
                self._client,
                assignment,
                headers,
                delta_content,
                deadline,
                is_repeat,
                may_be_counted,
            )
        except RefusalError:
            self._sent_upload = previous_upload
            raise
        finally:
            self._record_completion(assignment)

    async def get_update_status(self, assignment: Assignment) -> UpdateStatus:
        return await send_ticket(self._client, "GET", assignment, self._retry_timeout_seconds)

    async def abort_update(self, assignment: Assignment) -> UpdateStatus:
        """Return `Aborted`, or the receipt of an update that is already counted."""
        self._record_completion(assignment)
        return await send_ticket(self._client, "DELETE", assignment, self._retry_timeout_seconds)

    async def decline_assignment(
        self, assignment: Assignment, error: ProtocolError | None = None
    ) -> RoundResult:
        """Abort, and ignore a failure of that request."""
        cause = error.cause if isinstance(error, DeviceRefusalError) else None
        await self._release_assignment(assignment, cause)
        return RoundResult(Outcome.DECLINED, assignment, error=error)

    async def _release_assignment(self, assignment: Assignment, cause: str | None = None) -> None:
        self._record_completion(assignment)
        # A failed abort must not replace the outcome, or the training function's exception.
        with contextlib.suppress(ProtocolError):
            await send_ticket(self._client, "DELETE", assignment, _ABORT_TIMEOUT_SECONDS, cause)

    def _list_encodings(self) -> tuple[str, ...]:
        differences = [wire.DIFFERENCE_ENCODING] if self.accepts_differences else []
        masked = [wire.MASKED_ENCODING, wire.MASKED_EXACT_ENCODING] if self._secure else []
        return *CODE_BITS, *differences, *masked

    def _get_remaining_seconds(self, assignment: Assignment) -> float:
        return max(0, self._assigned_at + assignment.remaining_seconds - time.monotonic())

    def _record_completion(self, assignment: Assignment) -> None:
        job_id, round_id = assignment.job_id, assignment.round_id
        if job_id == self.job_id:
            self.completed_round_id = max(self.completed_round_id, round_id)
        else:
            self.routed_round_ids = self.other_jobs.add_round_id(
                self.routed_round_ids, job_id, round_id, assignment.entry_job_id
            )

    def _get_profile(self, work: Assignment | Invitation | PrefetchState) -> TrainingProfile:
        return self.other_jobs.get_profile(work.entry_job_id, self.profile)

    def _set_profile(self, work: Assignment | Invitation, profile: TrainingProfile) -> None:
        if self.other_jobs.is_other_job(work.entry_job_id):
            self.other_jobs.profiles[work.entry_job_id] = profile
        else:
            self.profile = profile

    def _record_version(self, model: ModelVersion) -> None:
        if model.version < self.highest_version:
            raise RetryableError(
                ErrorCode.VERSION_BEHIND,
                f"the server has version {model.version}; "
                f"highest_version is {self.highest_version}",
            )
        self.highest_version = model.version
