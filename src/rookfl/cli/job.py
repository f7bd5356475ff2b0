"""`rookfl job`: create jobs, inspect them and fetch their versions."""

import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rookfl.cli.operator_session import JobIdArgument, print_json, resolve_job_id, run_operation
from rookfl.cli.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    CaFileOption,
    ClusterOption,
    CommandError,
    JsonOption,
    OperatorTokenFileOption,
    OperatorUrlsOption,
    resolve_operator_connection,
)
from rookfl.core.config import JobConfig
from rookfl.core.round_statistics import RoundStatistics, compute_round_statistics
from rookfl.protocol.config_files import read_config
from rookfl.protocol.operator import JobStatus

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

app = typer.Typer(help="Create and inspect training jobs.", no_args_is_help=True)

_PRINTED_ROUND_COUNT = 10


@app.command("create")
def create_job(
    model_file: Annotated[
        Path,
        typer.Option("--model", exists=True, dir_okay=False, help="Initial safetensors model."),
    ],
    config_file: Annotated[
        Path | None, typer.Option("--config", help="TOML file. Every key has a default.")
    ] = None,
    job_id: Annotated[
        str | None, typer.Option(help="Default: the model's file name without its extension.")
    ] = None,
    cluster_directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
    urls: OperatorUrlsOption = None,
    token_file: OperatorTokenFileOption = None,
    ca_file: CaFileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Start training a model. Repeating the command has no further effect."""
    config = read_config(config_file, JobConfig) if config_file else JobConfig()
    new_job_id = _derive_job_id(model_file) if job_id is None else job_id
    model_content = model_file.read_bytes()
    job = run_operation(
        resolve_operator_connection(cluster_directory, urls, token_file, ca_file),
        lambda client: client.create_job(new_job_id, config, model_content),
    )
    _print_job(job, as_json)


@app.command("list")
def list_jobs(
    cluster_directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
    urls: OperatorUrlsOption = None,
    token_file: OperatorTokenFileOption = None,
    ca_file: CaFileOption = None,
    as_json: JsonOption = False,
) -> None:
    """List every job with its latest version."""
    connection = resolve_operator_connection(cluster_directory, urls, token_file, ca_file)
    jobs = run_operation(connection, lambda client: client.list_jobs())
    if as_json:
        print_json(jobs)
        return
    width = max([len("JOB"), *(len(job.job_id) for job in jobs)])
    print(f"{'JOB':<{width}}  VERSION  STATE")
    for job in jobs:
        print(f"{job.job_id:<{width}}  {job.latest.version:>7}  {_format_state(job)}")


@app.command("status")
def print_status(
    job_id: JobIdArgument = None,
    cluster_directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
    urls: OperatorUrlsOption = None,
    token_file: OperatorTokenFileOption = None,
    ca_file: CaFileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show a job's latest version, and its active and recent rounds."""

    async def get_job(client: "OperatorClient") -> JobStatus:
        return await client.get_job(await resolve_job_id(client, job_id))

    connection = resolve_operator_connection(cluster_directory, urls, token_file, ca_file)
    _print_job(run_operation(connection, get_job), as_json)


@app.command("fetch")
def fetch_version(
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
    cluster_directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
    urls: OperatorUrlsOption = None,
    token_file: OperatorTokenFileOption = None,
    ca_file: CaFileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write the model or the manifest of a published version to a file."""

    async def download_version(client: "OperatorClient") -> None:
        job = await client.get_job(await resolve_job_id(client, job_id))
        record = job.latest if version is None else await client.get_version(job.job_id, version)
        digest = record.manifest_digest if is_manifest else record.model_digest
        size = None if is_manifest else record.model_size
        content = await client.get_blob(job.job_id, record.version, digest, size)
        extension = "json" if is_manifest else "safetensors"
        path = output_file or Path(f"{job.job_id}-v{record.version}.{extension}")
        path.write_bytes(content)
        if as_json:
            print_json(
                {
                    "job_id": job.job_id,
                    "version": record.version,
                    "digest": digest,
                    "path": str(path),
                }
            )
        else:
            print(f"Wrote version {record.version} to {path} ({len(content):,} bytes)")

    connection = resolve_operator_connection(cluster_directory, urls, token_file, ca_file)
    run_operation(connection, download_version)


@app.command("strata")
def show_strata(
    job_id: JobIdArgument = None,
    version: Annotated[int | None, typer.Option(min=1, help="Default: the latest.")] = None,
    cluster_directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
    urls: OperatorUrlsOption = None,
    token_file: OperatorTokenFileOption = None,
    ca_file: CaFileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show a version's completion rate, clip rate and weight share per locale and link class."""

    async def get_statistics(client: "OperatorClient") -> RoundStatistics:
        job = await client.get_job(await resolve_job_id(client, job_id))
        manifest = await client.get_manifest(job.job_id, version or job.latest.version)
        if manifest.plan is None:
            raise CommandError(f"job {job.job_id!r} has not published a round yet")
        return compute_round_statistics(manifest.plan, manifest.updates)

    connection = resolve_operator_connection(cluster_directory, urls, token_file, ca_file)
    statistics = run_operation(connection, get_statistics)
    if as_json:
        print_json(statistics)
        return
    print(f"{'Stratum':24}  Invited  Completed  Clipped  Weight")
    for name, stratum in statistics.strata.items():
        print(
            f"{name:24} {stratum.invited_count:8} {stratum.completion_rate:10.1%} "
            f"{stratum.clip_rate:8.1%} {stratum.weight_share:7.1%}"
        )
    print(
        f"{statistics.update_count} updates, "
        f"effective sample size {statistics.effective_sample_size:.1f}"
    )


def _derive_job_id(model_file: Path) -> str:
    job_id = re.sub(r"[^a-z0-9_-]+", "-", model_file.stem.lower()).strip("_-")[:63]
    if not job_id:
        raise CommandError(f"no job ID can be derived from {model_file.name!r}; pass --job-id")
    return job_id


def _print_job(job: JobStatus, as_json: bool) -> None:
    if as_json:
        print_json(job)
        return
    print(f"Job      {job.job_id}")
    print(f"Version  {job.latest.version} (model digest {job.latest.model_digest})")
    print(f"Cohort   {job.config.cohort_size} devices, quorum {job.config.quorum}")
    print(f"State    {_format_state(job)}")
    for round_ in job.ended_rounds[-_PRINTED_ROUND_COUNT:]:
        result = round_.abandon_reason or f"version {round_.base_version + 1}"
        print(
            f"Round {round_.round_id}: {round_.phase} with {round_.update_count} updates "
            f"from {round_.invited_count} invited devices ({result})"
        )


def _format_state(job: JobStatus) -> str:
    if job.is_finished:
        return "finished"
    if round_ := job.active_round:
        return (
            f"round {round_.round_id} is {round_.phase}: {round_.invited_count} invited, "
            f"{job.progress.update_count} updates, {job.progress.abort_count} aborts"
        )
    if job.selecting_round:
        return f"round {job.selecting_round.round_id} is selecting devices"
    return "starting"
