"""`rookfl backup`: copy jobs to a directory or a bucket, and restore them into a new cluster."""

import asyncio
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rookfl.cli.common.operator_session import NamedJobArgument, backup_command
from rookfl.cli.common.options import CommandError
from rookfl.cli.common.output import format_size
from rookfl.cli.common.paths import check_directory, check_existing_directory
from rookfl.cli.node import ConfigArgument
from rookfl.protocol.errors import ProtocolError
from rookfl.system.durable_files import write_output_file
from rookfl.system.serialization.config_files import read_config

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient
    from rookfl.cluster.backup.files import BackupFile

app = typer.Typer(help="Back up and restore jobs.", no_args_is_help=True)

_DIRECTORY_HELP = "The backup directory, or s3://BUCKET/PREFIX."
DirectoryArgument = Annotated[str, typer.Argument(callback=check_directory, help=_DIRECTORY_HELP)]
ExistingDirectoryArgument = Annotated[
    str, typer.Argument(callback=check_existing_directory, help=_DIRECTORY_HELP)
]


@app.command("create")
@backup_command
async def create_backup(client: "OperatorClient", directory: DirectoryArgument) -> None:
    """Copy every job and the audit log. A later run copies only what is new."""
    from rookfl.cluster.audit import save_audit_log
    from rookfl.cluster.backup.expiry import expire_absent_jobs
    from rookfl.cluster.backup.job_set import back_up_jobs
    from rookfl.system.errors import ClusterError

    jobs = await client.list_jobs()
    backup_files, errors = await back_up_jobs(client, [job.job_id for job in jobs], directory)
    unreadable_jobs = (await client.get_cluster()).unreadable_jobs
    for job_id, reason in unreadable_jobs.items():
        errors.append(f"job {job_id!r} is not saved: {reason}")
    errors += expire_absent_jobs(directory, {*unreadable_jobs, *(job.job_id for job in jobs)})
    try:
        await save_audit_log(client.get_audit_page, directory, should_repair=True)
    except (ClusterError, ProtocolError, OSError) as error:
        errors.append(f"the audit log is not saved: {error}")
    _report_backups(directory, backup_files, errors)


@app.command("expire")
def expire_backup(
    directory: ExistingDirectoryArgument,
    job_id: NamedJobArgument,
    before_version: Annotated[
        int | None, typer.Option("--before", min=0, help="Only in the versions below this one.")
    ] = None,
    keep_models: Annotated[
        bool, typer.Option("--keep-models", help="Only sums, and optimizer and privacy states.")
    ] = False,
    is_whole_job: Annotated[
        bool, typer.Option("--all", help="Every saved version, archived manifests included.")
    ] = False,
) -> None:
    """Delete from a backup what the cluster had already deleted when it was last backed up."""
    from rookfl.cluster.backup.expiry import delete_backup, expire_blobs
    from rookfl.cluster.backup.files import read_backup

    if not is_whole_job:
        freed_bytes = expire_blobs(directory, job_id, before_version, keep_models)
        typer.echo(f"Job {job_id}: freed {format_size(freed_bytes)}")
        job = read_backup(directory, job_id).job
        if job.is_private and not job.is_privacy_state_erased:
            typer.echo(
                "The backup keeps the noise keys and unnoised sums with which the job can still be "
                "audited or continued. --all deletes them with the job"
            )
    elif before_version is not None or keep_models:
        raise typer.BadParameter("--all excludes --before and --keep-models")
    else:
        kept_count = delete_backup(directory, job_id)
        typer.echo(f"Job {job_id}: deleted from {directory}")
        if kept_count:
            typer.echo(
                f"Kept {kept_count} manifests in {directory.rstrip('/')}/blobs/{job_id}, "
                "which may be the archive of another job with this ID"
            )


@app.command("fetch")
def fetch_saved_model(
    directory: ExistingDirectoryArgument,
    job_id: NamedJobArgument,
    version: Annotated[int, typer.Option(min=0)],
    output_file: Annotated[Path, typer.Option("--output", "-o", dir_okay=False)],
) -> None:
    """Write one saved model to a file, without a cluster."""
    from rookfl.cluster.archive import DirectoryArchive
    from rookfl.cluster.backup.files import read_backup
    from rookfl.cluster.backup.missing_blobs import find_record
    from rookfl.tensors.control_variates import remove_controls

    backup_file = read_backup(directory, job_id)
    has_controls = backup_file.job.config.control_variates
    record = find_record(backup_file.backup.versions, version)
    content = record and DirectoryArchive(directory).read_blob(job_id, version, record.model_digest)
    if not content:
        raise CommandError(
            f"{directory} has no intact model of version {version} of job {job_id!r}"
        )
    write_output_file(output_file, remove_controls(content) if has_controls else content)
    typer.echo(f"Wrote version {version} to {output_file}")


@app.command("salvage")
def salvage_backup(config_file: ConfigArgument, directory: DirectoryArgument) -> None:
    """Copy every job from the disk of a stopped coordinator, on its host."""
    from rookfl.cluster.salvage import salvage_jobs
    from rookfl.node.config import CoordinatorConfig

    config = read_config(config_file, CoordinatorConfig)
    _report_backups(directory, *asyncio.run(salvage_jobs(config, directory)))


@app.command("restore")
@backup_command
async def restore_backup(
    client: "OperatorClient",
    directory: DirectoryArgument,
    job_id: Annotated[str, typer.Argument(help="The job to restore.")],
    added_pins: Annotated[
        list[int] | None,
        typer.Option("--pin", min=0, help="Pin this saved version, so that no policy omits it."),
    ] = None,
    served_release: Annotated[
        int | None,
        typer.Option(
            "--serve-release",
            min=0,
            max=2**53,
            help="The last saved release that was not withdrawn since, or 0.",
        ),
    ] = None,
    withdrawn_releases: Annotated[
        list[int] | None,
        typer.Option(
            "--withdraw-release",
            min=0,
            max=2**53,
            help="An earlier saved release that was withdrawn since, or 0 for none. Repeatable.",
        ),
    ] = None,
    withdraw_missing_releases: Annotated[
        bool,
        typer.Option(
            "--withdraw-missing-releases", help="Withdraw releases whose model the cluster lacks."
        ),
    ] = False,
    removed_bound: Annotated[
        int | None, typer.Option("--last-version", "--last-round", "--last-release", hidden=True)
    ] = None,
) -> None:
    """Restore one job, paused. It reuses no version number, round ID or release number."""
    from rookfl.cluster.backup.directories import open_directory
    from rookfl.cluster.backup.files import read_backup
    from rookfl.cluster.backup.restore import restore_job
    from rookfl.core.records.releases import (
        describe_release,
        list_pinned_models,
        list_remaining_releases,
    )

    if removed_bound is not None:
        raise CommandError(
            "omit --last-version, --last-round and --last-release; since 0.6.0 a restore skips "
            "every number that the lost cluster can have used"
        )
    job = await restore_job(
        client,
        job_id,
        directory,
        added_pins=added_pins or (),
        served_release=served_release,
        withdrawn_releases={*withdrawn_releases} - {0} if withdrawn_releases else None,
        withdraw_missing_releases=withdraw_missing_releases,
    )
    typer.echo(
        f"Job {job_id} is {job.state} at version {job.latest.version}, "
        f"which has the model of version {job.numbering.offset_version(job.latest.version, -1)}"
    )
    if job.config.max_version:
        typer.echo(f"max_version is now {job.config.max_version}, which leaves it as many rounds")
    if job.first_model_version:
        typer.echo(
            f"Models before version {job.first_model_version} are pruned, except kept ones; "
            "`rookfl backup fetch` reads those that are saved"
        )
    for release in list_remaining_releases(job.releases):
        if release.model:
            typer.echo(f"Devices outside later releases get {describe_release(release)}")
    reasons = {
        model.job_id: f"it has a model that {job_id} has released"
        for model in list_pinned_models(job.releases)
        if model.job_id != job_id
    }
    if not withdraw_missing_releases:
        route_ids = read_backup(open_directory(directory), job_id).job.releasing_route_ids or ()
        reason = "until a job has that ID, the devices of its route keep their release"
        reasons |= dict.fromkeys(route_ids, reason)
    if reasons:
        for other_id in sorted(reasons.keys() - {item.job_id for item in await client.list_jobs()}):
            typer.echo(f"Restore job {other_id} next: {reasons[other_id]}")
    if job.config.privacy and job.state == "stopped":
        typer.echo(
            "A private job continues only in the cluster that deleted it at the backup's last "
            "version, with the same cluster.key. Elsewhere its spent budget is unknown"
        )


def _report_backups(
    directory: str, backup_files: "list[BackupFile]", errors: Sequence[str]
) -> None:
    from rookfl.cluster.backup.files import record_reported_manifests
    from rookfl.cluster.backup.missing_blobs import describe_blobs
    from rookfl.system.errors import ClusterError, ObjectStoreError

    errors = list(errors)
    for backup_file in backup_files:
        job, versions = backup_file.job, backup_file.backup.versions
        typer.echo(f"Job {job.job_id}: saved up to version {versions[-1].version}")
        prefix = f"job {job.job_id!r}: the backup is usable, but the source lacks"
        if versions[-1].version < job.latest.version:
            first_version = job.numbering.get_version(len(versions))
            errors.append(f"{prefix} versions {first_version} to {job.latest.version}")
        if rebuilt := backup_file.backup.rebuilt_versions:
            errors.append(
                f"{prefix} publication times of versions {min(rebuilt)} to {max(rebuilt)}"
            )
        if backup_file.missing_blobs:
            errors.append(f"{prefix} {describe_blobs(versions, backup_file.missing_blobs)}")
        if absent_manifests := backup_file.absent_manifests:
            # The file keeps the loss until it is printed, so an interruption cannot hide it.
            typer.echo(
                f"Job {job.job_id}: the backup has lost "
                f"{describe_blobs(versions, absent_manifests)}, which the source has archived; "
                f"copy each such file to blobs/{job.job_id} from another copy, unless another "
                "archive has it",
                err=True,
            )
            errors.append(
                f"job {job.job_id!r}: the backup is usable, but has lost "
                f"{len(absent_manifests)} archived manifest(s)"
            )
            try:
                record_reported_manifests(directory, backup_file)
                errors[-1] += ", which later backups do not report again"
            except (ClusterError, ObjectStoreError, OSError) as error:
                errors.append(f"this report is not recorded: {error}")
        if backup_file.damaged_blobs:
            errors.append(
                f"job {job.job_id!r}: the backup is usable, but has a damaged copy of "
                f"{describe_blobs(versions, backup_file.damaged_blobs)}, which the source no "
                f"longer retains; replace each such file in blobs/{job.job_id} by another copy, "
                "or delete it"
            )
    if errors:
        raise CommandError("; ".join(errors))
    if not backup_files:
        raise CommandError("there is no job to back up")
