"""Which aggregator adds which slice of a round's checkpoints (journal/publication.md)."""

import math
from typing import NamedTuple

from rookfl.core.rounds.nodes import Node
from rookfl.core.rounds.transitions import interleave_domains
from rookfl.storage.state.snapshot import Snapshot

# In values, which have 8 bytes each.
MAX_SLICE_LENGTH = 2**17


class SliceAssignment(NamedTuple):
    reducer: Node
    start: int
    stop: int


def is_sum_sliced(shard_count: int, value_count: int) -> bool:
    """Otherwise the leader fetches the whole checkpoints."""
    return shard_count > 1 and value_count > MAX_SLICE_LENGTH


def assign_slices(snapshot: Snapshot, job_id: str, value_count: int) -> list[SliceAssignment]:
    """Give each active aggregator of the job equally many slices. Return none if it has none."""
    nodes = snapshot.get_active_aggregators(job_id)
    if not (reducers := [nodes[instance] for instance in interleave_domains(nodes)]):
        return []
    count = len(reducers) * math.ceil(value_count / (len(reducers) * MAX_SLICE_LENGTH))
    length = math.ceil(value_count / count)
    return [
        SliceAssignment(reducers[index % len(reducers)], start, min(start + length, value_count))
        for index, start in enumerate(range(0, value_count, length))
    ]
