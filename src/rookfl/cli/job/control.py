"""The `rookfl job` commands that change a job."""

import math
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from rookfl.cli.common.operator_session import (
    JobIdArgument,
    NamedJobArgument,
    operator_command,
    resolve_job_id,
)
from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.job.assignments import parse_assignment, set_value
from rookfl.cli.job.status import print_job, warn_of_full_disk
from rookfl.core.config import JobConfig, WhitenedConfig
from rookfl.system.serialization.config_files import read_table

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

_STORAGE_WARNING_BYTES = 10**10


@operator_command
async def create_job(
    client: "OperatorClient",
    model_file: Annotated[
        Path | None,
        typer.Option(
            "--model",
            exists=True,
            help="A safetensors file, a shard index, a directory with either, or an .npz file. "
            "Required unless --config has a source table.",
        ),
    ] = None,
    config_file: Annotated[
        Path | None, typer.Option("--config", help="TOML file. Every key has a default.")
    ] = None,
    job_id: Annotated[
        str | None, typer.Option(help="Default: the model's file name without its extension.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Start training a model. Repeating the command has no further effect."""
    from rookfl.protocol.job_config import convert_job_config

    table = read_table(config_file) if config_file else {}
    config = convert_job_config(table, str(config_file))
    if config.query:
        raise typer.BadParameter("--config has a query table; use `rookfl query create`")
    if (model_file is None) == (config.source is None):
        raise typer.BadParameter("expected either --model, or a source table in --config")
    if model_file is None:
        if job_id is None:
            raise typer.BadParameter("a job with a source table needs --job-id")
        assert config_file
        job = await client.create_job(job_id, config, directory=config_file.parent)
        _print_warnings(list_warnings(config, job.latest.model_size))
    else:
        content = read_initial_model(model_file, config, "averaged_tensors" in table)
        job_id = _derive_job_id(model_file) if job_id is None else job_id
        job = await client.create_job(job_id, config, content)
    print_job(job, as_json)
    warn_of_full_disk(job)


def read_initial_model(
    model_file: Path, config: JobConfig, lists_averaged_tensors: bool, job_id: str = ""
) -> bytes:
    """Check the tensors' roles and print warnings, which name `job_id` unless it is empty."""
    from rookfl.client.model_files import read_model_file
    from rookfl.core.tensor_roles import (
        check_roles,
        list_role_warnings,
        list_unlisted_average_warnings,
    )
    from rookfl.core.versions.publication import check_tensor_count
    from rookfl.tensors import InvalidModelError, count_parameters, get_metadata, get_schema
    from rookfl.tensors.model_import import import_model

    try:
        content = read_model_file(model_file)
        model, metadata = import_model(content), get_metadata(content)
        check_tensor_count(model)
        check_roles(config, model, metadata)
    except InvalidModelError as error:
        raise CommandError(f"{model_file}: {error}") from error
    warnings = list_warnings(config, 4 * count_parameters(get_schema(model)))
    if lists_averaged_tensors:
        warnings += list_unlisted_average_warnings(config, model, metadata)
    warnings = list_role_warnings(config, model, metadata) + warnings
    _print_warnings([f"{job_id}: {text}" for text in warnings] if job_id else warnings)
    return content


def _print_warnings(warnings: list[str]) -> None:
    for warning in warnings:
        typer.echo(f"warning: {warning}", err=True)


@operator_command
async def pause_job(
    client: "OperatorClient", job_id: JobIdArgument = None, as_json: JsonOption = False
) -> None:
    """Open no more rounds until `job resume`. The active round finishes."""
    print_job(await client.pause_job(await resolve_job_id(client, job_id)), as_json)


@operator_command
async def resume_job(
    client: "OperatorClient", job_id: JobIdArgument = None, as_json: JsonOption = False
) -> None:
    """Continue a paused job."""
    print_job(await client.resume_job(await resolve_job_id(client, job_id)), as_json)


@operator_command
async def stop_job(
    client: "OperatorClient", job_id: NamedJobArgument, as_json: JsonOption = False
) -> None:
    """Abandon the active round and end training permanently. The versions stay."""
    print_job(await client.stop_job(job_id), as_json)


@operator_command
async def update_config(
    client: "OperatorClient",
    job_id: JobIdArgument = None,
    config_file: Annotated[
        Path | None, typer.Option("--config", help="TOML file with the keys to change.")
    ] = None,
    assignments: Annotated[
        list[str] | None,
        typer.Option(
            "--set", metavar="KEY=VALUE", help="Such as optimizer.learning_rate=0.3. Repeatable."
        ),
    ] = None,
    unset_keys: Annotated[
        list[str] | None,
        typer.Option("--unset", metavar="KEY", help="Restore a key's default. Repeatable."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Change settings from the next round on. The other keys keep their values."""
    from rookfl.protocol.job_config import change_job_config

    if not (config_file or assignments or unset_keys):
        raise typer.BadParameter("expected --config, --set or --unset")
    changes = read_table(config_file) if config_file else {}
    job = await client.get_job(await resolve_job_id(client, job_id))
    config = job.next_config or job.config
    for text in assignments or ():
        set_value(changes, *parse_assignment(text, msgspec.to_builtins(config)))
    for key in unset_keys or ():
        set_value(changes, key, None)
    # The server repeats this check, but cannot name the file.
    source = str(config_file) if config_file and not assignments else "the changed settings"
    changed = change_job_config(config, changes, source)
    if "optimizer" in changes:
        _print_warnings(_list_optimizer_warnings(changed))
    print_job(await client.update_config(job.job_id, changes), as_json)


@operator_command
async def roll_back_job(
    client: "OperatorClient",
    job_id: NamedJobArgument,
    version: Annotated[int, typer.Option("--to", min=0, help="The version to restore.")],
    as_json: JsonOption = False,
) -> None:
    """Publish an earlier version's model as a new version, and train on from it."""
    print_job(await client.roll_back_job(job_id, version), as_json)


def list_warnings(config: JobConfig, model_size: int) -> list[str]:
    """Describe the valid settings of a new job that are probably unintended."""
    from rookfl.core.versions.forecast import estimate_version_sizes

    # In TOML, a line that is appended to a file belongs to its last table.
    warnings = [
        f"{key} is in [training], so only devices read it; a job's keys precede the first table"
        for key in config.__struct_fields__
        if key in config.training
    ]
    warnings += _list_optimizer_warnings(config)
    count = min(config.verifiable_version_count, config.max_version or math.inf)
    byte_count = count * estimate_version_sizes(config, model_size).total_bytes
    if byte_count > _STORAGE_WARNING_BYTES:
        warnings.append(
            f"{count} versions will take up to {byte_count / 1e9:.0f} GB on each coordinator; "
            "lower verifiable_version_count if that does not fit"
        )
    return warnings


def _list_optimizer_warnings(config: JobConfig) -> list[str]:
    if config.privacy or not isinstance(config.optimizer, WhitenedConfig):
        return []
    return [
        'without privacy, optimizer.kind = "whitened" runs "adaptive", which starts with smaller '
        'steps, limits them by these rates and ignores fine_tune; write kind = "adaptive" or omit '
        "the table"
    ]


def _derive_job_id(model_file: Path) -> str:
    stem = model_file.absolute().stem.removesuffix(".safetensors.index")
    job_id = re.sub(r"[^a-z0-9_-]+", "-", stem.lower()).strip("_-")[:63]
    if not job_id:
        raise CommandError(f"no job ID can be derived from {model_file.name!r}; pass --job-id")
    return job_id
