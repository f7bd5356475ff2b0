"""Detects harm to devices that the trimmed means omit, by counting the far worse reports.

However false a report is, it adds one to a count. A tail is the reports of a group that are worse
than a multiple of its recent level.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from rookfl.core.quality.representation import Values

# The share of all reports that may be false.
_MAX_FALSE_SHARE = 0.1
# A version with a larger increase is not named as the last good one.
_MAX_GOOD_INCREASE = 0.03
# The estimate of a shift is too low by up to this share, because it subtracts a sampling bias.
_SHIFT_MARGIN = 0.05
_STANDARD_ERROR_COUNT = 3
# The start of each tail, above the recent level.
_TAIL_LEVELS = np.log([2, 4, 8, 32])
# A report counts as harmed only this far into a tail, so that a small change of many adds nothing.
_LEVEL_MARGIN = math.log(1.5)
# A stored share is a multiple of the inverse.
_SHARE_SCALE = 2000


class Distribution(NamedTuple):
    """One group's reports, by octave."""

    levels: Values
    # The first row has the shares of the reports, and the second those of their weight. Dropout
    # changes only the first, and a false example count only the second.
    shares: Values
    device_count: int

    def compute_tail_shares(self, recent_level: float) -> Values:
        """Return both kinds of share, by tail. Levels count as uniform within an octave."""
        distances = self.levels[:, None] - recent_level - _TAIL_LEVELS
        return np.asarray(self.shares @ np.clip(0.5 + distances / math.log(2), 0, 1))

    def compute_harm(self, recent_level: float) -> tuple[float, float]:
        """Return the number of reports in the first tail, and their mean level."""
        shares = self.shares[0] * (self.levels > recent_level + _TAIL_LEVELS[0])
        total = float(shares.sum())
        return total * self.device_count, float(shares @ self.levels) / (total or 1)


class TailHistory(NamedTuple):
    recent_level: float
    # The result of `advance_tail_shares`.
    stored_shares: Sequence[int]

    @property
    def shares(self) -> Values:
        return np.array(self.stored_shares, np.float64).reshape(2, -1) / _SHARE_SCALE


class TailVerdict(NamedTuple):
    is_worse: bool
    is_steady: bool


def advance_tail_shares(
    distribution: Distribution, recent_level: float, history: TailHistory | None, rate: float
) -> tuple[int, ...]:
    """Return the recent shares of the tails of `recent_level`. This round has the weight `rate`."""
    shares = distribution.compute_tail_shares(recent_level)
    if history:
        # The tails move with the recent level, so only a change at the earlier level is smoothed.
        increase = distribution.compute_tail_shares(history.recent_level) - history.shares
        shares = np.clip(shares - (1 - rate) * increase, 0, 1)
    return tuple(round(_SHARE_SCALE * share) for share in shares.ravel().tolist())


def compare_tails(
    groups: Iterable[tuple[Distribution, TailHistory]], device_count: int, shifted_share: float
) -> TailVerdict:
    """`device_count` includes the reports of groups without a history.

    `shifted_share` of the reports have replaced those of other locales, and may be in any tail.
    """
    current, recent = np.zeros((2, 2, len(_TAIL_LEVELS)))
    for distribution, history in groups:
        group_share = distribution.device_count / device_count
        current += group_share * distribution.compute_tail_shares(
            history.recent_level + _LEVEL_MARGIN
        )
        recent += group_share * history.shares
    error = np.sqrt(np.abs(current * (1 - current) + recent * (1 - recent)) / device_count)
    lower_bound = float((current - recent - _STANDARD_ERROR_COUNT * error).min(axis=0).max())
    is_worse = lower_bound > max(_MAX_FALSE_SHARE, shifted_share + _SHIFT_MARGIN)
    return TailVerdict(is_worse, lower_bound <= shifted_share + _MAX_GOOD_INCREASE)
