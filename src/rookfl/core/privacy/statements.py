"""A release's privacy guarantee, in words that can be published."""

import math
from decimal import ROUND_CEILING, Context

from msgspec import Struct

from rookfl.core.records.releases import Release


class NoGuaranteeError(ValueError):
    """The cluster has no record that the whole lineage was trained with privacy."""


class PrivacyStatement(Struct, frozen=True):
    release: int
    model_digest: str
    # Both are rounded up.
    epsilon: float
    delta: float
    guarantee: list[str]
    assumptions: list[str]


def create_statement(release: Release) -> PrivacyStatement:
    """Raises `NoGuaranteeError`."""
    model, provenance, subject = release.model, release.provenance, f"release {release.number}"
    if model is None:
        raise NoGuaranteeError(f"{subject} has no model")
    if not provenance:
        raise NoGuaranteeError(f"{subject} predates the record of lineages; release it again")
    if source := provenance.last_non_private:
        raise NoGuaranteeError(
            f"{subject} has no guarantee: the cluster has no record that {source}, from which it "
            "derives, was trained with [privacy]"
        )
    if not provenance.spent_delta:
        raise NoGuaranteeError(f"{subject} is an uploaded model, which no job here has trained")
    epsilon = math.ceil(100 * provenance.spent_epsilon) / 100
    delta = float(Context(3, ROUND_CEILING).create_decimal(f"{provenance.spent_delta:.12g}"))
    guarantee = [
        f"This model was trained with device-level differential privacy, at epsilon {epsilon:g} "
        f"and delta {delta:g}. That is the sum over every training job from which it derives.",
        "If all that one device contributed had been replaced by zeros, the probability of any "
        f"set of resulting models would change by at most a factor of e^{epsilon:g}, plus delta.",
    ]
    assumptions = [
        "The model from which the first job started contains no data of these devices.",
        "The unit is one device ID. A person with several devices has the guarantee for each.",
        "Which devices take part in which round, and their locale and link speed, are not hidden.",
        "A device that masks its update runs the unmodified app, which limits that update.",
        "Other jobs on the same devices have budgets of their own.",
        "The choice of this version, and of the training settings, is not accounted for.",
    ]
    if provenance.last_without_holder_noise is None:
        guarantee.append(
            "The guarantee also holds against the training servers. They received only masked "
            "updates, and four key holders added the noise before any sum was readable."
        )
        assumptions += [
            "At most one key holder cooperates with the servers or has lost its records.",
            "Each key holder requires this budget of the job, and the app accepts only those four.",
            "The servers see each device's number of examples.",
        ]
    elif provenance.last_non_secure is None:
        assumptions.append(
            "The servers, which saw sums of many updates without noise, are trusted."
        )
    else:
        assumptions.append("The servers, which saw the devices' updates, are trusted.")
    fields = release.number, model.served_file.digest, epsilon, delta
    return PrivacyStatement(*fields, guarantee, assumptions)
