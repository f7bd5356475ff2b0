"""The growth of the time budget as the model converges (journal/time-budget.md).

A short budget takes steps from slow devices, which biases a round. Later rounds erase that bias
only while the model still improves quickly.
"""

import math

from msgspec import UNSET, UnsetType

from rookfl.core.config import JobConfig
from rookfl.core.records.budgets import Convergence
from rookfl.core.records.evaluation import Evaluation
from rookfl.core.records.manifest import Manifest

# The model improves quickly while its loss falls by this fraction from the first third of the
# window to the last. One round's loss varies by about as much.
_MIN_LOSS_DECREASE = 0.02
_LOSS_WINDOW_ROUND_COUNT = 9
# Without a reported loss, it is assumed to do so for this many optimizer steps.
_FAST_STEP_COUNT = 30
# The budget grows from its minimum to its maximum in this many rounds.
_GROWTH_ROUND_COUNT = 16
# No later round corrects the last versions of a job with a `max_version`.
_FINAL_ROUND_COUNT = 5
# Only the first steps are large beside the noise of few examples (journal/shorter-rounds.md).
_MIN_MAJORITY_RATIO = 4
_FIRST_DOUBLING_INDEX, _DOUBLING_ROUND_COUNT = 11, 6


def advance_convergence(
    config: JobConfig, state: Convergence | UnsetType, evaluation: Evaluation
) -> Convergence | UnsetType:
    """Return `state` after a published round whose devices measured `evaluation`."""
    if config.privacy or "loss" not in evaluation:
        return UNSET
    state = state or Convergence()
    losses = (*state.recent_losses, evaluation["loss"].mean)[-_LOSS_WINDOW_ROUND_COUNT:]
    if len(losses) < _LOSS_WINDOW_ROUND_COUNT:
        return Convergence(state.level, losses)
    count = len(losses) // 3
    earlier, later = math.fsum(losses[:count]), math.fsum(losses[-count:])
    is_improving = earlier - later > _MIN_LOSS_DECREASE * abs(earlier)
    level = state.level + (-1 if is_improving else 1) / _GROWTH_ROUND_COUNT
    return Convergence(min(1.0, max(0.0, level)), losses)


def get_work_level(config: JobConfig, parent: Manifest) -> float:
    """Return 0 for the shortest budget and 1 for full work, in the round after `parent`."""
    is_final = config.max_version and config.max_version - parent.version <= _FINAL_ROUND_COUNT
    if is_final or config.short_round_count == 0:
        return 1.0
    if convergence := parent.learning_state.convergence:
        # The loss is noisy, so the first rises cost little time.
        return convergence.level**2
    level = (parent.optimizer_step_count - _FAST_STEP_COUNT) / _GROWTH_ROUND_COUNT
    return min(1.0, max(0.0, level))


def get_slow_group_level(work_level: float, parent_index: int) -> float:
    """The loss cannot decide this, because it omits the devices that a short round leaves out."""
    return 1.0 if parent_index >= _FAST_STEP_COUNT else work_level


def get_majority_ratio(parent_index: int) -> float:
    """Return how many minimal updates' examples the median device has time for, at work level 0."""
    doubling_count = max(0, parent_index - _FIRST_DOUBLING_INDEX) / _DOUBLING_ROUND_COUNT
    return _MIN_MAJORITY_RATIO * math.pow(2, min(doubling_count, 64))
