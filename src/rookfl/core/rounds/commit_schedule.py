"""When the owner of a shard commits its next checkpoint."""

from msgspec import Struct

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
# The commit that lets a round close starts this much earlier: the larger of a fraction of the
# round and a multiple of the last commit's duration (journal/increments.md).
_LEAD_FRACTION, _LEAD_FACTOR = 0.15, 1.3
# If the round stays open, the next commits follow after this fraction of it.
_OVERTIME_FRACTION = 1 / 14
# A checkpoint lists every update, so a small model's frequent commits would have a quadratic cost.
_SPACING_SECONDS_PER_UPDATE = 0.0005
_MAX_SPACING_SECONDS = 0.25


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


def get_commit_delay(state: CommitState, now: float) -> float | None:
    """Return the seconds until the next commit is due, or None if there is nothing to commit."""
    batch_size = _BATCH_SIZE_PER_REPLICA * state.replica_count
    if state.is_urgent or state.uncommitted_report_count >= batch_size:
        return 0.0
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
        due_at = _fit_to_close(state, state.planned_close_at, due_at)
    # An abort alone does not justify an early checkpoint.
    if state.transfer_count == 0 and state.update_count > state.committed_update_count:
        pause_seconds = min(_PAUSE_FRACTION * interval, _MAX_PAUSE_SECONDS)
        due_at = min(due_at, state.last_transfer_at + pause_seconds)
    spacing = min(_SPACING_SECONDS_PER_UPDATE * state.committed_update_count, _MAX_SPACING_SECONDS)
    return max(due_at, state.last_commit_at + spacing) - now


def _fit_to_close(state: CommitState, close_at: float, due_at: float) -> float:
    """A round closes only once the loss of one failure domain would leave it a quorum."""
    if state.has_committed_quorum:
        return due_at
    round_seconds = close_at - state.opened_at
    lead_at = close_at - max(_LEAD_FRACTION * round_seconds, _LEAD_FACTOR * state.commit_seconds)
    if state.last_commit_at >= lead_at:
        overtime_at = max(close_at, state.batch_started_at)
        return min(due_at, overtime_at + _OVERTIME_FRACTION * (overtime_at - state.opened_at))
    # A commit shortly before that one would save the devices little time.
    interval = max(due_at - state.batch_started_at, 2 * state.commit_seconds)
    return due_at if due_at < lead_at - interval / 2 else lead_at
