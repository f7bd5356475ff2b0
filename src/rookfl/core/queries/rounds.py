"""The plan and the descriptor of a query's round."""

from collections.abc import Mapping, Sequence

import msgspec
from msgspec import structs

from rookfl.core.aggregation.masked_evaluations import (
    compute_unit,
    create_weighted_plan,
    get_largest_weight,
)
from rookfl.core.config import JobConfig
from rookfl.core.masking.descriptor import Attempt, AttemptKey, Descriptor
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.core.records.manifest import LearningState, RoundPlan, UpdateEntry
from rookfl.core.records.secure import SecurePlan
from rookfl.core.secure.answers import STAGE_SIZES, AnswerPlan
from rookfl.core.settings.query import Stage
from rookfl.core.weighting.measured_weights import Cell
from rookfl.core.weighting.round_weights import advance_weights

# Over the mean weight. A word's count is near the noise, which is proportional to the largest
# weight. The error of a histogram or a mean is mostly that of the sample.
_MAX_RELATIVE_WEIGHTS = {"heavy-hitters": 1.5, "histogram": 4.0, "mean": 4.0}


def derive_query_plan(
    config: JobConfig, state: LearningState, cell_counts: Mapping[Cell, int], *_: object
) -> RoundPlan:
    assert config.query
    plan = create_weighted_plan(
        config, state, cell_counts, _MAX_RELATIVE_WEIGHTS[config.query.kind]
    )
    # The descriptor has the bits, which depend on the stage.
    return structs.replace(plan, secure=SecurePlan(1, 0, 1.0, 0))


def advance_dropout_state(
    config: JobConfig,
    state: LearningState,
    plan: RoundPlan,
    entries: Sequence[UpdateEntry],
    *_: object,
) -> LearningState:
    return (
        advance_weights(config, state, plan, entries, msgspec.UNSET)
        if config.correct_dropout
        else state
    )


def create_query_descriptor(
    stage: Stage,
    plan: RoundPlan,
    attempt: Attempt,
    attempt_keys: Sequence[AttemptKey],
    noise: NoisePlan,
) -> Descriptor:
    value_count, bit_count = STAGE_SIZES[stage]
    unit = compute_unit(plan, bit_count, noise.series.total_multiplier)
    answer_plan = AnswerPlan(
        task="query", max_norm=unit + 1, unit=unit, max_weight=get_largest_weight(plan)
    )
    content = msgspec.json.encode(answer_plan, order="deterministic").decode()
    return Descriptor(attempt, tuple(attempt_keys), 1, value_count, bit_count, 0, content)
