"""The `--set KEY=VALUE` and `--unset KEY` options, as a JSON merge patch."""

import contextlib
import re
import tomllib
from collections.abc import Mapping
from typing import Any

import typer

from rookfl.cli.common.options import CommandError

# Text that starts like a number, an array, a table or a quoted string, or that names no value.
_AMBIGUOUS_PATTERN = re.compile(r"""[-+.,\d\[{"'\u2212\u201c].*|none|null|""", re.I | re.S)


def parse_assignment(text: str, settings: Mapping[str, Any] | None = None) -> tuple[str, object]:
    """Return the key and the TOML value. `settings` are the job's present ones.

    A shell removes quotes, so a word is a string, unless it would replace another type.
    """
    key, separator, value = (part.strip() for part in text.partition("="))
    if not (key and separator):
        raise typer.BadParameter(f"{text!r} is not KEY=VALUE", param_hint="--set")
    if value.lower() in ("true", "false"):
        return key, value.lower() == "true"
    for parse_value in (_parse_toml_value, int, float):
        with contextlib.suppress(ValueError, RecursionError):
            return key, parse_value(value)
    present: Any = settings
    for name in key.split("."):
        present = present.get(name) if isinstance(present, Mapping) else None
    if _AMBIGUOUS_PATTERN.fullmatch(value) or not isinstance(present, str | None):
        raise typer.BadParameter(
            f"the value {value!r} of {key!r} is not a number, a boolean or another TOML value; "
            """write KEY='"TEXT"' for a string, or use --unset for the default""",
            param_hint="--set",
        )
    return key, value


def set_value(table: dict[str, Any], dotted_key: str, value: object) -> None:
    *parents, key = dotted_key.split(".")
    for parent in parents:
        table = table.setdefault(parent, {})
        if not isinstance(table, dict):
            raise CommandError(f"{dotted_key} cannot be set, because {parent} is not a table")
    table[key] = value


def _parse_toml_value(text: str) -> object:
    return tomllib.loads(f"value = {text}")["value"]
