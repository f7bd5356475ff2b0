"""The `rookfl job` commands that list earlier attempts and versions with their times."""

from typing import TYPE_CHECKING, Annotated

import typer

from rookfl.cli.common.operator_session import JobIdArgument, operator_command, resolve_job_id
from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.output import print_json, print_table
from rookfl.core.records.rounds import Phase
from rookfl.protocol.operator import DEFAULT_LIST_COUNT, MAX_LIST_COUNT, format_unix_time

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

CountOption = Annotated[int, typer.Option(min=1, max=MAX_LIST_COUNT, help="How many to list.")]
BeforeOption = Annotated[int | None, typer.Option(min=0, help="List only lower numbers.")]


@operator_command
async def list_rounds(
    client: "OperatorClient",
    job_id: JobIdArgument = None,
    round_id: Annotated[int | None, typer.Option("--round", min=1, help="Only this one.")] = None,
    before: BeforeOption = None,
    count: CountOption = DEFAULT_LIST_COUNT,
    is_abandoned: Annotated[bool, typer.Option("--abandoned", help="Omit published ones.")] = False,
    as_json: JsonOption = False,
) -> None:
    """List ended attempts, newest first, with their times, quorums and outcomes."""
    job_id = await resolve_job_id(client, job_id)
    if round_id is None:
        phase = Phase.ABANDONED if is_abandoned else None
        rounds = await client.list_rounds(job_id, before, count, phase)
    else:
        rounds = await client.list_rounds(job_id, round_id + 1, 1)
        if not rounds or rounds[0].round_id != round_id:
            raise CommandError(f"job {job_id!r} has no record of an ended round {round_id}")
    if as_json:
        print_json(rounds)
        return
    rows = (
        [
            round_.round_id,
            format_unix_time(round_.ended_unix_time),
            f"{round_.phase_started_at - round_.opened_at:.1f}",
            str(round_.invited_count),
            str(round_.update_count),
            round_.quorum,
            f"{round_.phase}: {round_.abandon_reason or round_.product}",
        ]
        for round_ in rounds
    )
    print_table(["ROUND", "ENDED", "SECONDS", "INVITED", "UPDATES", "QUORUM", "OUTCOME"], rows)


@operator_command
async def list_versions(
    client: "OperatorClient",
    job_id: JobIdArgument = None,
    before: BeforeOption = None,
    count: CountOption = DEFAULT_LIST_COUNT,
    as_json: JsonOption = False,
) -> None:
    """List versions, newest first, with the times of their publication."""
    job = await client.get_job(await resolve_job_id(client, job_id))
    indices = job.numbering.list_indices(0, len(range(job.latest.version + 1)[:before]))
    numbers = list(map(job.numbering.get_version, indices[-count:]))
    records = [await client.get_version(job.job_id, number) for number in reversed(numbers)]
    if as_json:
        print_json(records)
        return
    rows = (
        [str(record.version), format_unix_time(record.published_unix_time), record.model_digest]
        for record in records
    )
    print_table(["VERSION", "PUBLISHED", "MODEL_DIGEST"], rows)
