"""Publishes the rounds of a private job."""

import numpy as np

from rookfl import tensors
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.tensor_scales import add_tensor_rules, count_sum_values
from rookfl.core.devices.selection import compute_pseudonym
from rookfl.core.legacy.selection import select_arithmetic
from rookfl.core.privacy import mechanism
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.tensor_roles import decode_model

KEY = bytes(range(32))
BUDGET = {"epsilon": 5, "delta": 1e-8}


def get_manifest(publication):
    return decode_manifest(publication.blobs[publication.record.manifest_digest])


def get_model(publication):
    return tensors.decode_tensors(publication.blobs[publication.record.model_digest])


def publish_round(parent, updates, config=None):
    """`updates` maps a device ID to its delta and example count."""
    manifest, round_id = get_manifest(parent), parent.record.round_id + 1
    config = config or manifest.config
    derive_plan = select_arithmetic(config).derive_plan
    plan = derive_plan(config, manifest.learning_state, {("en/0", 0): config.cohort_size}, "none")
    model, roles = decode_model(config, parent.blobs[parent.record.model_digest])
    plan = add_tensor_rules(plan, config, model, roles)
    size = count_sum_values(plan, tensors.get_schema(model))
    accumulator = Accumulator(size)
    for device_id, (delta, example_count) in updates.items():
        accumulator.add_update(
            np.broadcast_to(np.float32(delta), size),
            config,
            plan,
            pseudonym=compute_pseudonym(KEY, round_id, device_id, has_tag=True).hex(),
            update_id=device_id,
            stratum="en/0",
            example_count=example_count,
        )
    return select_arithmetic(config).derive_version(
        parent.record,
        parent.blobs,
        round_id=round_id,
        config=config,
        plan=plan,
        total=accumulator.total,
        entries=accumulator.entries.values(),
        noise_key=mechanism.derive_noise_key("secret", round_id, []),
    )
