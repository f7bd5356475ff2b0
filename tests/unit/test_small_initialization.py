"""Only the untrained tensors of a stalled model are exempt from the step bounds."""

import numpy as np
import pytest

from rookfl.core.config import JobConfig
from rookfl.core.optimizers.small_initialization import find_untrained_tensors
from rookfl.core.records.evaluation import MetricSummary
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.versions.publication import create_initial_version, derive_rollback
from rookfl.core.versions.verification import verify_version
from rookfl.tensors import flatten_tensors
from tests.unit.builders import publish_updates
from tests.unit.test_step_bounds import DEVICE_COUNT, train_rounds

SHAPE = 32, 16
ALL_NAMES = {"bias", "first", "second"}
UNIFORM_METRICS = {"loss": 2.3}
CORRELATED_MATRIX = np.full(SHAPE, 0.005, np.float32)
NONZERO_BIAS = np.float32(np.linspace(-1, 1, 10)[:, None])


def create_stalled_model(**replacements):
    """Return a classifier of 10 classes, and a delta that is large only in its bias."""
    generator = np.random.default_rng(0)
    model = {name: np.float32(generator.normal(0, 0.005, SHAPE)) for name in ("first", "second")}
    model |= {"bias": np.zeros((10, 1), np.float32)} | replacements
    return model, {
        name: np.float32(generator.normal(0, 1e-4 if name == "bias" else 1e-8, tensor.shape))
        for name, tensor in model.items()
    }


@pytest.mark.parametrize(
    ("replacements", "metrics", "expected"),
    [
        ({}, UNIFORM_METRICS, ALL_NAMES),
        ({}, {}, set()),
        ({}, {"loss": 3.0}, set()),
        # A trained scalar, such as a logit scale, has the largest delta.
        ({"bias": np.ones((1, 1), np.float32)}, {"accuracy": 0.57, "loss": 1.25}, set()),
        ({}, {"accuracy": 0.15, "loss": 2.3}, ALL_NAMES),
        ({}, {"accuracy": 0.25, "loss": 2.3}, set()),
        ({}, {"accuracy": 0.15, "loss": 1.8}, set()),
        ({}, {"loss": 1.8}, set()),
        ({"bias": NONZERO_BIAS}, {"loss": 2.3}, set()),
        ({"bias": 0.005 * NONZERO_BIAS}, UNIFORM_METRICS, set()),
        ({"bias": NONZERO_BIAS}, {"accuracy": 0.1, "loss": 2.3}, {"first", "second"}),
        ({"second": CORRELATED_MATRIX}, UNIFORM_METRICS, set()),
        ({"second": np.eye(16, dtype=np.float32)}, UNIFORM_METRICS, set()),
        ({"second": 0.01 * np.eye(16, 4, dtype=np.float32)}, UNIFORM_METRICS, set()),
        ({"body": CORRELATED_MATRIX, "body_bias": NONZERO_BIAS}, UNIFORM_METRICS, ALL_NAMES),
    ],
)
def test_evidence_of_training_prevents_the_exemption(replacements, metrics, expected):
    model, delta = create_stalled_model(**replacements)
    assert find_untrained_tensors(model, delta, metrics) == expected

    def compute_delta(model, generator):
        return delta | {"bias": generator.normal(delta["bias"], 1e-4)}

    last = train_rounds(model, compute_delta, 15, metrics)[-1]
    for name in model.keys() - {"bias"}:
        amplification = np.linalg.norm(last[name] - model[name]) / np.linalg.norm(15 * delta[name])
        # The effective update count is about twice `DEVICE_COUNT`.
        assert (amplification > 10 * (2 * DEVICE_COUNT) ** 0.5) == (name in expected)


@pytest.mark.parametrize("replacements", [{}, {"body": CORRELATED_MATRIX}], ids=["all", "part"])
def test_rollback_keeps_the_exemption_only_of_a_wholly_untrained_model(replacements):
    model, delta = create_stalled_model(**replacements)
    config = JobConfig(cohort_size=DEVICE_COUNT)
    latest = create_initial_version("job", config, model)
    updates = [(flatten_tensors(delta), 8)] * DEVICE_COUNT
    summaries = {"loss": MetricSummary(UNIFORM_METRICS["loss"], DEVICE_COUNT, {})}
    for _ in range(3):
        parent = latest
        latest = publish_updates(parent, updates, config, summaries)
        blobs = parent.blobs | latest.blobs
        assert verify_version(latest.record, parent.record, blobs).is_rederived
    record = latest.record
    manifest = decode_manifest(blobs[record.manifest_digest])
    latest = derive_rollback(record, manifest, config, 3, blobs[record.model_digest])
    manifest = decode_manifest(latest.blobs[latest.record.manifest_digest])
    assert manifest.starts_untrained == (not replacements)
