"""Who may see which of a job's data (docs/privacy.md). Every outlet decides from this table."""

from typing import Literal, NamedTuple, TypeVar, get_args

from msgspec import UNSET, structs

from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.outliers import POOLED_APP_VERSION, merge_outlier_counts
from rookfl.core.records.quality import OMITTED_DIMENSION, FleetEvaluation
from rookfl.core.records.rounds import Progress, Round
from rookfl.protocol.access import OperatorRole

# Each may see what the preceding ones may. `monitoring` is its token, and all of `/metrics`.
Audience = Literal["logs", "webhook", "monitoring", OperatorRole]
DataKind = Literal["totals", "models", "metric_values", "group_counts", "manifests", "sums"]

CountedRecord = TypeVar("CountedRecord", Round, Progress)


class Disclosure(NamedTuple):
    """The first audience that may see a kind of data."""

    plain_job: Audience
    private_job: Audience


DISCLOSURES: dict[DataKind, Disclosure] = {
    # States, versions, each round's total counts, and a regression's metric name and versions.
    "totals": Disclosure("logs", "logs"),
    "models": Disclosure("viewer", "viewer"),
    # The next three have no noise. Metric values include evaluations and those of a regression.
    "metric_values": Disclosure("webhook", "trainer"),
    # Counts by stratum, locale or app version. A group can be one device.
    "group_counts": Disclosure("webhook", "trainer"),
    # They have an entry per device, whose weight and direction class suggest its dialect.
    "manifests": Disclosure("trainer", "trainer"),
    # With the optimizer and privacy states. They would remove the noise from a private model.
    "sums": Disclosure("trainer", "administrator"),
}


def get_required_audience(kind: DataKind, is_private: bool, is_secure: bool = False) -> Audience:
    # The sum of a secure job has the metrics that its manifest omits for too few devices.
    is_restricted = is_private or (is_secure and kind == "sums")
    return DISCLOSURES[kind].private_job if is_restricted else DISCLOSURES[kind].plain_job


def includes_audience(audience: Audience, required_audience: Audience) -> bool:
    audiences = get_args(Audience)
    return audiences.index(audience) >= audiences.index(required_audience)


def can_disclose(kind: DataKind, audience: Audience, is_private: bool) -> bool:
    return includes_audience(audience, get_required_audience(kind, is_private))


def get_blob_kind(record: VersionRecord, digest: str) -> DataKind:
    # Any other blob that the API serves is a release's artifact.
    if digest == record.model_digest or digest not in record.digests:
        return "models"
    return "manifests" if digest == record.manifest_digest else "sums"


def redact_counts(record: CountedRecord, audience: Audience, is_private: bool) -> CountedRecord:
    if can_disclose("group_counts", audience, is_private):
        return record
    counts = (structs.replace(c, app_version=POOLED_APP_VERSION) for c in record.outlier_counts)
    return structs.replace(record, outlier_counts=merge_outlier_counts(counts))


def redact_evaluation(evaluation: FleetEvaluation, audience: Audience) -> FleetEvaluation:
    """The devices of a plain job's evaluation may be routed to a private job."""
    groups = evaluation.underrepresented_groups
    if groups and not can_disclose("group_counts", audience, is_private=True):
        # They also count devices outside the cohort, which `is_private` does not describe.
        groups = [group for group in groups if group.name.startswith(f"{OMITTED_DIMENSION}=")]
        evaluation = structs.replace(evaluation, underrepresented_groups=groups)
    if can_disclose("metric_values", audience, evaluation.is_private):
        return evaluation
    return structs.replace(evaluation, metrics={}, underrepresented_groups=UNSET)
