"""Checks that completed comparisons cover what a new release replaces, and that they pass."""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from msgspec import UNSET, structs

from rookfl.coordinator.evaluations.models import read_usable_version
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.quality.gate import find_passing_share, list_gate_failures
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.releases import (
    Gate,
    History,
    Release,
    describe_release,
    get_gate_baseline,
    list_gate_baselines,
    list_pinned_models,
)
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.release_recipients import (
    compute_override_percentages,
    compute_recipients_digest,
    remove_covered_omissions,
)
from rookfl.core.rounds.release_routes import list_replaced_releases
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.etcd.transactions import MetadataStore
from rookfl.storage.state.evaluations import get_retained_ids, read_evaluations
from rookfl.storage.state.snapshot import Snapshot

# A comparison that the request does not name must be among this many of the last evaluations.
SEARCHED_EVALUATION_COUNT = 20

_MAX_LISTED_FAILURE_COUNT = 8


class _Comparison(NamedTuple):
    candidate_name: str
    candidate_digest: str
    baseline: Release
    # None if `baseline` has no model.
    baseline_digest: str | None


async def find_exempt_digests(replicator: BlobReplicator, snapshot: Snapshot, job: Job) -> set[str]:
    """Return the models of other routes that the devices of `job` cannot be asked to score."""
    if job.targeting and job.targeting.entry_job:
        snapshot.check_readable_jobs("the gate of a routed job")
    digests = set()
    for model in list_pinned_models(_list_replaced_releases(snapshot.jobs, job)):
        source = snapshot.get_job(model.job_id)
        try:
            await read_usable_version(
                replicator, job, source, model.version, allows_other_shapes=True
            )
        except RefusalError as error:
            if error.code != ErrorCode.INVALID_MODEL:
                raise
            digests.add(model.digest)
    return digests


def list_baselines(jobs: Mapping[str, Job], job: Job, exempt_digests: Collection[str]) -> History:
    """Return the job's own baselines, the complete release first, and then those of other routes.

    An 8-bit copy is compared with another route's model, because only that job has its copy.
    """
    others = _list_other_baselines(jobs, job, exempt_digests)
    history = remove_covered_omissions({**jobs, job.job_id: job})[job.job_id].releases
    return (*list_gate_baselines(history, job.targeting), *others)


async def read_gate_evaluations(
    store: MetadataStore, job: Job, evaluation_id: int | None = None
) -> list[FleetEvaluation]:
    """Return the last evaluations, and those up to `evaluation_id`, the newest first."""
    ids = get_retained_ids(job)[::-1]
    earlier_ids = [item for item in ids if item <= (evaluation_id or 0)]
    ids_read = {*ids[:SEARCHED_EVALUATION_COUNT], *earlier_ids[:SEARCHED_EVALUATION_COUNT]}
    return await read_evaluations(store, job, sorted(ids_read, reverse=True))


def apply_release_route(job: Job, release: Release) -> Job:
    """Return `job` with the route that it had when it created `release`."""
    config = structs.replace(job.config, targeting=release.route or None)
    return structs.replace(job, config=config, next_config=None)


def check_rollout_recipients(
    jobs: Mapping[str, Job], job: Job, release: Release, evaluations: list[FleetEvaluation]
) -> None:
    """The devices that the gate of `release` omitted must still get another job's release."""
    evaluation = next((x for x in evaluations if x.evaluation_id == release.evaluation_id), None)
    current = compute_override_percentages(jobs, apply_release_route(job, release))
    if evaluation is None:
        cause = "is no longer stored"
    elif any(
        current.get(scope, 0.0) < percentage
        for scope, percentage in (evaluation.override_percentages or {}).items()
    ):
        cause = "omitted the devices of another job's release that has since been withdrawn"
    else:
        return
    raise RefusalError(
        ErrorCode.GATE_FAILED,
        f"evaluation {release.evaluation_id} {cause}, so release {release.number} may reach "
        "devices that have not scored it; withdraw it, and release the version again with --gate",
    )


def check_rollout(
    jobs: Mapping[str, Job],
    job: Job,
    release: Release,
    exempt_digests: Collection[str],
    evaluations: list[FleetEvaluation],
) -> None:
    """A staged routed release may replace releases of other jobs that are newer than its gate."""
    assert release.gate
    baselines = _list_other_baselines(jobs, apply_release_route(job, release), exempt_digests)
    for comparison in _list_comparisons(release, baselines):
        has_passed = any(
            _has_compared(job, item, comparison)
            and item.state == "completed"
            and not list_gate_failures(release.gate, item, job.config)
            for item in evaluations
        )
        if not (has_passed or comparison.baseline.has_same_files(release)):
            raise RefusalError(
                ErrorCode.GATE_FAILED,
                f"release {release.number} would replace {describe_release(comparison.baseline)} "
                f"of another job, and no comparison of {comparison.candidate_name} with it has "
                "passed; run one with `rookfl evaluation start`, or withdraw the release",
            )


def check_gate(
    jobs: Mapping[str, Job],
    job: Job,
    release: Release,
    baselines: History,
    evaluation: FleetEvaluation,
    recent: list[FleetEvaluation],
) -> None:
    """`job` is the record that the transaction compares, so none of its baselines is outdated.

    `evaluation` must compare the model with the complete release. Each other comparison must be
    one of `recent`, which has the newest first.
    """
    assert release.gate
    first, *others = _list_comparisons(release, baselines)
    digest = compute_recipients_digest(jobs, job)
    _check_evaluation(job, release.gate, evaluation, first, digest)
    for comparison in others:
        if not (matches := [item for item in recent if _has_compared(job, item, comparison)]):
            raise RefusalError(
                ErrorCode.GATE_FAILED,
                f"none of the last {SEARCHED_EVALUATION_COUNT} evaluations compared "
                f"{comparison.candidate_name} with {describe_release(comparison.baseline)}",
            )
        match = max(matches, key=lambda item: item.state == "completed")
        _check_evaluation(job, release.gate, match, comparison, digest)


def _list_replaced_releases(jobs: Mapping[str, Job], job: Job) -> list[Release]:
    return list_replaced_releases(remove_covered_omissions(jobs), job)


def _list_other_baselines(
    jobs: Mapping[str, Job], job: Job, exempt_digests: Collection[str]
) -> History:
    replaced = {
        release.model.digest: structs.replace(release, artifacts=UNSET)
        for release in _list_replaced_releases(jobs, job)
        if release.model and release.model.digest not in exempt_digests
    }
    return tuple(replaced.values())


def _list_comparisons(release: Release, baselines: History) -> list[_Comparison]:
    """The 8-bit copy replaces that of each served release, or else its model."""
    assert release.model
    name, comparisons = f"{release.model.job_id}:{release.model.version}", []
    for baseline in baselines:
        digest = baseline.model.digest if baseline.model else None
        comparisons.append(_Comparison(name, release.model.digest, baseline, digest))
        if copy := release.quantized_file:
            digest = baseline.quantized_file.digest if baseline.quantized_file else digest
            comparisons.append(_Comparison(f"{name} (int8)", copy.digest, baseline, digest))
    return comparisons


def _has_compared(job: Job, evaluation: FleetEvaluation, comparison: _Comparison) -> bool:
    baseline = evaluation.baseline
    if baseline is None or evaluation.candidate.model_digest != comparison.candidate_digest:
        return False
    # A job ID can be reused, so only a digest identifies the model of another job.
    if comparison.baseline_digest:
        return baseline.model_digest == comparison.baseline_digest
    expected = get_gate_baseline(job.job_id, comparison.baseline)
    return (baseline.version, baseline.job_id) == expected and not baseline.is_quantized


def _check_evaluation(
    job: Job,
    gate: Gate,
    evaluation: FleetEvaluation,
    comparison: _Comparison,
    recipients_digest: str,
) -> None:
    share = None
    if not _has_compared(job, evaluation, comparison):
        version, job_id = get_gate_baseline(job.job_id, comparison.baseline)
        failures = [f"it did not compare {comparison.candidate_name} with {job_id}:{version}"]
    elif evaluation.state != "completed":
        failures = [f"it is {evaluation.state}", *filter(None, [evaluation.failure_reason])]
    elif evaluation.recipients_digest is UNSET or evaluation.underrepresented_groups is UNSET:
        failures = ["release 0.6.0 or earlier ran it, and may have omitted devices; repeat it"]
    elif evaluation.recipients_digest != recipients_digest:
        failures = [
            "the job's targeting or another job's release has changed since, so other devices "
            "would get the model; repeat it"
        ]
    else:
        failures = list_gate_failures(gate, evaluation, job.config)
        share = find_passing_share(gate, evaluation, job.config)
    if failures:
        causes = "; ".join(failures[:_MAX_LISTED_FAILURE_COUNT])
        if share is not None:
            causes += f" (min_locale_share {share:g} passes, and leaves those groups untested)"
        subject = f" of {evaluation.candidate}" if evaluation.candidate.is_quantized else ""
        raise RefusalError(
            ErrorCode.GATE_FAILED, f"evaluation {evaluation.evaluation_id}{subject}: {causes}"
        )
