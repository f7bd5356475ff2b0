"""The participation limit: the devices that the next round must not count."""

from collections.abc import Collection
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from rookfl.core.devices.selection import DEVICE_TAG_SIZE


@dataclass(frozen=True)
class RecentParticipants:
    """The device tags of the last published rounds, oldest first, and their number per round.

    Two devices with one tag share a limit, so a collision never weakens the guarantee.
    """

    tags: NDArray[np.int64]
    counts: NDArray[np.int64]

    def find_excluded(self, pseudonyms: Collection[bytes]) -> NDArray[np.bool_]:
        """Return for each pseudonym whether its device is a recent participant."""
        tags, known = _extract_tags(pseudonyms), self._sorted_tags
        excluded: NDArray[np.bool_] = known.searchsorted(tags) < known.searchsorted(tags, "right")
        return excluded

    def add_round(self, pseudonyms: Collection[bytes], separation: int) -> "RecentParticipants":
        """Add a round, and forget those that are `separation` rounds before the next one."""
        tags = np.append(self.tags, _extract_tags(pseudonyms))
        counts = np.append(self.counts, len(pseudonyms))
        expired_count = max(0, len(counts) - (separation - 1))
        return RecentParticipants(tags[counts[:expired_count].sum() :], counts[expired_count:])

    def add_earlier_round(self, pseudonyms: Collection[bytes]) -> "RecentParticipants":
        tags = np.append(_extract_tags(pseudonyms), self.tags)
        return RecentParticipants(tags, np.append(len(pseudonyms), self.counts))

    @cached_property
    def _sorted_tags(self) -> NDArray[np.int64]:
        return np.sort(self.tags)


def _extract_tags(pseudonyms: Collection[bytes]) -> NDArray[np.int64]:
    return np.frombuffer(b"".join(name[-DEVICE_TAG_SIZE:] for name in pseudonyms), "<i8")
