"""Whether the processes that generate a benchmark's load kept up with it."""

import asyncio
import contextlib
import sys
import time
from collections import deque
from collections.abc import Callable, Iterable
from pathlib import Path

# Above it, phones wait for their process, and the run measures the load instead of the servers.
MAX_UTILIZATION = 0.9

# About one round. The simulated phones' clocks omit the delays of a shorter burst.
_WINDOW_SECONDS = 10


def read_runnable_seconds(process_id: int) -> float:
    """Return the time for which the process's threads have run or have waited for a core."""
    nanoseconds = 0
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for path in Path(f"/proc/{process_id}/task").glob("*/schedstat"):
            nanoseconds += sum(map(int, path.read_text().split()[:2]))
    return nanoseconds / 1e9


class LoadMeter:
    """A process's utilization is its runnable share of the time, so a lack of cores counts too."""

    def __init__(
        self, get_process_ids: Callable[[], Iterable[int]], window_seconds: float = _WINDOW_SECONDS
    ) -> None:
        # The highest mean over the processes in any window.
        self.peak_utilization = 0.0
        self._get_process_ids = get_process_ids
        self._interval_seconds = window_seconds / 5
        self._samples: deque[tuple[float, dict[int, float]]] = deque(maxlen=6)

    def reset_peak(self) -> None:
        self.peak_utilization = 0.0
        self._samples.clear()

    async def sample_utilization(self) -> None:
        samples = self._samples
        while True:
            totals = {item: read_runnable_seconds(item) for item in self._get_process_ids()}
            samples.append((now := time.monotonic(), totals))
            start_time, start_totals = samples[0]
            process_ids = totals.keys() & start_totals.keys()
            if process_ids and len(samples) == samples.maxlen:
                seconds = sum(totals[item] - start_totals[item] for item in process_ids)
                utilization = seconds / len(process_ids) / (now - start_time)
                self.peak_utilization = max(self.peak_utilization, utilization)
            await asyncio.sleep(self._interval_seconds)

    def summarize_load(self) -> dict[str, float | bool]:
        is_valid = self.peak_utilization <= MAX_UTILIZATION
        if not is_valid:
            print(
                f"The run is invalid: load_utilization is {self.peak_utilization:.2f}; expected at "
                f"most {MAX_UTILIZATION}. Give the load more processes or idle cores.",
                file=sys.stderr,
            )
        return {"load_utilization": round(self.peak_utilization, 2), "valid": is_valid}
