"""The `rookfl job` commands that show a job's present state."""

from collections.abc import Iterable
from datetime import timedelta
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from rookfl.cli.common.operator_session import (
    JobIdArgument,
    operator_command,
    resolve_job_id,
)
from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.output import (
    create_progress,
    escape_line,
    format_size,
    print_json,
    print_table,
)
from rookfl.core.records.evaluation import format_invalid_values
from rookfl.core.records.outliers import OutlierCount
from rookfl.core.records.releases import describe_release, list_served_releases
from rookfl.core.settings.privacy import format_budget
from rookfl.core.settings.source import describe_source
from rookfl.core.settings.targeting import describe_targeting
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.operator import (
    DISK_WARNING_SECONDS,
    DiskForecast,
    JobStatus,
    JobSummary,
    format_unix_time,
)

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

_MAX_ESTIMATE_SECONDS = 9999 * 86_400

_PRINTED_ROUND_COUNT = 10


@operator_command
async def list_jobs(client: "OperatorClient", as_json: JsonOption = False) -> None:
    """List every job with its version, speed, accuracy, release, epsilon and state."""
    jobs = await client.list_jobs()
    if as_json:
        print_json(jobs)
        return
    unreadable_jobs = (await client.get_cluster()).unreadable_jobs
    summaries = {
        # A coordinator of the previous release sends none.
        job.job_id: job.summary or JobSummary(job.state, job.blocked_reason, job.latest.version)
        for job in jobs
    }
    summaries |= {job_id: JobSummary("blocked", text) for job_id, text in unreadable_jobs.items()}
    labels = (label.upper().replace(" ", "_") for label in JobSummary("").format_values())
    rows = (
        (
            job_id,
            *item.format_values().values(),
            ": ".join(filter(None, [item.status, item.reason])),
        )
        for job_id, item in sorted(summaries.items())
    )
    print_table(["JOB", *labels, "STATE"], rows)


@operator_command
async def print_status(
    client: "OperatorClient", job_id: JobIdArgument = None, as_json: JsonOption = False
) -> None:
    """Show a job's latest version, and its active and recent rounds."""
    job = await client.get_job(await resolve_job_id(client, job_id))
    print_job(job, as_json)
    if not as_json:
        try:
            manifest = await client.get_manifest(job.job_id, job.latest.version)
        except RefusalError as error:
            # A viewer cannot read manifests.
            if error.code == ErrorCode.FORBIDDEN:
                return
            raise
        for name, count in manifest.invalid_metric_counts.items():
            print(f"Warning: {format_invalid_values(manifest.config, name, count)}")
        # They load NumPy, which most operator commands do not need.
        from rookfl.core.aggregation.precision import list_precision_warnings
        from rookfl.core.aggregation.secure_statistics import list_measured_updates

        for warning in list_precision_warnings(manifest):
            print(f"Warning: {warning}")
        # A private job is meant to clip most updates.
        measured = list_measured_updates(manifest.config, manifest.updates, manifest.secure)
        norms = [] if job.config.privacy else sorted(entry.norm for entry in measured)
        if norms and (median := norms[len(norms) // 2]) > job.config.clip_norm:
            print(
                f"Warning: the median update norm is {median:.3g}, and clip_norm limits it to "
                f"{job.config.clip_norm:g}; raise clip_norm unless that is intended"
            )


@operator_command
async def wait_for_version(
    client: "OperatorClient",
    job_id: JobIdArgument = None,
    version: Annotated[
        int | None, typer.Option(min=0, help="Default: max_version, or else the next version.")
    ] = None,
    timeout_seconds: Annotated[float | None, typer.Option("--timeout", min=0)] = None,
    as_json: JsonOption = False,
) -> None:
    """Wait until a version is published. Fails if the job ends first."""
    job = await client.get_job(await resolve_job_id(client, job_id))
    if version is None:
        version = (job.next_config or job.config).max_version or job.latest.version + 1
    get_index = job.numbering.get_index
    with create_progress(has_own_estimate=True) as progress:
        task = progress.add_task(
            "", total=get_index(version), completed=get_index(job.latest.version), estimate=""
        )

        def show_status(status: JobStatus) -> None:
            progress.update(
                task,
                completed=get_index(status.latest.version),
                description=format_state(status),
                estimate=format_estimate(status, version),
            )

        try:
            await client.wait_for_version(job.job_id, version, timeout_seconds, show_status)
        except TimeoutError as error:
            message = f"version {version} was not published within {timeout_seconds} s"
            raise CommandError(f"{message}; {error}" if str(error) else message) from None
    print_job(await client.get_job(job.job_id), as_json)


def format_estimate(job: JobStatus, version: int) -> str:
    """Return the time until `version`, from the median interval of the recent versions."""
    if job.state != "running" or job.disk is None:
        return ""
    seconds = (version - job.latest.version) * job.disk.seconds_per_version
    return f"about {timedelta(seconds=round(min(seconds, _MAX_ESTIMATE_SECONDS)))} left"


def print_job(job: JobStatus, as_json: bool) -> None:
    if as_json:
        print_json(job)
        return
    print(f"Job      {job.job_id}")
    print(f"Version  {job.latest.version} (model digest {job.latest.model_digest})")
    if job.latest.published_unix_time:
        print(f"         published at {format_unix_time(job.latest.published_unix_time)}")
    for release in list_served_releases(job.releases) if job.releases else ():
        print(f"Serves   {describe_release(release)}")
    print(f"Cohort   {job.config.cohort_size} devices, quorum {job.config.quorum}")
    if targeting := (job.next_config or job.config).targeting:
        print(f"Targets  {escape_line(describe_targeting(targeting))}")
    if job.config.source:
        print(f"Source   {escape_line(describe_source(job.config.source))}")
    print(f"State    {format_state(job)}")
    if problem := job.artifact_store_problem:
        print(f"Store    {escape_line(problem)}")
    if regression := job.regression:
        print(f"Alert    regression: {escape_line(str(regression))}")
        print(
            f"         `rookfl job rollback {job.job_id} --to {regression.last_good_version}` "
            "restores that model; `rookfl job resume` trains on from the latest one"
        )
    if alert := job.unconfirmed_alert:
        print(f"Alert    {escape_line(str(alert))}")
        print(f"         `rookfl job resume {job.job_id}` dismisses this while the job runs")
    for start, end in job.version_gaps:
        print(f"Restore  version {end} follows version {start - 1}")
    for evaluation in job.pending_evaluations:
        print(f"Pending  evaluation {evaluation.evaluation_id} of {evaluation.candidate}")
    _print_outliers(job.progress.outlier_counts)
    if job.config.privacy and job.latest.privacy:
        print(f"Privacy  {format_budget(job.config.privacy, job.latest.privacy)}")
    if settings := job.config.secure_aggregation:
        description = settings.describe_encoding(job.config.quorum, bool(job.config.privacy))
        print(f"Updates  masked by secure aggregation ({description})")
    if job.next_config:
        present, changed = map(msgspec.to_builtins, (job.config, job.next_config))
        keys = [key for key in changed | present if changed.get(key) != present.get(key)]
        print(f"Changes  {', '.join(keys)} (from the next round on)")
    _print_storage(job)
    for round_ in job.ended_rounds[-_PRINTED_ROUND_COUNT:]:
        result = round_.abandon_reason or round_.product
        print(
            f"Round {round_.round_id}: {round_.phase} with {round_.update_count} updates "
            f"from {round_.invited_count} invited devices ({result})"
        )
        _print_outliers(round_.outlier_counts)


def _print_outliers(counts: Iterable[OutlierCount]) -> None:
    for item in counts:
        print(f"         {item.count} rejected from app version {item.app_version} ({item.cause})")


def _print_storage(job: JobStatus) -> None:
    if job.first_model_version:
        kept = f", except {', '.join(map(str, job.kept_versions))}" if job.kept_versions else ""
        print(f"Pruned   the models before version {job.first_model_version}{kept}")
    if job.pinned_versions:
        print(f"Pinned   {', '.join(map(str, job.pinned_versions))}")
    if job.first_manifest_version:
        print(f"Archived the manifests before version {job.first_manifest_version}")
    if disk := job.disk:
        print(f"Disk     about {format_size(disk.stored_bytes)} on each coordinator")
        if disk.year_growth_bytes:
            print(
                f"Forecast {format_size(disk.day_growth_bytes)} more in a day and "
                f"{format_size(disk.year_growth_bytes)} in a year, at a version every "
                f"{disk.seconds_per_version:.4g} s; {_format_exhaustion(disk)}"
            )


def warn_of_full_disk(job: JobStatus) -> None:
    disk = job.disk
    if (
        disk
        and disk.seconds_until_full is not None
        and disk.seconds_until_full < DISK_WARNING_SECONDS
    ):
        typer.echo(
            f"warning: {_format_exhaustion(disk)}; set [retention], round_interval_seconds or "
            "max_version, or lower verifiable_version_count",
            err=True,
        )


def _format_exhaustion(disk: DiskForecast) -> str:
    if (seconds := disk.seconds_until_full) is None:
        return "no coordinator's disk will be full within 10 years"
    duration = f"{seconds / 3600:.1f} hours" if seconds < 172_800 else f"{seconds // 86_400} days"
    return f"a coordinator's disk will be full in {duration}"


def format_state(job: JobStatus) -> str:
    if job.blocked_reason:
        reason = escape_line(job.blocked_reason)
        return f"{'paused; ' if job.state == 'paused' else ''}blocked: {reason}"
    activity = _format_activity(job)
    if job.failure_reason:
        return f"failing: {escape_line(job.failure_reason)}; {activity}"
    return activity


def _format_activity(job: JobStatus) -> str:
    if round_ := job.active_round:
        return (
            f"{'pausing; ' if job.state == 'paused' else ''}"
            f"round {round_.round_id} is {round_.phase}: {round_.invited_count} invited, "
            f"{job.progress.update_count} updates, {job.progress.abort_count} aborts"
            + "".join(f"; round {item.round_id} is invited" for item in job.invited_rounds)
        )
    if job.invited_rounds:
        round_ = job.invited_rounds[0]
        return f"round {round_.round_id} is invited: {round_.invited_count} devices are prefetching"
    if round_ := job.selecting_round:
        reason = f": {round_.wait_reason}" if round_.wait_reason else ""
        return f"round {round_.round_id} is selecting devices{reason}"
    return job.state
