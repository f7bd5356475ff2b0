"""Conversion of a job's TOML or JSON table to its configuration."""

from collections.abc import Iterator, Mapping
from typing import Any

import msgspec

from rookfl.core.config import MANAGED_KEYS, JobConfig, merge_config
from rookfl.core.settings.optimizer import OptimizerConfig, WhitenedConfig
from rookfl.core.settings.privacy import create_private_whitened_config
from rookfl.system.serialization.config_files import ConfigError, convert_config


def convert_job_config(table: dict[str, Any], source: str = "config") -> JobConfig:
    """Like `convert_config`. An `optimizer` table of the default kind changes the default."""
    table = {k: value for k, value in table.items() if k not in MANAGED_KEYS}
    if isinstance(optimizer := table.get("optimizer"), dict):
        del table["optimizer"]
        config = convert_config(table, JobConfig, source)
        default = msgspec.to_builtins(_select_default_optimizer(config, optimizer))
        is_default_kind = optimizer.get("kind", default["kind"]) == default["kind"]
        table["optimizer"] = default | optimizer if is_default_kind else optimizer
    return convert_config(table, JobConfig, source)


def _select_default_optimizer(config: JobConfig, table: dict[str, Any]) -> OptimizerConfig:
    """Job files for release 0.3.0 omit `kind`, also beside keys that only `whitened` has."""
    implied_kind = "whitened" if table.keys() & {"fine_tune", "adaptive_rate"} else None
    if table.get("kind", implied_kind) != "whitened":
        return config.optimizer
    return create_private_whitened_config(config.privacy) if config.privacy else WhitenedConfig()


def change_job_config(
    config: JobConfig, changes: Mapping[str, Any], source: str = "config"
) -> JobConfig:
    """Return `config` after the JSON merge patch `changes`. Raises `ConfigError`."""
    if key := next(_find_absent_removals(msgspec.to_builtins(config), changes), None):
        raise ConfigError(f"{source}: {key!r} cannot be unset, because the job has no such key")
    changed = convert_job_config(merge_config(config, changes), source)
    return msgspec.structs.replace(changed, **{key: getattr(config, key) for key in MANAGED_KEYS})


def _find_absent_removals(table: dict[str, Any], changes: Mapping[str, Any]) -> Iterator[str]:
    for key, value in changes.items():
        if value is None and key not in table:
            yield key
        # A change of `kind` replaces the table, and with it the keys that exist.
        elif isinstance(value, dict) and isinstance(table.get(key), dict) and "kind" not in value:
            yield from (f"{key}.{name}" for name in _find_absent_removals(table[key], value))
