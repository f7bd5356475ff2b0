"""A fleet in which only the deltas tell the groups apart."""

import numpy as np
from msgspec import structs

from rookfl import tensors
from rookfl.core.aggregation import planning
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.sketches import create_classifier
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import decode_manifest, encode_manifest
from rookfl.core.versions.publication import create_initial_version, derive_version
from rookfl.core.versions.verification import verify_version

SCHEMA = {"bias": (40,), "gain": (1100,), "kernel": (4, 8)}
DEVICE_COUNT = 1000
CONFIG = JobConfig(
    cohort_size=DEVICE_COUNT, quorum=1000, reject_outliers=False, training={"max_step_count": 1}
)


class Fleet:
    """Every fourth device is a heavy writer. Together they hold 57% of the text."""

    def __init__(self, config=CONFIG, dialect_strength=2.0, list_strata=lambda index: "en/0"):
        self.config, self._generator = config, np.random.default_rng(0)
        self.is_heavy = np.arange(DEVICE_COUNT) % 4 == 0
        self.counts = np.where(self.is_heavy, 256, 64).tolist()
        self.strata = list(map(list_strata, range(DEVICE_COUNT)))
        self._dialect_strength = dialect_strength
        model = {name: np.ones(shape, np.float32) for name, shape in SCHEMA.items()}
        self.latest = create_initial_version("job", config, model)

    def draw_deltas(self):
        deltas = self._generator.normal(size=(DEVICE_COUNT, tensors.count_parameters(SCHEMA)))
        deltas[self.is_heavy, :40] += self._dialect_strength
        return deltas.astype(np.float32) / 1000

    def sum_updates(self, indices):
        accumulator = Accumulator(self.deltas.shape[1], None, create_classifier(self.plan, SCHEMA))
        for index in indices:
            accumulator.add_update(
                self.deltas[index],
                self.config,
                self.plan,
                pseudonym=f"{index:03}",
                update_id=str(index),
                stratum=self.strata[index],
                example_count=self.counts[index],
                metrics={"accuracy": float(self.is_heavy[index])},
            )
        return accumulator

    def run_rounds(self, round_count=8):
        for _ in range(round_count):
            self.parent, self.deltas = self.latest, self.draw_deltas()
            record, blobs = self.parent.record, self.parent.blobs
            self.state = decode_manifest(blobs[record.manifest_digest]).learning_state
            invited_counts = {name: self.strata.count(name) for name in set(self.strata)}
            self.plan = planning.create_plan(self.config, self.state, invited_counts)
            self.accumulator = accumulator = self.sum_updates(range(DEVICE_COUNT))
            self.latest = derive_version(
                record,
                blobs,
                round_id=record.round_id + 1,
                config=self.config,
                plan=self.plan,
                total=accumulator.total,
                entries=accumulator.entries.values(),
                evaluation=accumulator.summarize_metrics(self.config, self.plan),
                sketch_sums=accumulator.sketch_sums,
            )
        self.manifest = decode_manifest(self.latest.blobs[self.latest.record.manifest_digest])
        self.weights = np.array([entry.weight for entry in self.manifest.updates])
        return self

    def get_share(self, mask):
        return self.weights[mask].sum() / self.weights.sum()

    def verify_manifest(self, manifest):
        content = encode_manifest(manifest)
        digest = tensors.compute_digest(content)
        record = structs.replace(self.latest.record, manifest_digest=digest)
        blobs = self.parent.blobs | self.latest.blobs | {digest: content}
        return verify_version(record, self.parent.record, blobs)
