import numpy as np
import pytest
from msgspec import structs

from rookfl.core.config import AverageConfig, JobConfig
from rookfl.core.records.manifest import encode_manifest
from rookfl.core.versions.verification import VerificationError, verify_version
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.virtual.job import LocalUpdate, VirtualJob
from rookfl.tensors import compute_digest, flatten_tensors

POPULATION = Population(Scenario())


class ConstantPhones:
    """Every phone adds 0.25 to every value."""

    def draw_invitations(self, round_id, count):
        phones = map(POPULATION.derive_phone, range(count))
        return [(phone, POPULATION.draw_behavior(phone, round_id), None) for phone in phones]

    def train_phones(self, base, training, invitations, round_id):
        for index in range(len(invitations)):
            yield LocalUpdate(index, np.full_like(flatten_tensors(base), 0.25), example_count=3)

    def compute_accuracies(self, model):
        return [float(model["weight"].mean())]


def create_job(**settings):
    model = {name: np.zeros(2000, np.float32) for name in ("table", "weight")}
    config = JobConfig(cohort_size=100, optimizer=AverageConfig(), **settings)
    return VirtualJob(config, model, ConstantPhones(), ConstantPhones(), seed=1)


def test_rounds_add_the_mean_delta_to_every_tensor_that_is_not_frozen():
    job = create_job(quorum=20, frozen_tensors=("table",))
    means = [attempt.accuracies[0] for attempt in job.run_attempts(3)]
    assert means == pytest.approx([0.25, 0.5, 0.75], rel=1e-3)
    assert not job.model["table"].any()


def test_attempt_below_the_quorum_is_abandoned_and_the_next_cohort_grows():
    job = create_job(quorum=90)
    abandoned, published = job.run_attempts(2)
    assert (abandoned.invited_count, abandoned.accuracies) == (100, None)
    assert (published.invited_count, job.latest.record.version) == (200, 1)


def test_version_with_device_classes_is_verified_and_a_changed_class_is_not():
    job = create_job(quorum=20)
    job.run_attempts(2)
    parent = job.latest
    job.run_attempt(3)
    record, blobs = job.latest.record, parent.blobs | job.latest.blobs
    assert len({entry.weight for entry in job.manifest.updates}) > 10
    assert verify_version(record, parent.record, blobs).is_rederived

    first, *others = job.manifest.updates
    updates = [structs.replace(first, device_class=first.device_class ^ 8), *others]
    content = encode_manifest(structs.replace(job.manifest, updates=updates))
    forged = structs.replace(record, manifest_digest=compute_digest(content))
    with pytest.raises(VerificationError, match="device classes"):
        verify_version(forged, parent.record, blobs | {forged.manifest_digest: content})
