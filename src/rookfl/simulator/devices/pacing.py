"""The speed of a phone's link over time, and transfers at that speed."""

import functools
import math
from collections.abc import AsyncIterator
from dataclasses import dataclass
from random import Random

from rookfl.simulator.devices.clock import PhoneClock

_CHUNK_SECONDS = 0.5
_MAX_CHUNK_BYTES = 256 * 2**10


@functools.lru_cache(maxsize=4096)
def _draw_deviate(seed: int) -> float:
    return Random(seed).gauss()


@dataclass(frozen=True, slots=True)
class LinkSpeed:
    """A log-normal speed with the mean `mean_bytes_per_second`, drawn anew for each interval.

    Times are real seconds, and bytes are those of the job's real files.
    """

    mean_bytes_per_second: float
    sigma: float
    interval_seconds: float
    start_time: float
    seed: int

    def get_bytes_per_second(self, now: float) -> float:
        interval_index = int((now - self.start_time) / self.interval_seconds)
        deviate = _draw_deviate(self.seed + interval_index)
        return self.mean_bytes_per_second * math.exp(self.sigma * deviate - self.sigma**2 / 2)


class Pacer:
    """Releases bytes at `speed`, counted from its construction."""

    def __init__(self, speed: LinkSpeed, clock: PhoneClock) -> None:
        self._clock = clock
        self._speed = speed
        self._release_time = clock.get_time()

    async def iterate_chunks(self, content: memoryview) -> AsyncIterator[memoryview]:
        while content:
            bytes_per_second = self._speed.get_bytes_per_second(self._release_time)
            size = min(math.ceil(bytes_per_second * _CHUNK_SECONDS), _MAX_CHUNK_BYTES)
            chunk, content = content[:size], content[size:]
            self._release_time += len(chunk) / bytes_per_second
            await self._clock.sleep_until(self._release_time)
            yield chunk
