"""Conversion of records and configurations between stored formats (journal/stored-formats.md).

A job's record and manifests have the `format_version` of its configuration. Manifests are never
rewritten, and `transitions.upgrade_job` converts a job.
"""

from collections.abc import Callable, Iterator

import msgspec
from msgspec import Struct, structs

from rookfl.core.config import FORMAT_VERSION, JobConfig
from rookfl.core.records.format_settings import (
    FORMAT_1_OPTIMIZER,
    create_stored_defaults,
    get_later_settings,
)
from rookfl.core.settings.optimizer import FORMAT_1_OPTIMIZER_VALUES, WhitenedConfig
from rookfl.system.serialization.unknown_fields import Fields, Record, convert_fields, export_fields

# A conversion never replaces these settings, even if they equal a default.
_FIXED_KEYS = {"cohort_size", "max_cohort_size", "quorum", "privacy"}
_FIXED_PRIVATE_KEYS = _FIXED_KEYS | {"max_example_count"}
_CONFIG_KEYS = ("config", "next_config")


def upgrade_config(config: JobConfig) -> JobConfig:
    """A setting that has its format's default gets the current one. Tensors keep their roles."""
    upgraded = _upgrade_settings(config)
    if config.format_version >= 6:
        return upgraded
    return structs.replace(
        upgraded,
        averaged_tensors=config.averaged_tensors,
        initial_format_version=config.initial_format_version or config.format_version,
    )


def have_equal_settings(first: JobConfig, second: JobConfig) -> bool:
    """Return whether one request could have created both, in whatever formats."""
    first, second = (
        structs.replace(_upgrade_settings(config), initial_format_version=None)
        for config in (first, second)
    )
    return first == second


def _upgrade_settings(config: JobConfig) -> JobConfig:
    if config.format_version >= FORMAT_VERSION:
        return config
    if config.format_version == 6:
        # Format 7 has the same settings and defaults.
        return structs.replace(config, format_version=FORMAT_VERSION)
    default_tables = [_create_defaults(config, config.format_version)]
    if config.format_version == 2:
        # A private job that Python created has the defaults of a job without privacy.
        stored_tables = create_stored_defaults(2), {"optimizer": FORMAT_1_OPTIMIZER}
        default_tables += [_convert_defaults(table, 2) for table in stored_tables]
    return _convert_config(config, FORMAT_VERSION, default_tables)


def export_record(record: Struct) -> Fields:
    """Return the fields of a record or a reply, with each configuration in its own format."""
    fields = export_fields(record)
    for config in filter(None, map(fields.get, _CONFIG_KEYS)):
        for _, table, key, _ in _iterate_later_settings(config, config["format_version"]):
            table.pop(key, None)
        if config["format_version"] == 2:
            del config["format_version"]
    return fields


def import_record(fields: Fields, record_type: type[Record]) -> Record:
    """The inverse of `export_record`. Modifies `fields`."""
    for config in filter(None, map(fields.get, _CONFIG_KEYS)):
        _add_implied_settings(config, config.setdefault("format_version", 2))
    return convert_fields(fields, record_type)


def check_format_version(format_version: object, subject: str) -> None:
    if format_version not in range(1, FORMAT_VERSION + 1):
        raise ValueError(
            f"{subject} has format_version {format_version}; "
            f"this release reads 1 to {FORMAT_VERSION}"
        )


def import_stored_record(
    fields: Fields, record_type: type[Record], get_added_fields: Callable[[Fields], Fields]
) -> Record:
    """Import a manifest or a job record. `get_added_fields` returns what format 1 lacks."""
    format_version = fields.get("format_version")
    check_format_version(format_version, f"a record of job {fields.get('job_id')!r}")
    if format_version == 1:
        fields["config"].update(max_locale_boost=1.0, short_round_count=0)
        optimizer = fields["config"]["optimizer"]
        optimizer.update(FORMAT_1_OPTIMIZER_VALUES.get(optimizer["kind"], {}))
        fields.update(get_added_fields(fields))
    return import_record(fields, record_type)


def _iterate_later_settings(
    config: Fields, format_version: int
) -> Iterator[tuple[str, Fields, str, object]]:
    """Yield the name, table, key and implied value of each setting that the format lacks."""
    for name, value in get_later_settings(format_version).items():
        *parent_keys, key = name.split(".")
        table: Fields | None = config
        for parent_key in parent_keys:
            if table is not None and table.get("kind") != parent_key:
                table = table.get(parent_key)
        if table is not None:
            yield name, table, key, value


def _add_implied_settings(config: Fields, format_version: int) -> None:
    for _, table, key, value in _iterate_later_settings(config, format_version):
        table[key] = msgspec.to_builtins(value)


def _create_defaults(config: JobConfig, format_version: int) -> Fields:
    """Return the format's defaults for a job with the fixed settings of `config`."""
    if format_version <= 5:
        stored = create_stored_defaults(format_version, config.privacy)
        return _convert_defaults(stored, format_version)
    return structs.asdict(JobConfig(**{key: getattr(config, key) for key in _FIXED_KEYS}))


def _convert_defaults(stored: Fields, format_version: int) -> Fields:
    table = msgspec.to_builtins(stored)
    _add_implied_settings(table, format_version)
    settings = structs.asdict(msgspec.convert(table, JobConfig))
    return {key: settings[key] for key in table}


def _convert_config(
    config: JobConfig, format_version: int, default_tables: list[Fields]
) -> JobConfig:
    """Keep the fixed settings, and those that differ from every one of `default_tables`."""
    fixed_keys = _FIXED_PRIVATE_KEYS if config.privacy else _FIXED_KEYS
    chosen = {
        key: value
        for key, value in structs.asdict(config).items()
        if key in fixed_keys or all(key not in t or value != t[key] for t in default_tables)
    }
    if config.privacy and not isinstance(config.optimizer, WhitenedConfig):
        # With such an optimizer, `clip_norm` has no default.
        chosen["clip_norm"] = config.clip_norm
    chosen["format_version"] = format_version
    return JobConfig(**_create_defaults(config, format_version) | chosen)
