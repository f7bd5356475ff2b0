"""An upgrade, a rollback or a restore neither adds nor removes the optimizer's step bounds."""

import numpy as np
import pytest
from msgspec import structs

from rookfl.core.config import JobConfig
from rookfl.core.records.evaluation import MetricSummary
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.migrations import downgrade_config, upgrade_config
from rookfl.core.versions.publication import create_initial_version, derive_rollback
from rookfl.core.versions.verification import verify_version
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.builders import publish_updates
from tests.unit.test_optimizer_safety import get_model

DEVICE_COUNT, SHAPE = 40, (100, 16)
CHANCE_METRICS, TRAINED_METRICS = {"accuracy": 0.002, "loss": 6.2}, {"accuracy": 0.3, "loss": 3.0}
HISTORIES = [
    ["rollback"],
    ["rollback", "rollback"],
    ["upgrade"],
    ["upgrade", "rollback"],
    ["rollback", "upgrade"],
]


class RegressionJob:
    """Devices move the model toward a target, at a rate so low that the bounds limit each step."""

    def __init__(self, format_version):
        self._generator = np.random.default_rng(0)
        start, self._target = self._generator.normal(0, 0.3, (2, *SHAPE))
        self._config = downgrade_config(JobConfig(cohort_size=DEVICE_COUNT), format_version)
        self._latest = create_initial_version("job", self._config, {"table": np.float32(start)})

    def get_table(self):
        return get_model(self._latest)["table"]

    def train_rounds(self, round_count, metrics):
        summaries = {key: MetricSummary(mean, DEVICE_COUNT, {}) for key, mean in metrics.items()}
        for _ in range(round_count):
            targets = self._generator.normal(self._target, 0.1, (DEVICE_COUNT, *SHAPE))
            updates = [(5e-5 * delta.ravel(), 8) for delta in targets - self.get_table()]
            parent = self._latest
            self._latest = publish_updates(parent, updates, self._config, summaries)
        blobs = parent.blobs | self._latest.blobs
        assert verify_version(self._latest.record, parent.record, blobs).is_rederived

    def apply_events(self, events):
        for event in events:
            record, blobs = self._latest.record, self._latest.blobs
            if event == "upgrade":
                self._config = upgrade_config(self._config)
            elif event == "downgrade":
                self._config = structs.replace(self._config, format_version=4)
            else:
                manifest = decode_manifest(blobs[record.manifest_digest])
                self._latest = derive_rollback(
                    record, manifest, self._config, record.version, blobs[record.model_digest]
                )

    def measure_error_ratio(self):
        """Return the error after 30 more rounds over the current one."""
        error = np.std(self.get_table() - self._target)
        self.train_rounds(30, TRAINED_METRICS)
        return np.std(self.get_table() - self._target) / error


@pytest.mark.parametrize("events", HISTORIES, ids="-".join)
def test_job_that_started_untrained_keeps_learning(events):
    job = RegressionJob(4 if "upgrade" in events else 5)
    job.train_rounds(1, CHANCE_METRICS)
    job.train_rounds(2, TRAINED_METRICS)
    job.apply_events(events)
    assert job.measure_error_ratio() < 0.7


@pytest.mark.parametrize("round_count", [0, 3])
@pytest.mark.parametrize("events", HISTORIES, ids="-".join)
def test_pretrained_job_has_the_bounds(events, round_count):
    job = RegressionJob(4 if "upgrade" in events else 5)
    if round_count:
        job.train_rounds(round_count, TRAINED_METRICS)
    job.apply_events(events)
    assert job.measure_error_ratio() > 0.8


@pytest.mark.parametrize("has_rollback", [False, True])
@pytest.mark.parametrize("frozen_tensors", [[], ["enc*"], ["encoder", "unused"]], ids=str)
def test_only_a_new_trained_tensor_ends_the_exemption(has_rollback, frozen_tensors):
    generator = np.random.default_rng(0)
    model = {"encoder": generator.normal(0, 0.001, SHAPE), "head": generator.normal(0, 0.3, SHAPE)}
    model["unused"] = generator.normal(0, 0.3, SHAPE)
    config = JobConfig(cohort_size=DEVICE_COUNT, frozen_tensors=["encoder"])
    latest = create_initial_version("job", config, {n: np.float32(t) for n, t in model.items()})

    def publish_round(metrics):
        summaries = {key: MetricSummary(mean, DEVICE_COUNT, {}) for key, mean in metrics.items()}
        deltas = generator.normal(1e-7, 1e-8, (DEVICE_COUNT, 3 * np.prod(SHAPE)))
        return publish_updates(latest, [(delta, 8) for delta in deltas], config, summaries)

    latest = publish_round(CHANCE_METRICS)
    record, blobs = latest.record, latest.blobs
    manifest = decode_manifest(blobs[record.manifest_digest])
    assert manifest.starts_untrained
    config = structs.replace(config, frozen_tensors=frozen_tensors)
    if has_rollback:
        latest = derive_rollback(record, manifest, config, 1, blobs[record.model_digest])
    for _ in range(20):
        latest = publish_round(TRAINED_METRICS)
    manifest = decode_manifest(latest.blobs[latest.record.manifest_digest])
    assert manifest.starts_untrained == bool(frozen_tensors)


def test_pretrained_job_of_format_3_has_the_bounds_after_two_upgrades():
    job = RegressionJob(3)
    job.train_rounds(2, TRAINED_METRICS)
    job.apply_events(["upgrade", "downgrade"])
    job.train_rounds(1, TRAINED_METRICS)
    job.apply_events(["upgrade"])
    assert job.measure_error_ratio() > 0.8


@mark_known_bug("step-bounds-slow-fine-tuning")
def test_low_rate_on_devices_does_not_stall_a_pretrained_job():
    error_ratio = RegressionJob(5).measure_error_ratio()
    with expect_bug():
        assert error_ratio < 0.7
