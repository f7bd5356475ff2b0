"""`rookfl operator` and `rookfl audit`: named credentials, and the log of their changes."""

from typing import TYPE_CHECKING, Annotated, cast, get_args

import typer

from rookfl.cli.common.operator_session import operator_command
from rookfl.cli.common.options import CommandError, JsonOption
from rookfl.cli.common.output import escape_line, print_json, print_table
from rookfl.cli.common.paths import check_directory
from rookfl.protocol.access import OperatorRole, format_changes
from rookfl.protocol.operator import DEFAULT_LIST_COUNT, format_unix_time

if TYPE_CHECKING:
    from rookfl.client.operator import OperatorClient

operator_app = typer.Typer(help="Manage named operator credentials.", no_args_is_help=True)
audit_app = typer.Typer(help="Read and archive the audit log.", no_args_is_help=True)

_NameArgument = Annotated[str, typer.Argument(help="The operator's name in the audit log.")]


@operator_app.command("create")
@operator_command
async def create_operator(
    client: "OperatorClient",
    name: _NameArgument,
    role: Annotated[str, typer.Option(help="viewer, trainer or administrator.")],
    as_json: JsonOption = False,
) -> None:
    """Print a new token. The cluster stores only its hash, so it cannot be shown again."""
    if role not in get_args(OperatorRole):
        raise typer.BadParameter(f"--role is {role!r}; expected one of {get_args(OperatorRole)}")
    token = await client.create_operator(name, cast(OperatorRole, role))
    if as_json:
        print_json({"name": name, "role": role, "token": token})
    else:
        typer.echo(token)


@operator_app.command("list")
@operator_command
async def list_operators(client: "OperatorClient", as_json: JsonOption = False) -> None:
    """List the named operators, revoked ones included."""
    operators = await client.list_operators()
    if as_json:
        print_json(operators)
        return
    rows = (
        [
            item.name,
            item.role,
            format_unix_time(item.created_unix_time),
            item.revoked_unix_time and format_unix_time(item.revoked_unix_time),
        ]
        for item in operators
    )
    print_table(["NAME", "ROLE", "CREATED", "REVOKED"], rows)


@operator_app.command("revoke")
@operator_command
async def revoke_operator(client: "OperatorClient", name: _NameArgument) -> None:
    """Invalidate an operator's token on every coordinator."""
    await client.revoke_operator(name)
    typer.echo(f"Operator {name} is revoked")


@audit_app.command("list")
@operator_command
async def list_entries(
    client: "OperatorClient",
    subject: Annotated[
        str | None, typer.Argument(help="Only changes of this job, node or operator.")
    ] = None,
    before: Annotated[int | None, typer.Option(min=0, help="Only earlier entries.")] = None,
    count: Annotated[int, typer.Option(min=1, help="How many to list.")] = DEFAULT_LIST_COUNT,
    as_json: JsonOption = False,
) -> None:
    """List who changed what, newest first."""
    entries = await client.list_audit_entries(subject, before, count)
    if as_json:
        print_json(entries)
        return
    for entry in entries:
        time = format_unix_time(entry.unix_time)
        typer.echo(f"{entry.sequence}  {time}  {entry.operator}  {entry.action}  {entry.subject}")
        for change in format_changes(entry.before, entry.after):
            typer.echo(f"    {escape_line(change)}")


@audit_app.command("archive")
@operator_command
async def archive_entries(
    client: "OperatorClient",
    directory: Annotated[
        str, typer.Argument(callback=check_directory, help="A backup directory or s3:// URL.")
    ],
    before: Annotated[
        int | None, typer.Option(min=1, help="Delete only earlier entries. Default: all.")
    ] = None,
) -> None:
    """Copy the audit log to a directory, then delete the copied entries from the cluster."""
    from rookfl.cluster.audit import save_audit_log
    from rookfl.cluster.backup.directories import open_directory

    destination = open_directory(directory)
    log = await save_audit_log(client.get_audit_page, destination)
    before = before or log.last_sequence + 1
    if before > log.last_sequence + 1:
        raise CommandError(f"--before is {before}, but the last entry is {log.last_sequence}")
    log_directory = destination.format_path(f"audit/{log.log_id}")
    await client.prune_audit_log(log.log_id, before)
    typer.echo(f"The entries before {before} are archived in {log_directory}")
