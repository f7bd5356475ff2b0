"""Moving means and variances follow their true values, whatever share the devices move them."""

import itertools

import numpy as np
import pytest
from msgspec import structs

from rookfl.core.versions.verification import verify_version
from tests.unit.core.aggregation.in_process_job import SECURE, InProcessJob

DEVICE_COUNT = 12
MEAN, VARIANCE = "norm.running_mean", "norm.running_var"
TARGET = np.geomspace(0.001, 2, 16)


def create_job(names=(MEAN, VARIANCE), **settings):
    model = dict.fromkeys(["w", *names], np.ones(TARGET.size, np.float32))
    return InProcessJob(model, DEVICE_COUNT, **{"optimizer": {}, **settings})


def publish_round(job, share, target=TARGET):
    """Return the largest error of a statistic."""
    generator = np.random.default_rng(job.manifest.version)
    delta = {name: np.float32(share * (target - tensor)) for name, tensor in job.model.items()}
    noises = generator.normal(0, 0.1, (DEVICE_COUNT, TARGET.size)).astype(np.float32)
    job.publish_round([delta | {"w": noise} for noise in noises], [8] * DEVICE_COUNT)
    return max(np.abs(tensor - target).max() for name, tensor in job.model.items() if name != "w")


@pytest.mark.parametrize("settings", [{}, SECURE], ids=["plain", "secure"])
@pytest.mark.parametrize("share", [0.04, 0.15, 0.35, 0.7, 1])
def test_moments_converge_without_overshooting(share, settings):
    job, errors = create_job(**settings), []
    versions = [job.latest]
    for _ in range(12):
        errors.append(publish_round(job, share))
        versions.append(job.latest)
        assert (job.model[VARIANCE] > 0.9 * np.minimum(TARGET, 1)).all()
    assert errors[-1] < 0.03
    assert all(later < earlier + 0.01 for earlier, later in itertools.pairwise(errors))
    for parent, version in itertools.pairwise(versions[-3:]):
        blobs = parent.blobs | version.blobs
        assert verify_version(version.record, parent.record, blobs, parent.record).is_rederived


def test_gain_returns_to_1_after_the_devices_change_their_momentum():
    job = create_job()
    for _ in range(4):
        publish_round(job, 0.01)
    for _ in range(3):
        error = publish_round(job, 0.9)
        assert job.model[VARIANCE].min() > 0
    assert error < 0.1


@pytest.mark.parametrize(
    ("name", "settings"),
    [
        (MEAN, {"optimizer": {"kind": "average"}}),
        (MEAN, {"optimizer": {"kind": "adam"}}),
        ("quantizer.cluster_size", {}),
        ("observer.max_val", {}),
        ("count", {"averaged_tensors": ["count"]}),
    ],
)
def test_other_tensors_and_optimizers_take_the_mean_delta(name, settings):
    job = create_job([name], **settings)
    errors = [publish_round(job, 0.04) for _ in range(5)]
    assert errors[-1] == pytest.approx(0.96**4 * errors[0], rel=0.01)


@pytest.mark.parametrize("restart", ["rollback", "roles"])
def test_gain_restarts_at_1(restart):
    job = create_job()
    for _ in range(4):
        publish_round(job, 0.04)
    if restart == "rollback":
        job.roll_back()
    else:
        job.config = structs.replace(job.config, frozen_tensors=(VARIANCE,))
    error = job.model[MEAN] - TARGET
    publish_round(job, 0.04)
    np.testing.assert_allclose(job.model[MEAN] - TARGET, 0.96 * error, rtol=0.01)
