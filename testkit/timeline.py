"""One round on a virtual clock: when each update arrives, and when the round closes."""

from collections import Counter

from rookfl.core.records import rounds
from rookfl.core.rounds.close_rule import ArrivalHistory
from rookfl.simulator.model import count_trained_examples
from rookfl.simulator.population import DropoutPhase

# Transfer times are those of the 8 MiB model, whichever model is trained.
PARAMETER_COUNT = 2**21
# Added to every round of every recipe for the last commit, the publication and the selection.
ROUND_OVERHEAD_SECONDS = 5.0
_TICK_SECONDS = 0.5


class Transfer:
    """The times and bytes of one phone's download, training and upload."""

    def __init__(self, phone, behavior, settings, download_bytes, upload_bytes):
        self._behavior = behavior
        self._download_bytes, self._upload_bytes = download_bytes, upload_bytes
        self._upload_start = (
            download_bytes / behavior.download_bytes_per_second
            + count_trained_examples(phone.example_count, settings) / phone.examples_per_second
        )
        self.arrival_time = self._upload_start + upload_bytes / behavior.upload_bytes_per_second

    def count_bytes(self, close_time):
        """Return the bytes moved. The close ends an upload, but not a download."""
        dropout = self._behavior.dropout
        if dropout and dropout.phase is DropoutPhase.DOWNLOAD:
            return dropout.fraction * self._download_bytes
        if dropout and dropout.phase is DropoutPhase.TRAINING:
            return self._download_bytes
        limit = self._upload_bytes * (dropout.fraction if dropout else 1)
        seconds = max(0, close_time - self._upload_start)
        return self._download_bytes + min(limit, seconds * self._behavior.upload_bytes_per_second)


def find_close_time(config, plan, invited_count, arrivals):
    """Apply the coordinator's close rule to the (time, stratum) pairs in `arrivals`."""
    round_ = rounds.Round(
        1, rounds.Phase.OPEN, 0, deadline=config.deadline_seconds, invited_count=invited_count
    )
    history, counts, now = ArrivalHistory(plan), Counter(), 0.0
    pending = sorted(arrivals, reverse=True)
    while True:
        now = min(now + _TICK_SECONDS, config.deadline_seconds)
        while pending and pending[-1][0] <= now:
            counts[pending.pop()[1]] += 1
        history.add_sample(now, counts)
        progress = rounds.Progress(counts.total())
        if rounds.is_round_due(
            round_, config, progress, now, history.get_tail_fraction(), plan.min_open_seconds
        ):
            return now
