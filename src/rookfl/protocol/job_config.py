"""Conversion of a job's TOML or JSON table to its configuration."""

from collections.abc import Iterator, Mapping
from typing import Any

import msgspec

from rookfl.core.config import MANAGED_KEYS, JobConfig, compute_default_quorum, merge_config
from rookfl.core.devices.locales import normalize_language_range
from rookfl.system.serialization.config_files import ConfigError, convert_config


def convert_job_config(table: dict[str, Any], source: str = "config") -> JobConfig:
    """Like `convert_config`. An `optimizer` table may omit `kind`."""
    table = {k: value for k, value in table.items() if k not in MANAGED_KEYS}
    if isinstance(optimizer := table.get("optimizer"), dict):
        kind = infer_optimizer_kind(optimizer, bool(table.get("privacy")))
        table["optimizer"] = {"kind": kind} | optimizer
    return convert_config(table, JobConfig, source)


def infer_optimizer_kind(optimizer: Mapping[str, Any], is_private: bool) -> object:
    # Job files for release 0.3.0 omit `kind` also beside keys that only `whitened` has.
    is_whitened = is_private or optimizer.keys() & {"fine_tune", "adaptive_rate"}
    return optimizer.get("kind", "whitened" if is_whitened else "adaptive")


def change_job_config(
    config: JobConfig, changes: Mapping[str, Any], source: str = "config"
) -> JobConfig:
    """Return `config` after the JSON merge patch `changes`. Raises `ConfigError`."""
    changes = _unset_default_quorum(config, _normalize_share_keys(changes, source))
    if key := next(_find_absent_removals(msgspec.to_builtins(config), changes), None):
        raise ConfigError(f"{source}: {key!r} cannot be unset, because the job has no such key")
    changed = convert_job_config(merge_config(config, changes), source)
    return msgspec.structs.replace(changed, **{key: getattr(config, key) for key in MANAGED_KEYS})


def compute_changes(config: JobConfig, requested: JobConfig) -> dict[str, Any]:
    """Return the merge patch with which `change_job_config` turns `config` into `requested`."""
    before, after = (
        {key: value for key, value in export_table(item).items() if key not in MANAGED_KEYS}
        for item in (config, requested)
    )
    changes = _compute_patch(before, after)
    if "kind" in changes.get("optimizer", ()):
        changes["optimizer"] = after["optimizer"]
    if "cohort_size" in changes:
        # Otherwise a quorum that equals its default would follow the cohort.
        changes["quorum"] = requested.quorum
    return changes


def export_table(config: JobConfig) -> dict[str, Any]:
    return msgspec.json.decode(msgspec.json.encode(config), type=dict[str, Any])


def _compute_patch(before: Mapping[str, Any], after: Mapping[str, Any]) -> dict[str, Any]:
    patch: dict[str, Any] = {}
    for key in {**before, **after}:
        old, new = before.get(key), after.get(key)
        if isinstance(old, dict) and isinstance(new, dict):
            if changes := _compute_patch(old, new):
                patch[key] = changes
        # Devices can tell 1 from 1.0 and true.
        elif old != new or type(old) is not type(new):
            patch[key] = new
    return patch


def _normalize_share_keys(changes: Mapping[str, Any], source: str) -> Mapping[str, Any]:
    """The stored shares have normalized locales as their keys."""
    shares = changes.get("population_shares")
    if not (isinstance(shares, dict) and isinstance(locales := shares.get("locale"), dict)):
        return changes
    try:
        normalized = {normalize_language_range(key): share for key, share in locales.items()}
    except ValueError as error:
        raise ConfigError(f"{source}: population_shares.locale: {error}") from error
    if len(normalized) < len(locales):
        raise ConfigError(f"{source}: population_shares.locale has two spellings of one locale")
    return {**changes, "population_shares": shares | {"locale": normalized}}


def _unset_default_quorum(config: JobConfig, changes: Mapping[str, Any]) -> Mapping[str, Any]:
    """A stored quorum that equals its default follows the cohort."""
    if "cohort_size" in changes and config.quorum == compute_default_quorum(config.cohort_size):
        return {"quorum": None, **changes}
    return changes


def _find_absent_removals(table: dict[str, Any], changes: Mapping[str, Any]) -> Iterator[str]:
    for key, value in changes.items():
        if value is None and key not in table:
            yield key
        # A change of `kind` replaces the table, and with it the keys that exist.
        elif isinstance(value, dict) and isinstance(table.get(key), dict) and "kind" not in value:
            yield from (f"{key}.{name}" for name in _find_absent_removals(table[key], value))
