"""A device's uploads and aborts."""

import contextlib
from http import HTTPStatus
from typing import cast

from rookfl.client.device.state import DeviceState
from rookfl.client.http.failover import (
    Content,
)
from rookfl.client.results import DeviceRefusalError, Outcome, RoundResult
from rookfl.client.training import Metrics, Update
from rookfl.client.uploads import create_upload_headers, select_update_id, send_ticket, send_upload
from rookfl.protocol.device import (
    Assignment,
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

# An automatic abort only lets the round close sooner, so it does not justify a long wait.
_ABORT_TIMEOUT_SECONDS = 5.0


class DeviceUploads(DeviceState):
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

    async def abort_refused_update(self, assignment: Assignment, error: RefusalError) -> bool:
        """Abort and return True if `error` leaves the ticket valid, which the round waits for."""
        is_valid = HTTP_STATUSES.get(cast(ErrorCode, error.code)) != HTTPStatus.CONFLICT
        if is_valid:
            await self._release_assignment(assignment)
        return is_valid

    async def decline_assignment(
        self, assignment: Assignment, error: ProtocolError | None = None
    ) -> RoundResult:
        """Abort, and ignore a failure of that request."""
        cause = error.cause if isinstance(error, DeviceRefusalError) else None
        await self._release_assignment(assignment, cause)
        return RoundResult(Outcome.DECLINED, assignment, error=error)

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

    async def _release_assignment(self, assignment: Assignment, cause: str | None = None) -> None:
        self._record_completion(assignment)
        # A failed abort must not replace the outcome, or the training function's exception.
        with contextlib.suppress(ProtocolError):
            await send_ticket(self._client, "DELETE", assignment, _ABORT_TIMEOUT_SECONDS, cause)
