"""Reading of TOML configuration files and secret files."""

import re
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from rookfl.system.serialization.config_errors import explain_validation_error
from rookfl.system.serialization.json_input import (
    MAX_NESTING_DEPTH,
    check_nesting_depth,
    convert_whole_floats,
)

T = TypeVar("T")

MIN_SECRET_LENGTH = 32
MAX_FILE_LENGTH = 2**22

# Devices and plugins receive these two tables, and may depend on a value's type.
_OPAQUE_TABLES = ("training", "options")
# `Path` has already reduced `s3://bucket` to `s3:/bucket`.
_URL_SCHEME = re.compile(r"[a-zA-Z][a-zA-Z0-9+.-]+:")


class ConfigError(Exception):
    """A configuration file is unreadable or invalid. The message names the file and the key."""


def read_config(path: Path, config_type: type[T]) -> T:
    """Parse the TOML file at `path`. Relative paths in it start at the file's directory."""

    def resolve_path(field_type: type, value: object) -> Path:
        return path.parent.absolute() / decode_path(field_type, value).expanduser()

    return convert_config(read_table(path), config_type, str(path), resolve_path)


def decode_path(field_type: type, value: object) -> Path:
    """The `decode_value` of a table whose only custom type is `Path`."""
    if field_type is not Path or not isinstance(value, str):
        raise TypeError(f"Expected a path, got `{type(value).__name__}`")
    if not value or "\0" in value:
        raise ValueError(f"Expected a path, got {value!r}")
    check_local_path(Path(value))
    return Path(value)


def check_local_path(path: Path) -> None:
    """Raise `ValueError` for a URL, which would name a local directory."""
    if _URL_SCHEME.fullmatch(path.as_posix().split("/")[0]):
        raise ValueError(
            f"{path.parts[0]}//{'/'.join(path.parts[1:])} is a URL; expected a local path. "
            "Mount the storage or copy the files, or give the absolute path of a local "
            f"directory named {path.parts[0]!r}"
        )


def read_table(path: Path) -> dict[str, Any]:
    text = _read_text(path)
    try:
        table = tomllib.loads(text)
        check_nesting_depth(table)
    except ValueError as error:
        raise ConfigError(f"{path}: {error}{_quote_character(text, str(error))}") from error
    except RecursionError as error:
        raise ConfigError(
            f"{path}: values are nested over {MAX_NESTING_DEPTH} levels deep"
        ) from error
    return table


def convert_config(
    table: object,
    config_type: type[T],
    source: str,
    decode_value: Callable[[type, object], object] | None = None,
) -> T:
    """Validate `table`. An error names `source`, the key and the allowed values."""
    try:
        check_nesting_depth(table)
        table = convert_whole_floats(table, _OPAQUE_TABLES)
        return msgspec.convert(table, config_type, dec_hook=decode_value)
    except msgspec.ValidationError as error:
        message = explain_validation_error(table, config_type, str(error), dec_hook=decode_value)
        raise ConfigError(f"{source}: {message}") from error
    except ValueError as error:
        raise ConfigError(f"{source}: {error}") from error


def read_secret(path: Path) -> str:
    secret = _read_text(path).strip()
    if len(secret) < MIN_SECRET_LENGTH:
        raise ConfigError(
            f"{path}: the secret has {len(secret)} characters; the minimum is {MIN_SECRET_LENGTH}"
        )
    return secret


def _quote_character(text: str, message: str) -> str:
    """Name the character that tomllib's `message` locates, which may be invisible in an editor."""
    if not (position := re.search(r"at line (\d+), column (\d+)\)$", message)):
        return ""
    line = text.split("\n")[int(position[1]) - 1] + "\n"
    return f"; found {line[int(position[2]) - 1]!a}"


def _read_text(path: Path) -> str:
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MAX_FILE_LENGTH + 1)
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ConfigError(f"{path}: the file is not UTF-8: {error}") from error
    if len(text) > MAX_FILE_LENGTH:
        raise ConfigError(f"{path}: the file exceeds the limit of {MAX_FILE_LENGTH} characters")
    return text
