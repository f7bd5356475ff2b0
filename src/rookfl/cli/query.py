"""`rookfl query`: statistics of the devices' data, with differential privacy (docs/queries.md)."""

import enum
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, get_args

import typer

from rookfl.cli.common.operator_session import operator_command
from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.output import escape_line, print_json, print_table
from rookfl.cli.job.assignments import parse_assignment, set_value
from rookfl.cli.job.status import format_state
from rookfl.core.settings.privacy import format_budget
from rookfl.core.settings.query import QueryKind
from rookfl.core.settings.targeting import describe_targeting
from rookfl.protocol.operator import JobStatus
from rookfl.system.serialization.config_files import read_table

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

app = typer.Typer(help="Find common words, histograms and means on devices.", no_args_is_help=True)

Kind = enum.StrEnum("Kind", {name: name for name in get_args(QueryKind)})  # type: ignore[misc]
NameArgument = Annotated[str, typer.Argument(help="The query's job ID, by which apps allow it.")]

# With the bidirectional controls, which would reorder the letters that a reviewer sees.
_CONTROL_CHARACTER = re.compile("[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")


@app.command("create")
@operator_command
async def create_query(
    client: "OperatorClient",
    name: NameArgument,
    kind: Annotated[Kind, typer.Option()],
    epsilon: Annotated[float, typer.Option(help="The budget of all its rounds.")],
    delta: Annotated[float | None, typer.Option(help="Default: 1e-8.")] = None,
    max_word_size: Annotated[
        int | None, typer.Option(help="In bytes of UTF-8. Default: 64, the maximum.")
    ] = None,
    categories: Annotated[
        list[str] | None, typer.Option("--category", help="A histogram's category. Repeatable.")
    ] = None,
    bounds: Annotated[
        list[float] | None,
        typer.Option(
            "--bound", help="An edge of a histogram's bins or a mean's range. Repeatable."
        ),
    ] = None,
    cohort_size: Annotated[
        int | None, typer.Option(help="Invitations per round. Default: 6000.")
    ] = None,
    locales: Annotated[
        list[str] | None, typer.Option("--locale", help="Ask only these devices. Repeatable.")
    ] = None,
    config_file: Annotated[
        Path | None,
        typer.Option("--config", help="TOML file with a job's keys, such as targeting."),
    ] = None,
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="KEY=VALUE", help="Such as quorum=2000. Repeatable."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Start a masked, differentially private query. Repeating the command has no further effect."""
    from rookfl.protocol.job_config import convert_job_config

    table = read_table(config_file) if config_file else {}
    options = {
        "query.kind": str(kind),
        "query.epsilon": epsilon,
        "query.delta": delta,
        "query.max_word_size": max_word_size,
        "query.categories": categories,
        "query.bounds": bounds,
        "cohort_size": cohort_size,
        "targeting.locales": locales,
    }
    for key, value in [*options.items(), *(parse_assignment(t, table) for t in assignments or ())]:
        if value is not None:
            set_value(table, key, value)
    _print_query(await client.create_job(name, convert_job_config(table, "the query")), as_json)


@app.command("status")
@operator_command
async def print_status(
    client: "OperatorClient", name: NameArgument, as_json: JsonOption = False
) -> None:
    """Show a query's rounds and budget, and what it waits for."""
    _print_query(await client.get_job(name), as_json)


@app.command("result")
@operator_command
async def print_result(
    client: "OperatorClient",
    name: NameArgument,
    wait_seconds: Annotated[
        float, typer.Option("--wait", min=0, help="Wait this many seconds for the last round.")
    ] = 0,
    words_file: Annotated[
        Path | None,
        typer.Option(dir_okay=False, help="Also create this file, with a word per line."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show a finished query's values, each with half of its 95% confidence interval."""
    result = await client.get_query_result(name, wait_seconds)
    if words_file:
        _write_words(words_file, [row.label for row in result.rows if row.label])
    if as_json:
        print_json(result)
    else:
        print_table(
            [header.upper().replace(" ", "_") for header in result.headers], result.format_rows()
        )


def _write_words(path: Path, labels: list[str]) -> None:
    """A line break would hide a second word from the reviewer, and shift a vocabulary's rows."""
    words = [label for label in labels if not _CONTROL_CHARACTER.search(label)]
    # An existing file may have been reviewed.
    with path.open("x", encoding="utf-8") as output:
        output.writelines(f"{word}\n" for word in words)
    if count := len(labels) - len(words):
        typer.echo(f"warning: {path} omits {count} words with control characters", err=True)


def _print_query(job: JobStatus, as_json: bool) -> None:
    config, query = job.config, job.config.query
    if not (query and job.latest.privacy):
        raise CommandError(f"job {job.job_id!r} trains a model; use `rookfl job status`")
    if as_json:
        print_json(job)
        return
    print(f"Query    {job.job_id} ({query.kind})")
    print(f"State    {format_state(job)}")
    print(f"Privacy  {format_budget(query.privacy, job.latest.privacy)}")
    print(
        f"Devices  each round invites {config.cohort_size} and needs {config.quorum} answers; "
        "a device answers once"
    )
    if config.targeting:
        print(f"Targets  {escape_line(describe_targeting(config.targeting))}")
    for round_ in job.ended_rounds:
        reason = f": {escape_line(round_.abandon_reason)}" if round_.abandon_reason else ""
        print(
            f"Round {round_.round_id}: {round_.phase} with {round_.update_count} answers "
            f"from {round_.invited_count} invited devices{reason}"
        )
