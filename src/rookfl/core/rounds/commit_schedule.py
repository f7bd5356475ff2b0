"""When the owner of a shard commits its next checkpoint."""

import math

from msgspec import Struct

from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.jobs import Job

# A checkpoint is twice the size of a float32 update. It is sent at this average rate, or sooner
# once a full batch waits or uploads have paused (journal/checkpoints.md).
_CHECKPOINT_BYTES_PER_SECOND = 8 * 2**20
_MAX_COMMIT_INTERVAL_SECONDS = 4.0
_REPLACEMENT_INTERVAL_SECONDS = 1.0
_BATCH_SIZE_PER_REPLICA = 256
# The length of such a pause, as a fraction of the interval.
_PAUSE_FRACTION = 1 / 16
_MAX_PAUSE_SECONDS = 0.5
# While checkpoints exceed this share of the upload bytes, the interval and the pause are longer.
_MAX_TRAFFIC_SHARE = 0.1
_BACKOFF_FACTOR = 4
# No periodic commit starts within this part of a budget before or after its end. It would compete
# with the round's sum, or delay the commit that a secure round needs (journal/regional-rounds.md).
_RESERVED_FRACTION = 0.4
_MAX_DEFERRED_SECONDS = 5.0
# A shard whose uploads have paused commits this fraction of the budget before its end.
_LEAD_FRACTION = 0.15
# If the round stays open, the next commits follow after this fraction of it.
_OVERTIME_FRACTION = 1 / 10
# Under a budget, periodic commits only bound a receipt's delay, and every node applies each one.
_PLANNED_SECONDS_PER_MEMBER = 0.003
_MAX_PLANNED_INTERVAL_SECONDS = 1.5
# A checkpoint lists every update, so a small model's frequent commits would have a quadratic cost.
_SPACING_SECONDS_PER_UPDATE = 0.0005
_MAX_SPACING_SECONDS = 0.25
# From the close, and at most node_timeout_seconds, which is half of the wait for a seal.
_MAX_REPLICA_DELAY_SECONDS = 2.0
# A publication is expected within that delay if the previous one took at most this part of it.
_TIMELY_PUBLICATION_FRACTION = 0.8
# That delay ends at this age of the oldest uncommitted report, whose receipt is due within 6 s.
MAX_UNREPLICATED_SECONDS = 4.0
# A batch that would reach that age is committed this long before the end of the budget instead.
_RECEIPT_LEAD_SECONDS = 1.5


class CommitState(Struct, frozen=True, kw_only=True):
    """Times are on the owner's monotonic clock, and sizes are in bytes."""

    replica_count: int
    checkpoint_size: int
    # The round has started to drain, or a holder of the checkpoint is dead.
    is_urgent: bool
    has_leaving_replica: bool
    uncommitted_report_count: int
    committed_update_count: int
    update_count: int
    unreported_count: int
    transfer_count: int
    replicated_size: int
    uploaded_size: int
    batch_started_at: float
    last_transfer_at: float
    last_commit_at: float
    # The duration of the last commit that had a checkpoint.
    commit_seconds: float = 0.0
    opened_at: float = 0.0
    # None unless the round has a time budget.
    planned_close_at: float | None = None
    has_committed_quorum: bool = False
    # The shard's part of the quorum in a secure round, which closes only on committed slices.
    required_update_count: float = 0.0
    # The last checkpoint's replica will wait for `get_replica_delay`.
    delays_last_replica: bool = False


def get_commit_delay(state: CommitState, now: float) -> float | None:
    """Return the seconds until the next commit is due, or None if there is nothing to commit."""
    if state.is_urgent:
        return 0.0
    if state.uncommitted_report_count >= _BATCH_SIZE_PER_REPLICA * state.replica_count:
        return min(_defer_past_close(state, now), _get_receipt_commit_time(state)) - now
    if state.uncommitted_report_count == 0:
        # Without a delay, an unreachable replacement would cause checkpoints back to back.
        due_at = state.last_commit_at + _REPLACEMENT_INTERVAL_SECONDS
        return due_at - now if state.has_leaving_replica else None
    if state.unreported_count == 0:
        return 0.0
    byte_count = state.checkpoint_size * state.replica_count
    interval = min(byte_count / _CHECKPOINT_BYTES_PER_SECOND, _MAX_COMMIT_INTERVAL_SECONDS)
    if state.replicated_size > _MAX_TRAFFIC_SHARE * state.uploaded_size:
        interval *= _BACKOFF_FACTOR
    due_at = state.batch_started_at + min(interval, _MAX_COMMIT_INTERVAL_SECONDS)
    if state.planned_close_at is not None:
        seconds = _PLANNED_SECONDS_PER_MEMBER * (state.update_count + state.unreported_count)
        due_at = max(due_at, state.batch_started_at + min(seconds, _MAX_PLANNED_INTERVAL_SECONDS))
        if state.required_update_count and not state.has_committed_quorum:
            due_at = _fit_to_secure_close(state, state.planned_close_at, due_at)
        due_at = min(_defer_past_close(state, max(due_at, now)), _get_receipt_commit_time(state))
    # An abort alone does not justify an early checkpoint.
    if state.transfer_count == 0 and state.update_count > state.committed_update_count:
        pause_seconds = min(_PAUSE_FRACTION * interval, _MAX_PAUSE_SECONDS)
        due_at = min(due_at, state.last_transfer_at + pause_seconds)
    spacing = min(_SPACING_SECONDS_PER_UPDATE * state.committed_update_count, _MAX_SPACING_SECONDS)
    return max(due_at, state.last_commit_at + spacing) - now


def get_replica_delay(job: Job, timeout_seconds: float) -> float:
    """Return the seconds from a plain round's close until its last checkpoints are replicated.

    Their traffic would delay the sum, and the publication makes them obsolete. If that is likely
    to be late, they wait only for the sum, to precede the seal (journal/round-bytes.md).
    """
    delay_seconds = min(timeout_seconds, _MAX_REPLICA_DELAY_SECONDS)
    previous = next((r for r in reversed(job.ended_rounds) if r.evaluation_id is None), None)
    if previous and previous.phase is Phase.PUBLISHED and previous.closed_at is not None:
        publication_seconds = previous.phase_started_at - previous.closed_at
        if publication_seconds <= _TIMELY_PUBLICATION_FRACTION * delay_seconds:
            return delay_seconds
    return delay_seconds / 2


def _defer_past_close(state: CommitState, due_at: float) -> float:
    """A plain round closes on received updates, and its last checkpoint then commits them."""
    if state.planned_close_at is None or state.required_update_count:
        return due_at
    reserved_seconds = _RESERVED_FRACTION * (state.planned_close_at - state.opened_at)
    if due_at < state.planned_close_at - reserved_seconds:
        return due_at
    latest_at = state.batch_started_at + _MAX_DEFERRED_SECONDS
    return max(due_at, min(state.planned_close_at + reserved_seconds, latest_at))


def _get_receipt_commit_time(state: CommitState) -> float:
    """Return when to commit a batch that is too old to wait for the publication, or infinity."""
    if state.planned_close_at is None or not state.delays_last_replica:
        return math.inf
    replica_at = state.planned_close_at + _MAX_REPLICA_DELAY_SECONDS
    is_too_old = state.batch_started_at + MAX_UNREPLICATED_SECONDS < replica_at
    return state.planned_close_at - _RECEIPT_LEAD_SECONDS if is_too_old else math.inf


def _fit_to_secure_close(state: CommitState, close_at: float, due_at: float) -> float:
    if state.committed_update_count < state.required_update_count <= state.update_count:
        return state.batch_started_at
    round_seconds = close_at - state.opened_at
    if due_at < close_at - _RESERVED_FRACTION * round_seconds:
        return due_at
    overtime_at = max(close_at, state.last_commit_at + state.commit_seconds)
    overtime_at += _OVERTIME_FRACTION * (overtime_at - state.opened_at)
    if state.last_commit_at < (lead_at := close_at - _LEAD_FRACTION * round_seconds):
        # A small shard can end below its part by chance.
        quiet_at = state.last_transfer_at + _OVERTIME_FRACTION * round_seconds
        overtime_at = min(overtime_at, max(lead_at, quiet_at))
    return min(overtime_at, state.batch_started_at + _MAX_COMMIT_INTERVAL_SECONDS)
