"""`rookfl job export`: a job's metrics for other tools."""

from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rookfl.cli.common.operator_session import JobIdArgument, operator_command, resolve_job_id
from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.output import create_progress, print_json
from rookfl.protocol.metrics import format_metrics_csv

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient


@operator_command
async def export_metrics(
    client: "OperatorClient",
    job_id: JobIdArgument = None,
    first_version: Annotated[int, typer.Option(min=0, help="Omit earlier versions.")] = 0,
    log_directory: Annotated[
        Path | None,
        typer.Option("--tensorboard", file_okay=False, help="Write events to DIRECTORY/JOB_ID."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Print the metrics of every version and stratum as CSV, or write TensorBoard events."""
    if log_directory and not find_spec("tensorboard"):
        raise CommandError("--tensorboard needs `pip install 'rookfl[tensorboard]'`")
    job = await client.get_job(await resolve_job_id(client, job_id))
    if first_version < (first_available := job.first_manifest_version - 1):
        typer.echo(f"Warning: the metrics before version {first_available} are archived", err=True)
    with create_progress() as progress:
        progress.add_task("Reading metrics", total=None)
        rows = await client.list_metrics(job.job_id, first_version)
    if log_directory:
        from rookfl.client.tensorboard import write_events

        write_events(rows, log_directory / job.job_id)
    if as_json:
        print_json(rows)
    elif log_directory:
        typer.echo(f"Wrote {len(rows):,} values to {log_directory / job.job_id}")
    else:
        typer.echo(format_metrics_csv(rows).encode(), nl=False)
