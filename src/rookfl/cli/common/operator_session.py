"""What the commands that call the operator API share."""

import inspect
import re
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

from rookfl.cli.common.imports import freeze_imports
from rookfl.cli.common.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    CaFileOption,
    ClusterOption,
    CommandError,
    Connection,
    OperatorTokenFileOption,
    OperatorUrlsOption,
    resolve_operator_connection,
)
from rookfl.cli.common.output import escape_output
from rookfl.protocol.errors import RefusalError
from rookfl.protocol.evaluations import FILE_JOB_PATTERN

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

T = TypeVar("T")

JobIdArgument = Annotated[
    str | None, typer.Argument(help="The job. Optional if the cluster has exactly one.")
]
# A command that cannot be undone never implies its job.
NamedJobArgument = Annotated[str, typer.Argument(help="The job.")]

# Longer than a leader election, and short enough to report a stopped cluster promptly.
_RETRY_TIMEOUT_SECONDS = 10.0
# The client builds a request's top-level fields from a struct, so no argument causes this refusal.
_FIELD_MISMATCH_PATTERN = re.compile(
    r"the (?:body|backup) is invalid: Object (?:contains unknown|missing required) field (`\w+`)"
)
# A coordinator replies once it has checked or replicated a whole blob, of up to 3 GiB. A request
# ends sooner if another coordinator reports that its server is dead.
_BLOB_TIMEOUT_SECONDS = 300.0


def backup_command(command: Callable[..., Awaitable[None]]) -> Callable[..., None]:
    """Like `operator_command`, for a command that transfers every kind of blob."""
    return operator_command(command, read_timeout_seconds=_BLOB_TIMEOUT_SECONDS)


def operator_command(
    command: Callable[..., Awaitable[None]], **transport_options: Any
) -> Callable[..., None]:
    """Make a Typer command that has the connection options in place of the first parameter."""

    def run_command(
        *,
        cluster_directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
        urls: OperatorUrlsOption = None,
        token_file: OperatorTokenFileOption = None,
        ca_file: CaFileOption = None,
        **arguments: Any,
    ) -> None:
        connection = resolve_operator_connection(cluster_directory, urls, token_file, ca_file)
        with escape_output():
            run_operation(
                connection, lambda client: command(client, **arguments), **transport_options
            )

    _, *own_parameters = inspect.signature(command).parameters.values()
    *connection_parameters, _ = inspect.signature(run_command).parameters.values()
    parameters = [*own_parameters, *connection_parameters]
    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {item.name: item.annotation for item in parameters}
    run_command.__doc__ = command.__doc__
    return run_command


def run_operation(
    connection: Connection,
    operation: Callable[["OperatorClient"], Awaitable[T]],
    **transport_options: Any,
) -> T:
    with freeze_imports():
        import asyncio

        from rookfl.client import HttpTransport, OperatorClient, TransportError

    async def run_with_client() -> T:
        async with HttpTransport(connection.ca_file, **transport_options) as transport:
            try:
                client = OperatorClient(
                    connection.urls,
                    connection.secret,
                    transport,
                    retry_timeout_seconds=_RETRY_TIMEOUT_SECONDS,
                )
            except ValueError as error:
                raise CommandError(str(error)) from error
            return await operation(client)

    try:
        return asyncio.run(run_with_client())
    except TransportError as error:
        raise CommandError(
            f"no coordinator answered within {_RETRY_TIMEOUT_SECONDS:g} s; "
            f"check that the cluster is running. Last error: {error.message}"
        ) from error
    except RefusalError as error:
        if match := _FIELD_MISMATCH_PATTERN.fullmatch(error.message):
            raise CommandError(
                f"the coordinator runs another release, whose request differs in {match[1]}; "
                "repeat the command once this machine and every coordinator are upgraded"
            ) from error
        raise


async def resolve_job_id(client: "OperatorClient", job_id: str | None) -> str:
    if job_id is not None:
        return job_id
    # The jobs that hold evaluated model files are never implied, nor a query beside a model.
    jobs = await client.list_jobs()
    jobs = [job for job in jobs if not job.config.query] or jobs
    job_ids = [job.job_id for job in jobs if not re.fullmatch(FILE_JOB_PATTERN, job.job_id)]
    if not job_ids:
        raise CommandError("the cluster has no job; create one with `rookfl job create`")
    if len(job_ids) > 1:
        raise CommandError(f"JOB_ID is required; the cluster has the jobs {', '.join(job_ids)}")
    return job_ids[0]
