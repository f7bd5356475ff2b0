"""The timer after which an evaluation that lacks devices fails, which a new leader continues."""

# A shorter shortage is not stored, so that one that comes and goes causes few writes.
_MIN_STORED_SECONDS = 3.0


class ShortageTimer:
    """All times are on the cluster clock. `stored_time` is the start under an earlier leader.

    A failover disperses the candidates. So that start counts if the shortage is observed again
    before `expiry_time`, and it leaves the other candidates `return_seconds` to follow.
    """

    def __init__(
        self, stored_time: float | None, expiry_time: float, return_seconds: float
    ) -> None:
        self.stored_time = stored_time
        self._expiry_time = expiry_time
        self._return_seconds = return_seconds
        self._observed_at: float | None = None

    def observe_shortage(self, timeout_seconds: float | None, now: float) -> bool:
        """Return whether the shortage has lasted `timeout_seconds`. None means no shortage."""
        if timeout_seconds is None:
            if self._observed_at is not None or now > self._expiry_time:
                self.stored_time = None
            self._observed_at = None
            return False
        if self._observed_at is None:
            self._observed_at = now
        started_at = self._observed_at if self.stored_time is None else self.stored_time
        if now >= started_at + _MIN_STORED_SECONDS:
            self.stored_time = started_at
        return_time = self._observed_at + min(self._return_seconds, timeout_seconds)
        return now >= max(started_at + timeout_seconds, return_time)
