"""How a version mixes the default optimizer's iterate with the iterates' moving average.

The average is the more accurate model, but its gradients are outdated. So devices train a point
between the two. Usually that point is the version. If they train coarse copies, the version is the
average, and the copies extrapolate its last step to that point (journal/published-average.md).
"""

from typing import NamedTuple

# Between these steps the fraction moves to the late one, which damps the swings between
# versions. Earlier it would delay them (journal/heavy-writers.md).
_FIRST_LATE_STEP, _LAST_LATE_STEP = 30, 50
_MIN_WEIGHT = 0.08
# The trained point's step exceeds the average's by about this fraction per unit of lookahead.
_STEP_INCREASE = 0.25


class Averaging(NamedTuple):
    """The defaults are those of the current format."""

    # The average's share of the trained point.
    fraction: float = 0.65
    late_fraction: float = 0.85
    order: int = 6

    def compute_weight(self, step_number: int) -> float:
        """Return the new iterate's weight in the average."""
        return max(self.order / (self.order - 1 + step_number), _MIN_WEIGHT)

    def compute_fraction(self, step_number: int) -> float:
        progress = (step_number - _FIRST_LATE_STEP) / (_LAST_LATE_STEP - _FIRST_LATE_STEP)
        return self.fraction + (self.late_fraction - self.fraction) * min(max(progress, 0), 1)

    def compute_lookahead(self, step_number: int) -> float:
        """Return the trained point's distance from the average, in units of the average's step."""
        weight = self.compute_weight(step_number)
        return (1 - self.compute_fraction(step_number)) * (1 - weight) / weight


def compute_step_ratio(lookahead: float) -> float:
    """Return the typical size of the trained point's step, over that of the version."""
    return 1 + _STEP_INCREASE * lookahead
