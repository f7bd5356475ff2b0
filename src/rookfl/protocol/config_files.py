"""Reading of TOML configuration files and secret files."""

import tomllib
from pathlib import Path
from typing import TypeVar

import msgspec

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

    try:
        return msgspec.convert(tomllib.loads(_read_text(path)), config_type, dec_hook=decode_path)
    except (tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
        raise ConfigError(f"{path}: {error}") from error


def read_secret(path: Path) -> str:
    secret = _read_text(path).strip()
    if len(secret) < MIN_SECRET_LENGTH:
        raise ConfigError(
            f"{path}: the secret has {len(secret)} characters; the minimum is {MIN_SECRET_LENGTH}"
        )
    return secret


def _read_text(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ConfigError(f"{path}: the file is not UTF-8: {error}") from error
