"""Refuses a URL as the value of a path parameter, which would name a local directory."""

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
