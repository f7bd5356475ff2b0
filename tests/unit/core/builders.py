"""Small inputs for the tests of the core."""

import numpy as np

from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.planning import create_plan
from rookfl.core.aggregation.tensor_scales import (
    count_sum_values,
    expand_tensor_scales,
)
from rookfl.core.legacy.selection import select_arithmetic
from rookfl.core.records.manifest import LearningState, decode_manifest
from rookfl.tensors import get_schema

STRATUM = "en/0"


def create_test_plan(config):
    return create_plan(config, LearningState(config.clip_norm), {STRATUM: config.cohort_size})


def add_update(accumulator, config, index, delta, example_count, plan=None):
    return accumulator.add_update(
        np.array(delta, np.float32),
        config,
        plan or create_test_plan(config),
        pseudonym=f"{index:032x}",
        update_id=f"{index:032x}",
        stratum=STRATUM,
        example_count=example_count,
    )


def publish_updates(parent, updates, config=None, evaluation=None):
    """Return the publication after `parent` for a list of (flat delta, example count)."""
    manifest = decode_manifest(parent.blobs[parent.record.manifest_digest])
    config = config or manifest.config
    arithmetic, cell_counts = select_arithmetic(config), {(STRATUM, 0): config.cohort_size}
    plan = arithmetic.derive_plan(config, manifest.learning_state, cell_counts, "none")
    model, roles = arithmetic.decode_model(config, parent.blobs[parent.record.model_digest])
    plan, schema = arithmetic.add_tensor_rules(plan, config, model, roles), get_schema(model)
    is_summed = expand_tensor_scales(dict.fromkeys(plan.frozen_tensors or (), 0), schema) > 0
    accumulator = Accumulator(count_sum_values(plan, schema))
    factors = expand_tensor_scales(plan.tensor_scales, schema)
    for index, (delta, example_count) in enumerate(updates):
        add_update(accumulator, config, index, (delta * factors)[is_summed], example_count, plan)
    return arithmetic.derive_version(
        parent.record,
        parent.blobs,
        round_id=parent.record.round_id + 1,
        config=config,
        plan=plan,
        total=accumulator.total,
        entries=accumulator.entries.values(),
        evaluation=evaluation,
    )
