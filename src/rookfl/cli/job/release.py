"""`rookfl release`: choose the model that apps are served."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from rookfl.cli.common.operator_session import (
    JobIdArgument,
    NamedJobArgument,
    operator_command,
    resolve_job_id,
)
from rookfl.cli.common.options import JsonOption
from rookfl.cli.common.output import print_json, print_table
from rookfl.core.records.releases import (
    Gate,
    describe_operators,
    describe_release,
    get_release_state,
    get_served_percentage,
    list_served_releases,
)
from rookfl.core.settings.targeting import describe_targeting
from rookfl.protocol.operator import (
    MAX_ARTIFACT_SIZE,
    JobStatus,
    check_artifact_names,
    format_unix_time,
)

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

app = typer.Typer(help="Choose the model that apps are served.", no_args_is_help=True)


def _check_percentage(percentage: float) -> float:
    if not 0 < percentage <= 100:
        raise typer.BadParameter(f"it is {percentage:g}; expected above 0 and at most 100")
    return percentage


PercentageOption = Annotated[
    float, typer.Option(callback=_check_percentage, help="The share of the devices, up to 100.")
]
ReleaseOption = Annotated[int, typer.Option(min=1, help="The number of the job's last release.")]


@app.command("create")
@operator_command
async def release_version(
    client: "OperatorClient",
    job_id: NamedJobArgument,
    version: Annotated[int, typer.Option(min=0)],
    source_job_id: Annotated[
        str | None, typer.Option("--from", help="The job that has the version, if it is another.")
    ] = None,
    percentage: PercentageOption = 100,
    is_gated: Annotated[
        bool, typer.Option("--gate", help="Refuse a version that is worse on the job's devices.")
    ] = False,
    skip_gate: Annotated[
        bool, typer.Option("--skip-gate", help="Release without a gate. The audit log records it.")
    ] = False,
    evaluation_id: Annotated[
        int | None, typer.Option("--evaluation", min=1, help="Gate on this completed comparison.")
    ] = None,
    metrics: Annotated[
        list[str] | None, typer.Option("--metric", help="Gate on this metric only. Repeatable.")
    ] = None,
    tolerance: Annotated[
        float | None, typer.Option(min=0, max=1, help="Gate with this relative tolerance.")
    ] = None,
    min_locale_share: Annotated[
        float | None, typer.Option(min=0, max=1, help="Gate on the groups with this share.")
    ] = None,
    artifacts: Annotated[
        list[str] | None,
        typer.Option("--artifact", metavar="NAME=FILE", help="Release this file too. Repeatable."),
    ] = None,
    has_quantized_copy: Annotated[
        bool, typer.Option("--int8", help="Add an 8-bit copy of the model as the artifact int8.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Serve a version as the job's release. It needs --gate or --skip-gate."""
    options: dict[str, Any] = {
        "metrics": tuple(metrics or ()) or None,
        "tolerance": tolerance,
        "min_locale_share": min_locale_share,
    }
    settings = {name: value for name, value in options.items() if value is not None}
    gate = Gate(**settings) if is_gated or settings else None
    if skip_gate and (gate or evaluation_id):
        raise typer.BadParameter("it excludes --gate and its options", param_hint="--skip-gate")
    contents = _read_artifacts(artifacts or [])
    if gate and evaluation_id is None:
        typer.echo(f"The gate is waiting for the devices of job {job_id}", err=True)
    job = await client.release_version(
        job_id,
        version,
        source_job_id=source_job_id,
        percentage=percentage,
        gate=gate,
        evaluation_id=evaluation_id,
        skip_gate=skip_gate,
        artifacts=contents,
        has_quantized_copy=has_quantized_copy,
    )
    _print_served_releases(job, as_json)


@app.command("rollout")
@operator_command
async def extend_rollout(
    client: "OperatorClient",
    job_id: NamedJobArgument,
    release: ReleaseOption,
    percentage: PercentageOption,
    as_json: JsonOption = False,
) -> None:
    """Serve a staged release to more devices."""
    _print_served_releases(await client.extend_rollout(job_id, release, percentage), as_json)


@app.command("withdraw")
@operator_command
async def withdraw_release(
    client: "OperatorClient",
    job_id: NamedJobArgument,
    release: Annotated[
        int, typer.Option(min=1, help="The number of the job's last release, or a remaining one.")
    ],
    as_json: JsonOption = False,
) -> None:
    """Return a release's devices to the previous model."""
    from rookfl.core.rounds.release_withdrawals import list_same_fallbacks

    job = await client.withdraw_release(job_id, release)
    _print_served_releases(job, as_json)
    for withdrawn in job.releases:
        if withdrawn.number == release:
            histories = {other.job_id: other.releases for other in await client.list_jobs()}
            for other_id, number in list_same_fallbacks(
                histories | {job_id: job.releases}, job_id, withdrawn
            ):
                typer.echo(
                    f"Devices of release {release} can still get its files from job {other_id}, "
                    f"as release {number}; withdraw that one too to end them",
                    err=True,
                )


@app.command("list")
@operator_command
async def list_releases(
    client: "OperatorClient", job_id: JobIdArgument = None, as_json: JsonOption = False
) -> None:
    """List a job's recent releases, oldest first."""
    history = (await client.get_job(await resolve_job_id(client, job_id))).releases
    if as_json:
        print_json(history)
        return
    rows = [
        (
            item.number,
            get_release_state(history, item),
            f"{get_served_percentage(history, item):g}%",
            item.model and item.model.job_id,
            item.model and str(item.model.version),
            format_unix_time(item.unix_time),
            "skipped" if item.is_gate_skipped else item.evaluation_id,
            describe_operators(item),
            ", ".join(item.artifacts or ()) or None,
            describe_targeting(item.route) if item.route else None,
            describe_targeting(item.targeting) if item.targeting else None,
        )
        for item in history
    ]
    titles = ["RELEASE", "STATE", "ROLLOUT", "JOB", "VERSION", "TIME", "GATE", "OPERATOR"]
    print_table([*titles, "ARTIFACTS", "ROUTE", "FOR"], rows)


def _read_artifacts(options: list[str]) -> dict[str, bytes]:
    contents = {}
    try:
        for option in options:
            name, _, file_name = option.partition("=")
            if not file_name or name in contents:
                raise ValueError(f"it is {option!r}; expected NAME=FILE, with each NAME once")
            with Path(file_name).open("rb") as file:
                contents[name] = file.read(MAX_ARTIFACT_SIZE + 1)
        check_artifact_names(contents)
    except (OSError, ValueError) as error:
        raise typer.BadParameter(str(error), param_hint="--artifact") from error
    return contents


def _print_served_releases(job: JobStatus, as_json: bool) -> None:
    if as_json:
        print_json(job.releases[-1])
        return
    for release in list_served_releases(job.releases):
        print(f"Job {job.job_id} serves {describe_release(release)}")
