"""A coordinator's copy of the monitoring records. No I/O and no clock."""

from rookfl.core.rounds.jobs import Job
from rookfl.node.monitoring.activity import (
    MAX_ATTEMPT_COUNT,
    Activity,
    Attempt,
    AttemptKey,
    Event,
    list_expired_attempts,
    merge_attempts,
)

MAX_EVENT_COUNT = 200


class ActivityStore:
    """`sequence` rises with every change, so that a peer fetches only what it lacks."""

    def __init__(self) -> None:
        self.sequence = 0
        self.attempts: dict[AttemptKey, Attempt] = {}
        self.events: dict[str, Event] = {}
        self._changed_at: dict[AttemptKey | str, int] = {}

    def merge_activity(self, activity: Activity) -> None:
        for attempt_key, attempt in activity.attempts.items():
            self.merge_attempt(attempt_key, attempt)
        for event_key, event in activity.events.items():
            self.merge_event(event_key, event)

    def merge_attempt(self, key: AttemptKey, attempt: Attempt) -> None:
        merged = merge_attempts(self.attempts.get(key, Attempt()), attempt)
        if merged != self.attempts.get(key):
            self._discard_attempt(key)
            self.attempts[key] = merged
            self._record_change(key)
        if len(self.attempts) > MAX_ATTEMPT_COUNT:
            self._discard_attempt(next(iter(self.attempts)))

    def merge_event(self, key: str, event: Event) -> None:
        """Keep the earliest observation: an observer that was cut off notices a change late."""
        if key not in self.events or event.cluster_time < self.events[key].cluster_time:
            self.events[key] = event
            self._record_change(key)
        if len(self.events) > MAX_EVENT_COUNT:
            oldest = min(self.events, key=lambda name: self.events[name].unix_time)
            del self.events[oldest], self._changed_at[oldest]

    def discard_old_attempts(self, job_id: str, before: Job | None, after: Job | None) -> None:
        for key in list_expired_attempts(before, after):
            self._discard_attempt(key)

    def get_activity(self, sequence: int) -> Activity:
        """Return the records that changed after `sequence`."""
        changed_at = self._changed_at
        return Activity(
            self.sequence,
            {key: attempt for key, attempt in self.attempts.items() if changed_at[key] > sequence},
            {key: event for key, event in self.events.items() if changed_at[key] > sequence},
        )

    def _discard_attempt(self, key: AttemptKey) -> None:
        self.attempts.pop(key, None)
        self._changed_at.pop(key, None)

    def _record_change(self, key: AttemptKey | str) -> None:
        self.sequence += 1
        self._changed_at[key] = self.sequence
