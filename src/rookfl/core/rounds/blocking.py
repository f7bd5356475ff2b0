"""Why a job cannot proceed, and when its work is retried (journal/job-isolation.md)."""

from collections.abc import Mapping, Sequence

from rookfl.core.records.rounds import Round

# A reason is stored in the job record or in a heartbeat.
_MAX_REASON_LENGTH = 450
_MIN_RETRY_SECONDS = 0.05
_MAX_RETRY_SECONDS = 30.0
_RETRY_FRACTION = 0.25


class JobBlockedError(Exception):
    """The job cannot proceed until the condition in the message ends."""


def get_retry_seconds(failing_seconds: float) -> float:
    """Return the backoff of an operation that has failed for `failing_seconds`.

    It grows exponentially with the attempts, and prolongs an outage by at most a quarter.
    """
    return min(max(_MIN_RETRY_SECONDS, _RETRY_FRACTION * failing_seconds), _MAX_RETRY_SECONDS)


def format_reason(text: str) -> str:
    """Return `text` as one line of printable ASCII with a bounded length."""
    characters = (c if " " <= c <= "~" else ascii(c)[1:-1] for c in text[:_MAX_REASON_LENGTH])
    return "".join(characters)[:_MAX_REASON_LENGTH]


def find_persistent_reason(
    blocked_reason: str | None,
    ended_rounds: Sequence[Round],
    aggregator_failures: Mapping[str, str],
    aggregator_count: int,
) -> str | None:
    """Return why a job is blocked although the leader's last step succeeded.

    `aggregator_failures` has the job's errors on ready aggregators, by node name.
    """
    # The shards of a single failing aggregator move, and the job proceeds.
    if aggregator_failures and len(aggregator_failures) >= min(2, aggregator_count):
        return format_reason("{}: {}".format(*min(aggregator_failures.items())))
    # Only the next round can show whether the error that abandoned the last one has ended.
    if ended_rounds and blocked_reason == ended_rounds[-1].abandon_reason:
        return blocked_reason
    return None
