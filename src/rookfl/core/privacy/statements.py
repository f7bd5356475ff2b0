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
    # Of all that the servers can read of the lineage's jobs. None if they must be trusted.
    server_epsilon: float | None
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
    epsilon, server_epsilon = _round_epsilon(provenance.spent_epsilon), None
    delta = float(Context(3, ROUND_CEILING).create_decimal(f"{provenance.spent_delta:.12g}"))
    guarantee = [
        f"This model was trained with device-level differential privacy, at epsilon {epsilon:g} "
        f"and delta {delta:g}. That is the sum over every training job from which it derives. "
        # No record links a vocabulary file or an uploaded model to the query that found its words.
        "If queries on these devices chose its vocabulary, add their epsilon and delta.",
        "If all that one device contributed to the training had been replaced by zeros, the "
        "probability of any set of resulting models would change by at most a factor of "
        f"e^{epsilon:g}, plus delta.",
    ]
    assumptions = [
        "The model from which the first job started contains no data of these devices.",
        "The unit is one device ID. A person with several devices has the guarantee for each.",
        "Which devices take part in which round, and their locale and link speed, are not hidden.",
        "A device that masks its update runs the unmodified app, which limits that update.",
        "Other jobs on the same devices have budgets of their own.",
        "The choice of this version, and of the training settings, is not accounted for.",
    ]
    if provenance.last_without_holder_noise is None and provenance.has_unlisted_sum:
        assumptions.append(
            "The servers are trusted. Key holders added the noise, but did not all have "
            "job_budgets, so servers could have read sums without noise under another job ID."
        )
    elif provenance.last_without_holder_noise is None:
        server_epsilon = _round_epsilon(provenance.budget_epsilon)
        guarantee.append(
            f"The guarantee also holds against the training servers, at epsilon {server_epsilon:g}"
            ", which includes those jobs' later rounds. The servers received only masked updates, "
            "and four key holders added the noise before any sum was readable."
        )
        assumptions += [
            "At most one key holder cooperates with the servers or has lost its records.",
            "The key holders have at all times served only the jobs in their job_budgets. They "
            "signed that for each round of this model, and the app accepts only those four.",
            "The servers see each device's number of examples, and whether and when it reports or "
            "refuses. That can depend on its data, also through limits that the servers choose.",
        ]
    elif provenance.last_non_secure is None:
        assumptions.append(
            "The servers, which saw sums of many updates without noise, are trusted."
        )
    else:
        assumptions.append("The servers, which saw the devices' updates, are trusted.")
    fields = release.number, model.served_file.digest, epsilon, delta, server_epsilon
    return PrivacyStatement(*fields, guarantee, assumptions)


def _round_epsilon(epsilon: float) -> float:
    """Round up, but not because a sum such as 0.1 + 0.2 has a floating-point error."""
    return math.ceil(round(100 * epsilon, 9)) / 100
