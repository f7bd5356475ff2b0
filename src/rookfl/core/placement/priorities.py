"""How long a job waits between its rounds, to leave cores to others (journal/job-priority.md).

A round in progress is never slowed down, because its devices would miss their deadline.
"""

# A delayed job still opens a round this soon after its last one, so it does not starve.
MAX_DELAY_SECONDS = 30.0

# The nodes report a change of the load only several seconds later.
_PRESSURE_INCREASE = 0.25
_PRESSURE_DECREASE = 0.125


def advance_pressure(pressure: float, is_contended: bool) -> float:
    """Call once per round. The result is the fraction of the full delay that applies."""
    change = _PRESSURE_INCREASE if is_contended else -_PRESSURE_DECREASE
    return min(1.0, max(0.0, pressure + change))


def compute_delay(pressure: float, priority_ratio: float, round_seconds: float) -> float:
    """At a `pressure` of 1, the job has a round open for the fraction `1 / priority_ratio`."""
    return pressure * min(MAX_DELAY_SECONDS, max(0.0, priority_ratio - 1) * round_seconds)
