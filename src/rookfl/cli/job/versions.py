"""The `rookfl job` commands that read published versions."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rookfl.cli.common.operator_session import (
    JobIdArgument,
    operator_command,
    resolve_job_id,
)
from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.output import create_progress, print_json
from rookfl.core.weighting.round_statistics import compute_round_statistics
from rookfl.system.durable_files import write_output_file

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

_PRINTED_VERSION_COUNT = 20


@operator_command
async def fetch_version(
    client: "OperatorClient",
    job_id: JobIdArgument = None,
    version: Annotated[int | None, typer.Option(min=0, help="Default: the latest.")] = None,
    is_manifest: Annotated[
        bool, typer.Option("--manifest", help="Fetch the manifest instead of the model.")
    ] = False,
    output_file: Annotated[
        Path | None,
        typer.Option(
            "--output",
            "-o",
            dir_okay=False,
            help="Default: JOB_ID-vVERSION.safetensors, or JOB_ID-vVERSION.json for a manifest.",
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Write the model or the manifest of a published version to a file."""
    from rookfl.tensors import compute_digest

    job = await client.get_job(await resolve_job_id(client, job_id))
    record = job.latest if version is None else await client.get_version(job.job_id, version)
    digest = record.manifest_digest if is_manifest else record.model_digest
    with create_progress() as progress:
        progress.add_task("Downloading", total=None)
        if is_manifest:
            content = await client.get_blob(job.job_id, record.version, digest)
        else:
            content = await client.get_blob(job.job_id, record.version, digest, record.model_size)
            if job.config.control_variates:
                from rookfl.tensors.control_variates import remove_controls

                content = remove_controls(content)
                digest = compute_digest(content)
    extension = "json" if is_manifest else "safetensors"
    path = output_file or Path(f"{job.job_id}-v{record.version}.{extension}")
    write_output_file(path, content)
    if as_json:
        print_json(
            {"job_id": job.job_id, "version": record.version, "digest": digest, "path": str(path)}
        )
    else:
        print(f"Wrote version {record.version} to {path} ({len(content):,} bytes)")


@operator_command
async def print_strata(
    client: "OperatorClient",
    job_id: JobIdArgument = None,
    version: Annotated[int | None, typer.Option(min=1, help="Default: the latest.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Show a version's completion rate, clip rate and weight share per locale and link class."""
    job = await client.get_job(await resolve_job_id(client, job_id))
    manifest = await client.get_manifest(job.job_id, version or job.latest.version)
    if manifest.rollback_version is not None:
        raise CommandError(f"version {manifest.version} is a rollback, and has no updates")
    if manifest.plan is None:
        raise CommandError(f"job {job.job_id!r} has not published a round yet")
    statistics = compute_round_statistics(manifest.plan, manifest.updates)
    if as_json:
        print_json(statistics)
        return
    print(f"{'Stratum':24}  Invited  Completed  Clipped  Weight")
    for name, stratum in statistics.strata.items():
        clip_rate = "-" if stratum.clip_rate is None else f"{stratum.clip_rate:.1%}"
        print(
            f"{name:24} {stratum.invited_count:8} {stratum.completion_rate:10.1%} "
            f"{clip_rate:>8} {stratum.weight_share:7.1%}"
        )
    print(
        f"{statistics.update_count} updates, "
        f"effective sample size {statistics.effective_sample_size:.1f}"
    )


@operator_command
async def print_metrics(
    client: "OperatorClient",
    job_id: JobIdArgument = None,
    version: Annotated[
        int | None,
        typer.Option(min=0, help="One version, by stratum. Default: the recent versions."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show what devices measured on a version. The round that trains on it reports that."""
    job = await client.get_job(await resolve_job_id(client, job_id))
    stop = job.latest.version
    if version is not None and version >= stop:
        raise CommandError(f"version {version} has no metrics until {version + 1} is published")
    if version is not None and (gap := job.numbering.describe_gap(version)):
        raise CommandError(f"--version is {version}, {gap}")
    children = job.numbering.list_indices(max(1, job.first_manifest_version), stop + 1)
    recent = [job.numbering.get_version(index - 1) for index in children[-_PRINTED_VERSION_COUNT:]]
    versions = recent if version is None else [version]
    evaluations = {}
    with create_progress() as progress:
        for number in progress.track(versions, description="Reading metrics"):
            child = job.numbering.offset_version(number, 1)
            reply = await client.get_parent_metrics(job.job_id, child)
            evaluations[number] = reply.evaluation
            for message in reply.warnings:
                typer.echo(f"Warning: version {number}: {message}", err=True)
    if as_json:
        print_json(evaluations)
        return
    if not any(evaluations.values()):
        size = job.config.min_metric_group_size
        print(f"No metric was reported by {size} devices (min_metric_group_size) in one round")
        return
    width = max(len("Version"), len(str(stop)))
    print(f"{'Version':>{width}}  {'Metric':16} {'Stratum':24} Devices  Mean")
    for number, evaluation in evaluations.items():
        for name, summary in evaluation.items():
            groups = {"all": summary, **({} if version is None else summary.strata)}
            for stratum, group in groups.items():
                mean = f"{group.mean:.5g}{' (uncorrected)' if summary.is_uncorrected else ''}"
                print(f"{number:{width}}  {name:16} {stratum:24} {group.device_count:7}  {mean}")
