"""When a round that lacks its quorum stops waiting (journal/closing-from-arrivals.md).

Every assigned device holds a lease, during which it is taken to be working. A request or a byte
from the device extends it. Without a plan or `CheckIn.renews_lease`, it lasts until the deadline.
"""

import math
from collections.abc import Sequence
from itertools import chain

from rookfl.core.config import JobConfig
from rookfl.core.records.budgets import RoundArrivals, RoundBudget
from rookfl.core.records.rounds import Progress

# A lease ends at this multiple of the round's age at which the device was expected or last active.
# A device that is late sends a status request whenever its time has doubled (docs/protocol.md).
LEASE_FACTOR = 3
# A delay that has ended may recur, but must not triple the wait of every hopeless round after it.
_EARLIER_QUORUM_FACTOR = 1.25
# Late devices may still complete a round that has more of its quorum when the fleet has left.
_MAX_DEPARTED_QUORUM_SHARE = 0.9


def get_min_wait_seconds(
    config: JobConfig, budget: RoundBudget, recent: Sequence[RoundArrivals]
) -> float:
    """Return the age until which a round waits, whatever the leases are.

    It covers members without an assignment yet, and the late reports that would have completed the
    quorum of a `recent` round. So a fleet that is late and sends no request is counted too.
    """
    if budget.seconds is None:
        return math.inf
    rounds = (sorted(chain(*(group.seconds for group in item.groups))) for item in recent)
    quorum_seconds = [times[config.quorum - 1] for times in rounds if len(times) >= config.quorum]
    lease_seconds = LEASE_FACTOR * max([budget.planned_close_seconds, *quorum_seconds[-1:]])
    return max(lease_seconds, _EARLIER_QUORUM_FACTOR * max(quorum_seconds, default=0.0))


def is_quorum_unreachable(
    config: JobConfig, budget: RoundBudget, progress: Progress, working_count: int
) -> bool:
    """A round that lacks only its weight quorum publishes, so it waits for every working device."""
    lacks_weight = progress.total_weight < (budget.weight_quorum or 0)
    lacks_updates = progress.update_count + working_count < config.quorum
    return lacks_updates or (lacks_weight and not working_count)


def is_lost_to_departure(config: JobConfig, possible_count: int) -> bool:
    """After invited cohorts have left, a round's silent devices are taken to have left too.

    `possible_count` is the sum of the round's updates and each `OpenRoundStatus.retained_count`.
    """
    return possible_count < _MAX_DEPARTED_QUORUM_SHARE * config.quorum
