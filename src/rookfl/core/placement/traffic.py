"""Rates and utilizations from samples of a host's counters."""

import itertools
import math
from collections import deque
from typing import NamedTuple

SAMPLE_SECONDS = 0.1
UTILIZATION_SECONDS = 10.0
# A rate limiter lets a short burst pass, so a link's rate is a mean over this many samples.
RATE_SAMPLE_COUNT = 3
# A link is assumed to carry this many bytes per second, so an idle one is not fully utilized.
MIN_LINK_RATE = 8e6
# A busier event loop limits the rate and delays pings, also on a healthy link.
BUSY_CPU_UTILIZATION = 0.8
# This many intervals make a second.
SUSTAINED_SAMPLE_COUNT = 10

# A full link sends this fraction of its highest sustained rate, in each half of the last second.
_FULL_FRACTION = 0.8
# A queue can have other causes. A link was not full if it then sustains this multiple of its rate.
_REFUTING_FACTOR = 1.3
_PEAK_INTERVAL_SECONDS = 60.0
_PEAK_INTERVAL_COUNT = 10


class Sample(NamedTuple):
    """Every field is cumulative."""

    time: float
    sent_bytes: int
    received_bytes: int
    busy_seconds: float


class Rates(NamedTuple):
    send: float = 0.0
    receive: float = 0.0


class _RecentPeaks:
    def __init__(self) -> None:
        # By the index of an interval of `_PEAK_INTERVAL_SECONDS`.
        self._peaks: dict[int, Rates] = {}

    def add_rates(self, rates: Rates, now: float) -> None:
        index = int(now // _PEAK_INTERVAL_SECONDS)
        self._peaks[index] = _get_maximum([rates, self._peaks.get(index, Rates())])
        for key in [key for key in self._peaks if key <= index - _PEAK_INTERVAL_COUNT]:
            del self._peaks[key]

    def get_rates(self) -> Rates:
        return _get_maximum(list(self._peaks.values()))


class TrafficHistory:
    def __init__(self, first: Sample) -> None:
        self._samples = deque([first], maxlen=round(UTILIZATION_SECONDS / SAMPLE_SECONDS))
        self._peaks = _RecentPeaks()
        self._sustained_peaks = _RecentPeaks()
        self._full_at, self._full_rate = -math.inf, 0.0

    def add_sample(self, sample: Sample) -> None:
        samples = self._samples
        self._peaks.add_rates(_compute_rates(samples[-1], sample), sample.time)
        if len(samples) >= SUSTAINED_SAMPLE_COUNT:
            rates = _compute_rates(samples[-SUSTAINED_SAMPLE_COUNT], sample)
            self._sustained_peaks.add_rates(rates, sample.time)
        samples.append(sample)

    def get_link_rates(self) -> Rates:
        """Return the highest rates of the last minutes, which bound the link's from below."""
        return self._peaks.get_rates()

    def detect_full_link(self, is_queueing: bool) -> bool:
        """Devices at their own links' rates also cause a steady rate, but no queue."""
        samples, peak = self._samples, self._sustained_peaks.get_rates().send
        if not is_queueing or peak < MIN_LINK_RATE:
            return False
        ends = [samples[-1 - index * SUSTAINED_SAMPLE_COUNT // 2] for index in (2, 1, 0)]
        if self.compute_cpu_utilization(ends[0].time) > BUSY_CPU_UTILIZATION:
            return False
        rates = itertools.starmap(_compute_rates, itertools.pairwise(ends))
        if is_full := all(item.send >= _FULL_FRACTION * peak for item in rates):
            self._full_at, self._full_rate = samples[-1].time, peak
        return is_full

    def get_send_capacity(self) -> float:
        """Return `NodeHealth.send_capacity`."""
        age_seconds = self._samples[-1].time - self._full_at
        is_recent = age_seconds < _PEAK_INTERVAL_COUNT * _PEAK_INTERVAL_SECONDS
        peak = self._sustained_peaks.get_rates().send
        return peak if is_recent and peak < _REFUTING_FACTOR * self._full_rate else 0.0

    def compute_peak_rates(self, start_time: float, sample_count: int = 1) -> Rates:
        """Return the highest means over `sample_count` consecutive intervals."""
        samples = self._list_samples(start_time)
        pairs = zip(samples, samples[sample_count:], strict=False)
        return _get_maximum(list(itertools.starmap(_compute_rates, pairs)))

    def compute_mean_rates(self, start_time: float) -> Rates:
        samples = self._list_samples(start_time)
        return _compute_rates(samples[0], samples[-1])

    def compute_link_utilization(self, start_time: float, peaks: Rates | None = None) -> float:
        """By default `peaks` are those of the stored samples, which follow a link that slows."""
        peaks = peaks or self.compute_peak_rates(-math.inf, RATE_SAMPLE_COUNT)
        pairs = zip(self.compute_mean_rates(start_time), peaks, strict=True)
        return max(mean / max(peak, MIN_LINK_RATE) for mean, peak in pairs)

    def compute_cpu_utilization(self, start_time: float) -> float:
        samples = self._list_samples(start_time)
        first, last = samples[0], samples[-1]
        return (last.busy_seconds - first.busy_seconds) / max(last.time - first.time, 1.0)

    def _list_samples(self, start_time: float) -> list[Sample]:
        return [item for item in self._samples if item.time >= start_time] or [self._samples[-1]]


def _compute_rates(first: Sample, last: Sample) -> Rates:
    seconds = max(last.time - first.time, SAMPLE_SECONDS)
    return Rates(
        (last.sent_bytes - first.sent_bytes) / seconds,
        (last.received_bytes - first.received_bytes) / seconds,
    )


def _get_maximum(rates: list[Rates]) -> Rates:
    return Rates(*map(max, zip(Rates(), *rates, strict=True)))
