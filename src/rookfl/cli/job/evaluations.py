"""`rookfl evaluation`: score and compare models on a job's devices."""

import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rookfl.cli.common.operator_session import JobIdArgument, operator_command, resolve_job_id
from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.output import print_json, print_table
from rookfl.cli.job.history import BeforeOption, CountOption
from rookfl.core.quality.gate import list_missing_groups, list_score_shortages
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.releases import Gate
from rookfl.core.settings.targeting import JOB_ID_PATTERN
from rookfl.protocol.evaluations import VersionReference
from rookfl.protocol.operator import DEFAULT_LIST_COUNT, format_unix_time

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

evaluation_app = typer.Typer(
    help="Score and compare models on a job's devices.", no_args_is_help=True
)

_MODEL_HELP = "VERSION, latest, JOB:VERSION, JOB:latest, or a model file."
_JobArgument = Annotated[str, typer.Argument(help="The job whose devices evaluate.")]
_IdArgument = Annotated[int, typer.Argument(min=1, help="The evaluation's number.")]
_WaitOption = Annotated[
    bool, typer.Option("--wait", help="Wait for the result. Fails unless it is completed.")
]


@evaluation_app.command("start")
@operator_command
async def start_evaluation(
    client: "OperatorClient",
    job_id: _JobArgument,
    candidate: Annotated[str, typer.Argument(help=_MODEL_HELP)] = "latest",
    baseline: Annotated[
        str | None, typer.Option(help=f"Compare with this model: {_MODEL_HELP}")
    ] = None,
    waits: _WaitOption = False,
    as_json: JsonOption = False,
) -> None:
    """Have devices score a model in the job's next round. They upload only metrics."""
    evaluation = await client.start_evaluation(
        job_id,
        await _parse_model(client, job_id, candidate),
        None if baseline is None else await _parse_model(client, job_id, baseline),
    )
    await _report_evaluation(client, job_id, evaluation, waits, as_json)


@evaluation_app.command("show")
@operator_command
async def show_evaluation(
    client: "OperatorClient",
    job_id: _JobArgument,
    evaluation_id: _IdArgument,
    waits: _WaitOption = False,
    as_json: JsonOption = False,
) -> None:
    """Show an evaluation's means and 95% confidence intervals, overall and by locale."""
    evaluation = await client.get_evaluation(job_id, evaluation_id)
    await _report_evaluation(client, job_id, evaluation, waits, as_json)


@evaluation_app.command("list")
@operator_command
async def list_evaluations(
    client: "OperatorClient",
    job_id: JobIdArgument = None,
    before: BeforeOption = None,
    count: CountOption = DEFAULT_LIST_COUNT,
    as_json: JsonOption = False,
) -> None:
    """List evaluations, newest first."""
    evaluations = await client.list_evaluations(await resolve_job_id(client, job_id), before, count)
    if as_json:
        print_json(evaluations)
        return
    rows = (
        [e.evaluation_id, e.candidate, e.baseline, format_unix_time(e.requested_unix_time), e.state]
        for e in evaluations
    )
    print_table(["EVALUATION", "CANDIDATE", "BASELINE", "REQUESTED", "STATE"], rows)


@evaluation_app.command("cancel")
@operator_command
async def cancel_evaluation(
    client: "OperatorClient",
    job_id: _JobArgument,
    evaluation_id: _IdArgument,
    as_json: JsonOption = False,
) -> None:
    """Cancel a pending evaluation, and abandon its round."""
    print_evaluation(await client.cancel_evaluation(job_id, evaluation_id), as_json)


def print_evaluation(evaluation: FleetEvaluation, as_json: bool) -> None:
    if as_json:
        print_json(evaluation)
        return
    models = " against ".join(map(str, evaluation.models))
    reason = f": {evaluation.failure_reason}" if evaluation.failure_reason else ""
    print(f"Evaluation {evaluation.evaluation_id} of {models}: {evaluation.state}{reason}")
    rows = [
        [name, key, g.device_count, g.candidate, g.baseline, g.difference]
        for name, scores in evaluation.metrics.items()
        for key, g in [("(all)", scores.overall), *scores.locales.items(), *scores.groups.items()]
        if g
    ]
    if rows:
        print_table(["METRIC", "GROUP", "DEVICES", "CANDIDATE", "BASELINE", "DIFFERENCE"], rows)
    shortages = list_score_shortages(evaluation.metrics.values())
    for shortage in list_missing_groups(Gate(), evaluation) + shortages:
        print(f"Warning: {shortage}")
    for name, scores in evaluation.metrics.items():
        counts = scores.candidate_invalid_count, scores.baseline_invalid_count
        margin = f" ± {scores.invalid_count_margin}" if scores.invalid_count_margin else ""
        for model, count in zip(evaluation.models, counts, strict=False):
            if count:
                print(
                    f"Warning: {name} of {model} is missing, not finite or out of range on "
                    f"{count}{margin} of {evaluation.device_count} devices, which the means omit"
                )


async def _report_evaluation(
    client: "OperatorClient", job_id: str, evaluation: FleetEvaluation, waits: bool, as_json: bool
) -> None:
    number = evaluation.evaluation_id
    if waits and evaluation.state == "pending":
        typer.echo(f"Evaluation {number} is waiting for the devices of job {job_id}", err=True)
        evaluation = await client.wait_for_evaluation(job_id, number)
    print_evaluation(evaluation, as_json)
    if waits and evaluation.state != "completed":
        raise CommandError(f"evaluation {number} has no result")


async def _parse_model(
    client: "OperatorClient", job_id: str, text: str
) -> VersionReference | bytes:
    from rookfl.client.model_files import read_model_file
    from rookfl.tensors import InvalidModelError

    if match := re.fullmatch(rf"(?:({JOB_ID_PATTERN}):)?([0-9]{{1,15}}|latest)", text):
        source_id = match[1] or job_id
        if match[2] == "latest":
            return VersionReference((await client.get_job(source_id)).latest.version, source_id)
        return VersionReference(int(match[2]), source_id)
    try:
        return read_model_file(Path(text))
    except FileNotFoundError as error:
        raise CommandError(f"there is no file {text!r}; expected {_MODEL_HELP}") from error
    except InvalidModelError as error:
        raise CommandError(f"{text}: {error}") from error
