"""`rookfl privacy`: choose a private job's settings, and state a release's guarantee."""

import textwrap
from typing import TYPE_CHECKING, Annotated

import typer

from rookfl.cli.common.operator_session import JobIdArgument, operator_command, resolve_job_id
from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.output import print_json

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

app = typer.Typer(help="Plan and report differential privacy.", no_args_is_help=True)

_LINE_LENGTH = 100


@app.command("plan")
def print_plan(
    population: Annotated[
        int, typer.Option(min=1, max=10**12, help="The devices that check in while the job runs.")
    ],
    epsilon: float = 5.0,
    delta: float = 1e-10,
    is_secure: Annotated[
        bool, typer.Option("--secure/--no-secure", help="With secure aggregation.")
    ] = True,
    completion_rate: Annotated[
        float, typer.Option(help="The fraction of invited devices that report.")
    ] = 0.6,
    cohort_size: Annotated[int | None, typer.Option(min=1, help="Default: chosen.")] = None,
    round_count: Annotated[
        int | None, typer.Option("--rounds", min=1, help="Default: 200 or 100.")
    ] = None,
    use_json: JsonOption = False,
) -> None:
    """Print the settings of a job file for a budget, or refuse a fleet that is too small."""
    import msgspec

    from rookfl.core.config import MAX_COHORT_SIZE
    from rookfl.core.rounds.privacy_plans import RELATIVE_NOISE_LEVELS, BudgetRequest, plan_budget
    from rookfl.core.settings.privacy import PrivacyConfig

    if not 0.01 <= completion_rate <= 1:
        raise CommandError(f"--completion-rate is {completion_rate:g}; expected 0.01 to 1")
    if (cohort_size or 0) > MAX_COHORT_SIZE:
        raise CommandError(f"--cohort-size is {cohort_size}; the limit is {MAX_COHORT_SIZE}")
    options = is_secure, completion_rate, cohort_size, round_count
    try:
        table = {"epsilon": epsilon, "delta": delta, "round_count": round_count or 1}
        msgspec.convert(table, PrivacyConfig)
        plan = plan_budget(BudgetRequest(population, epsilon, delta, *options))
    except (ValueError, msgspec.ValidationError) as error:
        raise CommandError(str(error)) from error
    if use_json:
        return print_json(plan)
    privacy, ratio = plan.privacy, plan.relative_noise / RELATIVE_NOISE_LEVELS[0]
    secure_lines = [
        "\n[secure_aggregation]",
        "# The servers must be trusted unless each key holder's node file lists the job:",
        f"# job_budgets.JOB_ID = {{ epsilon = {epsilon!r}, delta = {delta!r} }}",
    ]
    lines = [
        f"# This plan needs {plan.min_population:,} devices. Each trains in at most "
        f"{privacy.max_participation_count} of its rounds.",
        f"# The noise multiplier is {plan.noise_multiplier:g}. A round's mean has {ratio:.2g} "
        "times the noise of the manual's secure job.",
        f"cohort_size = {plan.cohort_size}",
        f"quorum = {plan.quorum}",
        "\n[privacy]",
        f"epsilon = {epsilon!r}",
        f"delta = {delta!r}",
        f"round_count = {privacy.round_count}",
        f"min_separation = {privacy.separation}",
        *secure_lines * is_secure,
        "\n[optimizer]",
        "fine_tune = false  # Use true for a pretrained model or adapters.",
    ]
    return print("\n".join(lines))


@app.command("report")
@operator_command
async def print_report(
    client: "OperatorClient",
    job_id: JobIdArgument = None,
    number: Annotated[
        int | None, typer.Option("--release", min=1, help="Default: the last release.")
    ] = None,
    use_json: JsonOption = False,
) -> None:
    """State a release's guarantee over its whole lineage, and the assumptions."""
    from rookfl.core.privacy.statements import NoGuaranteeError, create_statement

    job = await client.get_job(await resolve_job_id(client, job_id))
    releases = [item for item in job.releases if number in (None, item.number)]
    if not releases:
        listed = ", ".join(str(item.number) for item in job.releases) or "none"
        raise CommandError(f"job {job.job_id!r} has no such release; its recent ones: {listed}")
    try:
        statement = create_statement(releases[-1])
    except NoGuaranteeError as error:
        raise CommandError(str(error)) from error
    if use_json:
        return print_json(statement)
    print(f"Release {statement.release} of {job.job_id}, SHA-256 {statement.model_digest}\n")
    for paragraph in statement.guarantee:
        print(textwrap.fill(paragraph, _LINE_LENGTH), end="\n\n")
    return print("Assumptions and limits:", *(f"- {x}" for x in statement.assumptions), sep="\n")
