"""Checks path parameters. A URL in place of a path would name a local directory."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import typer

from rookfl.cli.common.options import CommandError
from rookfl.system.serialization.config_files import check_local_path


def add_path_checks(app: typer.Typer) -> None:
    """Apply to every command of `app` and of its groups."""
    for command in app.registered_commands:
        command.callback = command.callback and _add_path_check(command.callback)
    for group in app.registered_groups:
        if group.typer_instance:
            add_path_checks(group.typer_instance)


def check_directory(address: str | None) -> str | None:
    """The callback of a parameter that is a local directory or an `s3://` URL."""
    if address is not None and not address.startswith("s3://"):
        from rookfl.cluster.backup.directories import check_local_address

        check_local_address(address)
        if Path(address).is_file():
            raise typer.BadParameter(f"Directory {address!r} is a file.")
    return address


def check_existing_directory(address: str | None) -> str | None:
    if check_directory(address) is not None:
        from rookfl.cluster.backup.directories import open_directory

        if not open_directory(address or "").has_directory(""):
            raise typer.BadParameter(f"Directory {address!r} does not exist.")
    return address


def _add_path_check(callback: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(callback)
    def run_command(**arguments: Any) -> Any:
        for path in arguments.values():
            if isinstance(path, Path):
                try:
                    check_local_path(path)
                except ValueError as error:
                    raise CommandError(str(error)) from error
        return callback(**arguments)

    return run_command
