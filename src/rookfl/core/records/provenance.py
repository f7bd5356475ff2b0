"""The privacy under which devices' data has entered a model, over all of its `[source]` jobs."""

from msgspec import Struct, structs

from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import VersionRecord


class TrainedModel(Struct, frozen=True):
    job_id: str
    version: int
    digest: str

    def __str__(self) -> str:
        return f"version {self.version} of job {self.job_id!r}"


class Provenance(Struct, frozen=True, omit_defaults=True):
    """A lineage is a chain, so this record has one size. An uploaded file has the defaults."""

    # The sums over the lineage's private jobs.
    spent_epsilon: float = 0.0
    spent_delta: float = 0.0
    # The last model of the lineage that was trained without `[privacy]`.
    last_non_private: TrainedModel | None = None
    # The last one that was trained without `[secure_aggregation]`.
    last_non_secure: TrainedModel | None = None
    # The last one whose sums the servers saw without the key holders' noise.
    last_without_holder_noise: TrainedModel | None = None
    # The sum of the private jobs' whole budgets. Servers also read the sums of later rounds.
    budget_epsilon: float = 0.0
    # As in `PrivacyAccount`, for any of the jobs.
    has_unlisted_sum: bool = False


def extend_provenance(
    initial: Provenance, job_id: str, config: JobConfig, record: VersionRecord
) -> Provenance:
    """Return the provenance of `record`. `initial` is that of its job's version 0."""
    if record.version == 0:
        return initial
    model, provenance = TrainedModel(job_id, record.version, record.model_digest), initial
    if config.secure_aggregation is None:
        provenance = structs.replace(provenance, last_non_secure=model)
    if not (record.privacy and record.privacy.has_holder_noise):
        provenance = structs.replace(provenance, last_without_holder_noise=model)
    if config.privacy is None:
        return structs.replace(provenance, last_non_private=model)
    if not (record.privacy and record.privacy.spent_round_count):
        return provenance
    return structs.replace(
        provenance,
        spent_epsilon=initial.spent_epsilon + record.privacy.spent_epsilon,
        spent_delta=initial.spent_delta + config.privacy.delta,
        budget_epsilon=initial.budget_epsilon + config.privacy.epsilon,
        has_unlisted_sum=initial.has_unlisted_sum or bool(record.privacy.has_unlisted_sum),
    )


def find_weaker_privacy(
    provenance: Provenance, config: JobConfig, initial: Provenance
) -> str | None:
    """Return how a model is less protected than a job's own, whose version 0 has `initial`."""
    for table, model, own_model in [
        ("privacy", provenance.last_non_private, initial.last_non_private),
        ("secure_aggregation", provenance.last_non_secure, initial.last_non_secure),
    ]:
        if getattr(config, table) and model not in (None, own_model):
            return f"[{table}], and the cluster has no record that {model} was trained with it"
    if privacy := config.privacy:
        epsilon = initial.spent_epsilon + privacy.epsilon
        delta = initial.spent_delta + privacy.delta
        if provenance.spent_epsilon > epsilon or provenance.spent_delta > delta:
            return (
                f"a privacy budget of epsilon {epsilon:g} at delta {delta:g}, and the model has "
                f"spent {provenance.spent_epsilon:g} at {provenance.spent_delta:g}"
            )
    return None
