"""Reading of TOML configuration files and secret files."""

import re
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from rookfl.core.unknown_fields import UNKNOWN_FIELDS_KEY

T = TypeVar("T")

MIN_SECRET_LENGTH = 32


class ConfigError(Exception):
    """A configuration file is unreadable or invalid. The message names the file and the key."""


def read_config(path: Path, config_type: type[T]) -> T:
    """Parse the TOML file at `path`. Relative paths in it start at the file's directory."""

    def decode_path(field_type: type, value: object) -> Path:
        if field_type is not Path or not isinstance(value, str):
            raise TypeError(f"Expected a path, got `{type(value).__name__}`")
        return path.parent.absolute() / Path(value).expanduser()

    return convert_config(read_table(path), config_type, str(path), decode_path)


def read_table(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(_read_text(path))
    except tomllib.TOMLDecodeError as error:
        raise ConfigError(f"{path}: {error}") from error


def convert_config(
    table: object,
    config_type: type[T],
    source: str,
    decode_value: Callable[[type, object], object] | None = None,
) -> T:
    """Validate `table`. An error names `source`, the key and the allowed values."""
    try:
        return msgspec.convert(table, config_type, dec_hook=decode_value)
    except msgspec.ValidationError as error:
        raise ConfigError(f"{source}: {error}{_format_choices(config_type, str(error))}") from error


def read_secret(path: Path) -> str:
    secret = _read_text(path).strip()
    if len(secret) < MIN_SECRET_LENGTH:
        raise ConfigError(
            f"{path}: the secret has {len(secret)} characters; the minimum is {MIN_SECRET_LENGTH}"
        )
    return secret


def _format_choices(config_type: type, message: str) -> str:
    """Return the keys or values that are allowed where msgspec's `message` reports a wrong one."""
    types = [inspect.type_info(config_type)]
    for key in re.findall(r"\.(\w+)", message.partition(" - at `$")[2]):
        tables = [table for parent in types for table in _list_tables(parent)]
        types = [field.type for table in tables for field in table.fields if field.name == key]
        if tags := [str(table.tag) for table in tables if table.tag_field == key]:
            types = [inspect.LiteralType(tuple(tags))]
    choices: list[object] = []
    for candidate in types:
        if isinstance(candidate, inspect.LiteralType):
            choices += candidate.values
        elif isinstance(candidate, inspect.EnumType):
            choices += [member.value for member in candidate.cls]
        elif "unknown field" in message:
            choices += [field.name for table in _list_tables(candidate) for field in table.fields]
    choices = [choice for choice in choices if choice != UNKNOWN_FIELDS_KEY]
    return f"; allowed: {', '.join(map(str, dict.fromkeys(choices)))}" if choices else ""


def _list_tables(info: inspect.Type) -> list[inspect.StructType]:
    if isinstance(info, inspect.UnionType):
        return [table for member in info.types for table in _list_tables(member)]
    if isinstance(info, inspect.CollectionType):
        return _list_tables(info.item_type)
    return [info] if isinstance(info, inspect.StructType) else []


def _read_text(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ConfigError(f"{path}: the file is not UTF-8: {error}") from error
