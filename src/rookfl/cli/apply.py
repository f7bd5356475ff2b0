"""The `rookfl apply` command."""

import json
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from rookfl.cli.common.operator_session import operator_command
from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.output import escape_line, print_json
from rookfl.cli.job.control import read_initial_model
from rookfl.cli.job.status import warn_of_full_disk
from rookfl.cli.portfolio_file import PortfolioJob, read_portfolio
from rookfl.protocol.errors import RefusalError
from rookfl.protocol.portfolio import MAX_FILE_BYTES, JobChange

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient


@operator_command
async def apply_portfolio(
    client: "OperatorClient",
    portfolio_file: Annotated[
        Path, typer.Argument(help="TOML file with [defaults] and one [jobs.ID] per job.")
    ],
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Print the differences, and change nothing.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Create and update every job of a file. Other jobs stay, and a repetition has no effect."""
    jobs = read_portfolio(portfolio_file)
    configs = {job_id: job.config for job_id, job in jobs.items()}
    try:
        steps = await client.plan_portfolio(configs)
        new_jobs = {step.job_id: jobs[step.job_id] for step in steps if step.is_new}
        # Only the plan tells which jobs are new. The files of the others may be deleted.
        files = _read_vocabularies(portfolio_file, new_jobs)
        models = _read_models(portfolio_file, new_jobs) if new_jobs else {}
        if files or models:
            model_sizes = {job_id: len(content) for job_id, content in models.items()}
            await client.plan_portfolio(configs, files, model_sizes)
    except RefusalError as error:
        raise CommandError(f"{portfolio_file}: {error.message}") from error
    status = None
    for step in steps:
        if step.is_new and not is_dry_run:
            config = jobs[step.job_id].config
            status = await client.create_job(
                step.job_id, config, models.get(step.job_id), portfolio_file.parent
            )
        elif step.changes and not is_dry_run:
            status = await client.update_config(step.job_id, step.changes)
        if not as_json:
            _print_step(step)
    if as_json:
        print_json(steps)
    elif is_dry_run:
        print("Dry run: nothing was changed")
    if status:
        warn_of_full_disk(status)


def _read_vocabularies(portfolio_file: Path, jobs: Mapping[str, PortfolioJob]) -> dict[str, bytes]:
    files: dict[str, bytes] = {}
    for job_id, job in jobs.items():
        for name, path in job.config.source.files.items() if job.config.source else ():
            prefix = f"{portfolio_file}: jobs.{job_id}: source.{name}_file"
            try:
                with (portfolio_file.parent / path).open("rb") as file:
                    files[path] = file.read(MAX_FILE_BYTES + 1)
            except OSError as error:
                raise CommandError(f"{prefix}: {error}") from error
            if sum(map(len, files.values())) > MAX_FILE_BYTES:
                raise CommandError(
                    f"{prefix}: the new jobs' vocabulary files exceed {MAX_FILE_BYTES} bytes in all"
                )
    return files


def _read_models(portfolio_file: Path, jobs: Mapping[str, PortfolioJob]) -> dict[str, bytes]:
    """Check every model before the first command. Jobs with equal files share one content."""
    from rookfl.core.versions.publication import create_initial_version
    from rookfl.tensors import InvalidModelError, get_metadata
    from rookfl.tensors.model_import import import_model

    models: dict[str, bytes] = {}
    contents: dict[bytes, bytes] = {}
    for job_id, (config, model_file, lists_averaged_tensors) in jobs.items():
        prefix = f"{portfolio_file}: jobs.{job_id}"
        if model_file:
            try:
                content = read_initial_model(model_file, config, lists_averaged_tensors, job_id)
                create_initial_version(job_id, config, import_model(content), get_metadata(content))
            except (CommandError, InvalidModelError, OSError) as error:
                raise CommandError(f"{prefix}: initial_model: {error}") from error
            models[job_id] = contents.setdefault(content, content)
        elif not (config.source or config.query):
            raise CommandError(f"{prefix}: a new job needs initial_model or a source table")
    return models


def _print_step(step: JobChange) -> None:
    action = "create" if step.is_new else "update" if step.changes else "unchanged"
    print(f"{action:9}  {step.job_id}", flush=True)
    for line in _describe_changes(step.previous, step.changes):
        print(f"{'':11}{escape_line(line)}")


def _describe_changes(previous: Mapping[str, Any], changes: Mapping[str, Any]) -> Iterator[str]:
    for key, value in changes.items():
        old = previous.get(key)
        if isinstance(value, dict) and isinstance(old, dict):
            yield from (f"{key}.{line}" for line in _describe_changes(old, value))
        elif (texts := (_format_value(old), _format_value(value)))[0] != texts[1]:
            yield f"{key}: {' -> '.join(texts)}"


def _format_value(value: object) -> str:
    return "unset" if value is None else json.dumps(value, ensure_ascii=False)
