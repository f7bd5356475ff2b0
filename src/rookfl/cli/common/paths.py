"""Refuses a URL as the value of a path parameter, which would name a local directory."""

import functools
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import typer

from rookfl.cli.common.options import CommandError

# `Path` has already reduced `s3://bucket` to `s3:/bucket`.
_URL_SCHEME = re.compile(r"[a-zA-Z][a-zA-Z0-9+.-]+:")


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
            if isinstance(path, Path) and _URL_SCHEME.fullmatch(path.as_posix().split("/")[0]):
                raise CommandError(
                    f"{path.parts[0]}//{'/'.join(path.parts[1:])} is a URL; expected a local path. "
                    "Mount the storage or copy the files, or give the absolute path of a local "
                    f"directory named {path.parts[0]!r}"
                )
        return callback(**arguments)

    return run_command
