"""A plain or secure job whose rounds run in the test's process."""

import numpy as np
from safetensors.numpy import load, save

from rookfl.aggregator.uploads.parser import UpdateParser
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.planning import derive_plan
from rookfl.core.aggregation.precision import (
    find_imprecise_plan,
)
from rookfl.core.aggregation.tensor_scales import add_tensor_rules, count_sum_values
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.rounds.blocking import JobBlockedError
from rookfl.core.tensor_roles import decode_model
from rookfl.core.versions import publication
from rookfl.core.versions.rollback import derive_rollback
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator.virtual.flat_updates import flatten_update
from rookfl.simulator.virtual.masking import VirtualMaskedSum
from rookfl.tensors import get_schema

STRATUM = "en/0"
SECURE = {"secure_aggregation": {}}
SECURE_AVERAGE = SECURE | {
    "correct_dropout": False,
    "adaptive_clipping": False,
    "reject_outliers": False,
    "max_example_count": 1000,
}


class InProcessJob:
    def __init__(self, model, device_count, **settings):
        table = {"cohort_size": device_count, "optimizer": {"kind": "average"}, **settings}
        self.config = convert_job_config(table)
        self.set_latest(publication.create_initial_version("job", self.config, model))

    def set_latest(self, latest):
        self.latest, self.content = latest, latest.blobs[latest.record.model_digest]
        self.manifest = decode_manifest(latest.blobs[latest.record.manifest_digest])
        self.model = load(self.content)

    def roll_back(self):
        record = self.latest.record
        arguments = record, self.manifest, self.config, record.version, self.content
        self.set_latest(derive_rollback(*arguments))

    def publish_round(self, deltas, example_counts, masked_metrics=None):
        config, round_id = self.config, self.manifest.round_id + 1
        state, cell_counts = self.manifest.learning_state, {(STRATUM, 0): config.cohort_size}
        plan = derive_plan(config, state, cell_counts, "none")
        if reason := find_imprecise_plan(config, state, plan):
            raise JobBlockedError(reason)
        model, roles = decode_model(config, self.content)
        plan, schema = add_tensor_rules(plan, config, model, roles), get_schema(model)
        total = Accumulator(count_sum_values(plan, schema))
        if plan.secure:
            generator = np.random.default_rng(round_id)
            total = VirtualMaskedSum(config, plan, self.manifest, model, round_id, generator)
        parser = UpdateParser(schema, plan.tensor_scales, plan.frozen_tensors or ())
        for index, (delta, count) in enumerate(zip(deltas, example_counts, strict=True)):
            key = f"{index:032x}"
            if plan.secure:
                flat_delta = flatten_update(total.parameters, delta)
                total.add_delta(key, key, flat_delta, STRATUM, count, masked_metrics)
            else:
                fields = {"pseudonym": key, "update_id": key, "stratum": STRATUM}
                update = parser.parse_update(memoryview(save(delta)))
                total.queue_update(update, config, plan, example_count=count, **fields)
        total.flush_updates()
        unmasking = total.create_unmasking() if plan.secure else None
        inputs = {"round_id": round_id, "config": config, "plan": plan, "unmasking": unmasking}
        inputs |= {"total": total.total, "entries": total.entries.values()}
        self.set_latest(publication.derive_version(self.latest.record, self.latest.blobs, **inputs))
        assert len(self.manifest.updates) == len(deltas)
        return plan
