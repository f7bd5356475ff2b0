"""A private job that trains the bigram model."""

from rookfl.core.config import JobConfig, WhitenedConfig
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.versions.rollback import derive_rollback
from rookfl.core.versions.verification import verify_version
from tests.unit.core.optimizers.bigram_job import BigramJob, compute_accuracy
from tests.unit.core.privacy.publications import get_manifest, get_model, publish_round

UPDATE_COUNT = 20


def create_config(**optimizer):
    """The mean has as much noise as that of 3,000 updates at an epsilon of about 1.5."""
    return JobConfig(
        cohort_size=UPDATE_COUNT,
        quorum=UPDATE_COUNT,
        privacy=PrivacyConfig(1000, 1e-8),
        optimizer=WhitenedConfig(**optimizer),
    )


class PrivateJob(BigramJob):
    def train_rounds(self, round_count):
        models = [get_model(self.version)]
        for _ in range(round_count):
            self.parent = self.version
            device_ids = [f"{self.parent.record.version}/{i}" for i in range(UPDATE_COUNT)]
            updates = {key: (self._compute_delta(models[-1]), 8) for key in device_ids}
            self.version = publish_round(self.parent, updates, self.config)
            models.append(get_model(self.version))
        return list(map(compute_accuracy, models))

    def restore_version(self, target):
        record, model = self.version.record, target.blobs[target.record.model_digest]
        arguments = record, get_manifest(self.version), self.config, target.record.version, model
        state = self.version.blobs.get(record.privacy_digest, b"")
        optimizer_state = self.version.blobs.get(record.optimizer_digest)
        self.version = derive_rollback(
            *arguments,
            privacy_state=state,
            optimizer_state=optimizer_state,
            random_tensors=get_manifest(target).random_tensors,
        )

    def is_version_rederived(self):
        blobs = self.parent.blobs | self.version.blobs
        return verify_version(self.version.record, self.parent.record, blobs).is_rederived
