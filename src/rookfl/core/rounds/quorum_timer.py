"""The timer behind `selection_timeout_seconds`, which a new leader continues."""

import math

from rookfl.core.config import JobConfig
from rookfl.core.rounds.opening import update_quorum_time

_STORED_STEP_SECONDS = 3.0


class QuorumTimer:
    """`stored_seconds` is the wait under earlier leaders.

    A failover disperses the candidates. So that wait counts if a quorum returns within the timeout,
    and it leaves the other candidates `return_seconds` to follow.
    """

    def __init__(self, stored_seconds: float, return_seconds: float, now: float) -> None:
        self.reached_at: float | None = None
        self._inherited_seconds = stored_seconds
        self._return_seconds = return_seconds
        self._started_at = now

    def observe_candidates(self, config: JobConfig, candidate_count: int, now: float) -> float:
        """Update `reached_at`, and return the seconds to store for the next leader."""
        max_seconds = max(0.0, config.selection_timeout_seconds - self._return_seconds)
        if now > self._started_at + config.selection_timeout_seconds:
            self._inherited_seconds = 0.0
        self.reached_at = update_quorum_time(config, candidate_count, self.reached_at, now)
        if self.reached_at is None:
            return self._inherited_seconds
        self.reached_at -= min(self._inherited_seconds, max_seconds)
        self._inherited_seconds = 0.0
        step_count = math.floor(round((now - self.reached_at) / _STORED_STEP_SECONDS, 3))
        return min(step_count * _STORED_STEP_SECONDS, max_seconds)
