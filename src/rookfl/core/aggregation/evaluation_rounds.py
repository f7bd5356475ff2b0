"""The plan of an evaluation round, and the receipts that remain after it."""

from collections.abc import Iterable, Mapping

from msgspec import Struct, structs

from rookfl.core.aggregation.planning import create_plan
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import LearningState, RoundPlan, UpdateEntry

_PREFIX_LENGTH = 16


class EvaluationReceipts(Struct, frozen=True):
    """An evaluation round has no manifest, so this answers a device that has missed its receipt."""

    round_id: int
    # By the first 8 bytes of the pseudonym, so that the largest cohort fits in one etcd value.
    weights: dict[int, int]

    def get_weight(self, pseudonym: str) -> int | None:
        return self.weights.get(_get_prefix(pseudonym))


def create_receipts(round_id: int, entries: Iterable[UpdateEntry]) -> EvaluationReceipts:
    return EvaluationReceipts(round_id, {_get_prefix(e.pseudonym): e.weight for e in entries})


def create_evaluation_plan(
    config: JobConfig, state: LearningState, invited_counts: Mapping[str, int]
) -> RoundPlan:
    """Return the stratum weights of a training round, without those of steps and arrival times.

    Neither describes a round without training, which instead waits as long as a probe round.
    """
    histories = {
        name: structs.replace(history, excess_step_count=0.0)
        for name, history in state.strata.items()
    }
    return create_plan(config, LearningState(state.clip_norm, histories), invited_counts)


def _get_prefix(pseudonym: str) -> int:
    return int(pseudonym[:_PREFIX_LENGTH], 16)
