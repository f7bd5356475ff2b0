"""One upload with its retries, which never let a round count two updates of a device."""

import math
import secrets
import time
from typing import cast

import msgspec

from rookfl.client.http.failover import Content, FailoverClient
from rookfl.client.training import Update, check_metric_ranges, select_metrics
from rookfl.protocol import device as wire
from rookfl.protocol.device import Aborted, Assignment, Missing, Receipt, UpdateStatus
from rookfl.protocol.encodings import parse_quantization, select_quantized_tensors
from rookfl.protocol.errors import (
    CONCLUSIVE_CODES,
    ErrorCode,
    RefusalError,
    RetryableError,
    UnavailableError,
)
from rookfl.protocol.secure.masks import get_packed_size
from rookfl.protocol.secure.reports import read_update_id
from rookfl.tensors import get_header, get_tensor_entries
from rookfl.tensors.quantization import get_blocks_shape
from rookfl.tensors.sampling import allocate_sample_sizes

# An update that arrived in time can be committed after the deadline, while the round drains.
_OUTCOME_GRACE_SECONDS = 15.0
# msgspec accepts unions, which `type[T]` cannot express.
_UPDATE_STATUS_TYPE = cast(type[UpdateStatus], UpdateStatus)


def predict_upload_size(assignment: Assignment, model_content: bytes) -> int:
    """Return the bytes of the update's values, without its header. No value affects them."""
    if assignment.secure:
        return get_packed_size(assignment.secure.descriptor)
    shapes = {name: entry.shape for name, entry in get_tensor_entries(model_content).items()}
    if quantization := parse_quantization(get_header(model_content)):
        shapes |= quantization.shapes
    shapes = {name: shapes[name] for name in shapes.keys() - set(assignment.frozen_tensors)}
    sizes = {name: 4 * math.prod(shape) for name, shape in shapes.items()}
    if (encoding := assignment.upload_encoding) != "float32":
        shapes = select_quantized_tensors(shapes, assignment.exact_tensors)
        sizes |= {n: math.prod(get_blocks_shape(math.prod(s), encoding)) for n, s in shapes.items()}
        sizes |= allocate_sample_sizes(shapes, encoding, assignment.row_fractions[1])
    return sum(sizes.values())


def select_update_id(assignment: Assignment, content: Content, update_id: str | None) -> str:
    if assignment.secure:
        if isinstance(content, bytes) and (report_id := read_update_id(content)):
            return report_id
        raise ValueError("the job uses secure aggregation; expected the content of mask_update")
    if assignment.evaluated_models:
        return wire.SCORES_UPDATE_ID
    return update_id or secrets.token_hex(16)


def create_upload_headers(
    assignment: Assignment, update: Update, update_id: str, app_version: str | None
) -> dict[str, str]:
    headers = {
        wire.TICKET_HEADER: assignment.ticket,
        wire.UPDATE_ID_HEADER: update_id,
        wire.BASE_VERSION_HEADER: str(assignment.model.version),
        wire.BASE_DIGEST_HEADER: assignment.model.digest,
        wire.EXAMPLE_COUNT_HEADER: str(update.example_count),
    }
    if app_version:
        headers[wire.APP_VERSION_HEADER] = app_version
    if assignment.secure:
        return headers
    if values := check_metric_ranges(select_metrics(update.metrics, assignment), assignment):
        headers[wire.METRICS_HEADER] = msgspec.json.encode(values).decode()
    return headers


async def send_upload(
    client: FailoverClient,
    assignment: Assignment,
    upload_headers: dict[str, str],
    content: Content,
    deadline: float,
    is_repeat: bool,
    may_be_counted: bool = False,
) -> Receipt:
    """Send `content` until its outcome is known. `deadline` is the round's, in monotonic time.

    With `may_be_counted`, an earlier call has sent the same update ID and was not refused.
    """
    update_id = upload_headers[wire.UPDATE_ID_HEADER]
    ticket_headers = {wire.TICKET_HEADER: assignment.ticket}
    has_unknown_attempt = is_repeat

    async def attempt_upload(url: str) -> Receipt:
        nonlocal has_unknown_attempt
        headers, body = upload_headers, content
        # A status request costs less than a body that is already counted or too late.
        if has_unknown_attempt or time.monotonic() >= deadline:
            status = await client.send_message("GET", url, _UPDATE_STATUS_TYPE, ticket_headers)
            if receipt := _match_receipt(status, update_id):
                return receipt
            if isinstance(status, Missing) and status.update_id == update_id:
                headers = {**headers, wire.UPLOAD_OFFSET_HEADER: str(status.received_size)}
                body = _skip_bytes(body, status.received_size)
        try:
            return await client.send_message("PUT", url, Receipt, headers, body)
        except RetryableError:
            has_unknown_attempt = True
            raise

    timeout_seconds = max(0, deadline - time.monotonic()) + _OUTCOME_GRACE_SECONDS
    try:
        return await client.retry_request(assignment.update_url, attempt_upload, timeout_seconds)
    except RefusalError as error:
        # Another process may have sent the update ID, and no server can tell any more.
        may_be_counted |= has_unknown_attempt or error.code == ErrorCode.OUTCOME_EXPIRED
        if may_be_counted and error.code not in CONCLUSIVE_CODES:
            raise UnavailableError(
                f"an upload has an unknown outcome, and its retry was refused with {error}"
            ) from error
        raise


async def send_ticket(
    client: FailoverClient,
    method: str,
    assignment: Assignment,
    timeout_seconds: float,
    abort_cause: str | None = None,
) -> UpdateStatus:
    """Ask for the update's status with GET, or abort it with DELETE."""
    headers = {wire.TICKET_HEADER: assignment.ticket}
    if abort_cause:
        headers[wire.ABORT_CAUSE_HEADER] = abort_cause
    return await client.fetch_message(
        method, assignment.update_url, _UPDATE_STATUS_TYPE, timeout_seconds, headers
    )


def _skip_bytes(content: Content, byte_count: int) -> Content:
    if isinstance(content, bytes):
        return content[byte_count:]
    remaining_buffers = []
    for buffer in content:
        view = memoryview(buffer).cast("B")
        remaining_buffers.append(view[byte_count:])
        byte_count = max(0, byte_count - len(view))
    return remaining_buffers


def _match_receipt(status: UpdateStatus, update_id: str) -> Receipt | None:
    """Return the receipt of `update_id`, or None if the ticket still accepts an upload."""
    if isinstance(status, Aborted):
        raise status.create_error()
    if not isinstance(status, Receipt):
        return None
    if status.update_id != update_id:
        raise RefusalError(
            ErrorCode.ALREADY_SUBMITTED,
            f"the round counts update {status.update_id} for this ticket, not {update_id}",
        )
    return status
