"""The sizes of a phone's downloads on the virtual clock (journal/difference-downloads.md)."""

import math
from typing import TYPE_CHECKING

from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import ReadyReport
from rookfl.core.rounds import downloads

if TYPE_CHECKING:
    from rookfl.simulator.virtual.timeline import Timeline

_PLAIN_BITS = 8.25
# Per value, as measured on the large preset around its 24th version.
_FAR_PREVIEW_BITS = 3.1
_CATCH_UP_BITS = 2.3
# The first cohorts prefetch the compressed plain copy of version 0.
_FIRST_COHORT_COUNT, _FIRST_PREFETCH_BITS = 3, 7.3


class VirtualDownloads:
    """Of one round, for a model whose plain copy has `plain_size` bytes."""

    def __init__(self, config: JobConfig, plain_size: int, timeline: "Timeline") -> None:
        self.plain_size = self.slow_size = self._fast_size = plain_size
        self.prefetch_size: float = plain_size
        self.model_size, self._round_seconds = round(plain_size * 32 / _PLAIN_BITS), math.inf
        round_count, spacing = len(timeline.ended_rounds), timeline.copy_spacing
        if downloads.has_differences(config):
            bits = _FIRST_PREFETCH_BITS if round_count < _FIRST_COHORT_COUNT else _FAR_PREVIEW_BITS
            self.prefetch_size = plain_size * bits / _PLAIN_BITS
            self.slow_size = self._fast_size = 0
        if downloads.has_differences(config) and spacing is not None:
            self._round_seconds = timeline.now - timeline.ended_rounds[-1].opened_at
            self.slow_size, self._fast_size = (
                downloads.estimate_difference_size(self.model_size, spacing, preview)
                for preview in (downloads.NEAR_PREVIEW, downloads.FAR_PREVIEW)
            )
        elif round_count:
            self.slow_size = self._fast_size = plain_size
        else:
            # The first cohort has prefetched the version that it trains.
            self._fast_size = 0

    def get_sizes(self, can_prefetch: bool, report: ReadyReport | None) -> tuple[float, float]:
        """Return the bytes of a phone's catch-up, and of its download once the round opens."""
        if not can_prefetch:
            return 0, self.plain_size
        if report and downloads.is_catch_up_useful(
            self.model_size, report.download_bytes_per_second, self._round_seconds, math.inf
        ):
            return self.plain_size * _CATCH_UP_BITS / _PLAIN_BITS, self.slow_size
        return 0, self._fast_size
