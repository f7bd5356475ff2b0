"""A low rate on the devices stalls no job, also after an upgrade or a rollback."""

import numpy as np
import pytest

from rookfl.core.config import FORMAT_VERSION, JobConfig
from rookfl.core.records.evaluation import MetricSummary
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.migrations import upgrade_config
from rookfl.core.versions.publication import create_initial_version
from rookfl.core.versions.rollback import derive_rollback
from rookfl.core.versions.verification import verify_version
from testkit.formats import downgrade_config
from tests.unit.core.builders import publish_updates
from tests.unit.core.optimizers.bigram_job import get_model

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
    """Devices move the model toward a target, at a rate of 5e-5."""

    def __init__(self, format_version, is_unused=False):
        self._generator = np.random.default_rng(0)
        start, self._target = self._generator.normal(0, 0.3, (2, *SHAPE))
        self._is_unused = is_unused
        self._config = downgrade_config(JobConfig(cohort_size=DEVICE_COUNT), format_version)
        self._latest = create_initial_version("job", self._config, {"table": np.float32(start)})

    def get_table(self):
        return get_model(self._latest)["table"]

    def train_rounds(self, round_count, metrics):
        summaries = {key: MetricSummary(mean, DEVICE_COUNT, {}) for key, mean in metrics.items()}
        for _ in range(round_count):
            targets = self._generator.normal(self._target, 0.1, (DEVICE_COUNT, *SHAPE))
            table = self.get_table()
            # Only a weight decay changes an unused value.
            deltas = np.where(self._is_unused, -0.01 * table, targets - table)
            updates = [(5e-5 * delta.ravel(), 8) for delta in deltas]
            parent = self._latest
            self._latest = publish_updates(parent, updates, self._config, summaries)
        blobs = parent.blobs | self._latest.blobs
        assert verify_version(self._latest.record, parent.record, blobs).is_rederived

    def apply_events(self, events):
        for event in events:
            record, blobs = self._latest.record, self._latest.blobs
            if event == "upgrade":
                self._config = upgrade_config(self._config)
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
    job = RegressionJob(5 if "upgrade" in events else FORMAT_VERSION)
    job.train_rounds(1, CHANCE_METRICS)
    job.train_rounds(2, TRAINED_METRICS)
    job.apply_events(events)
    assert job.measure_error_ratio() < 0.7


@pytest.mark.parametrize("round_count", [0, 3])
@pytest.mark.parametrize("events", HISTORIES, ids="-".join)
def test_pretrained_job_keeps_learning(events, round_count):
    job = RegressionJob(5 if "upgrade" in events else FORMAT_VERSION)
    if round_count:
        job.train_rounds(round_count, TRAINED_METRICS)
    job.apply_events(events)
    assert job.measure_error_ratio() < 0.7


@pytest.mark.parametrize("round_count", [0, 3])
@pytest.mark.parametrize("events", HISTORIES, ids="-".join)
def test_pretrained_job_keeps_the_bounds_of_its_unused_values(events, round_count):
    is_unused = np.random.default_rng(1).random(SHAPE) < 0.3
    job = RegressionJob(5 if "upgrade" in events else FORMAT_VERSION, is_unused)
    if round_count:
        job.train_rounds(round_count, TRAINED_METRICS)
    job.apply_events(events)
    unused_values = job.get_table()[is_unused]
    job.train_rounds(30, TRAINED_METRICS)
    assert job.get_table()[is_unused] == pytest.approx(unused_values, rel=0.02)


def test_low_rate_on_devices_does_not_stall_a_pretrained_job():
    assert RegressionJob(FORMAT_VERSION).measure_error_ratio() < 0.7


@pytest.mark.parametrize("format_version", [4, 5])
def test_upgrade_continues_the_steps_of_a_job_that_started_untrained(format_version):
    step_norms = []
    for events in ([], ["upgrade"]):
        job = RegressionJob(format_version)
        job.train_rounds(4, CHANCE_METRICS)
        job.apply_events(events)
        table = job.get_table()
        job.train_rounds(1, CHANCE_METRICS)
        step_norms.append(np.linalg.norm(job.get_table() - table))
    assert step_norms[1] == pytest.approx(step_norms[0], rel=0.25)
