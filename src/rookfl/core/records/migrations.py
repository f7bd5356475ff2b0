"""Conversion of records and configurations between stored formats (journal/stored-formats.md).

A job's record and manifests have the `format_version` of its configuration. A job in format 2
follows the rules of release 0.3.0, whose nodes can take over any of its rounds.
"""

from collections.abc import Callable
from typing import Any

import msgspec
from msgspec import Struct, structs

from rookfl.core.config import FORMAT_VERSION, JobConfig
from rookfl.core.settings.optimizer import FORMAT_1_OPTIMIZER_VALUES, WhitenedConfig
from rookfl.core.settings.privacy import PrivacyConfig, resolve_whitened_config
from rookfl.system.serialization.unknown_fields import Fields, Record, convert_fields, export_fields

# The format of a node whose heartbeat names none.
MIN_NODE_FORMAT_VERSION = 2

# Every setting of format 2, with its default. Never change this table.
_FORMAT_2_DEFAULTS: Fields = {
    "cohort_size": 6000,
    "max_cohort_size": None,
    "quorum": 3000,
    "deadline_seconds": 150.0,
    "close_tail_fraction": 0.2,
    "short_round_count": 15,
    "goal_count": None,
    "max_version": None,
    "check_in_period_seconds": 300.0,
    "selection_window_seconds": 5.0,
    "selection_timeout_seconds": 30.0,
    "correct_dropout": True,
    "max_locale_boost": 3.0,
    "max_example_count": 8,
    "clip_norm": 100.0,
    "adaptive_clipping": True,
    "optimizer": resolve_whitened_config(WhitenedConfig()),
    "averaged_tensors": ("*running_mean", "*running_var", "*moving_mean", "*moving_variance"),
    "training": {},
    "control_variates": False,
    "privacy": None,
    "metrics": {"accuracy": (0.0, 1.0), "loss": (0.0, 100.0)},
    "min_metric_group_size": 10,
    "upload_encoding": "auto",
    "download_encoding": "int8",
    "max_shard_count": 16,
    "checkpoint_replica_count": 1,
    "verifiable_version_count": 100,
}
_FORMAT_2_OPTIMIZER_KINDS = ("average", "adam", "yogi", "whitened", "plugin")
# The later settings whose defaults would change a round of format 2, with values that do not.
_FORMAT_2_IMPLIED_SETTINGS: Fields = {
    "reject_outliers": False,
    "regression_guard": "off",
}

# A conversion never replaces these settings, even if they equal a default.
_FIXED_KEYS = {"cohort_size", "max_cohort_size", "quorum", "privacy"}
_FIXED_PRIVATE_KEYS = _FIXED_KEYS | {"max_example_count"}
_CONFIG_KEYS = ("config", "next_config")


def upgrade_config(config: JobConfig) -> JobConfig:
    """Return `config` in the current format. Settings that have a default get the current one."""
    if config.format_version == FORMAT_VERSION:
        return config
    settings = _get_chosen_settings(
        config,
        # The default of format 1.
        {"optimizer": resolve_whitened_config(WhitenedConfig(adaptive_rate=False))},
        _create_format_2_defaults(None),
        _create_format_2_defaults(config.privacy),
    )
    return JobConfig(**{key: settings[key] for key in settings.keys() & _FORMAT_2_DEFAULTS})


def downgrade_config(config: JobConfig) -> JobConfig:
    """The inverse of `upgrade_config`. Raises `ValueError` for a setting that format 2 lacks."""
    defaults = structs.asdict(JobConfig(**{key: getattr(config, key) for key in _FIXED_KEYS}))
    settings = _create_format_2_defaults(config.privacy) | _get_chosen_settings(config, defaults)
    downgraded = JobConfig(**settings, format_version=2)
    check_config_format(downgraded)
    return downgraded


def check_config_format(config: JobConfig) -> None:
    """Raise `ValueError` if `config` has a setting that its format cannot store."""
    if config.format_version == FORMAT_VERSION:
        return
    stored = JobConfig(
        **{key: getattr(config, key) for key in _FORMAT_2_DEFAULTS},
        **_FORMAT_2_IMPLIED_SETTINGS,
        format_version=config.format_version,
        unknown_fields=config.unknown_fields,
    )
    keys = [key for key, value in structs.asdict(config).items() if value != getattr(stored, key)]
    if (kind := config.optimizer.__struct_config__.tag) not in _FORMAT_2_OPTIMIZER_KINDS:
        keys.append(f"optimizer.kind = {kind!r}")
    if keys:
        raise ValueError(
            f"{', '.join(keys)} cannot be set until every node is upgraded and the active round "
            "has ended; `rookfl node list` shows each node's format"
        )


def export_record(record: Struct) -> Fields:
    """Return the fields of a record or a reply, with each configuration in its own format."""
    fields = export_fields(record)
    for key in _CONFIG_KEYS:
        if (table := fields.get(key)) and table["format_version"] == 2:
            fields[key] = {key: table[key] for key in _FORMAT_2_DEFAULTS}
    return fields


def import_record(fields: Fields, record_type: type[Record]) -> Record:
    """The inverse of `export_record`. Modifies `fields`."""
    for key in _CONFIG_KEYS:
        if (table := fields.get(key)) and "format_version" not in table:
            table.update(msgspec.to_builtins(_FORMAT_2_IMPLIED_SETTINGS), format_version=2)
    return convert_fields(fields, record_type)


def decode_stored_record(
    decode: Callable[..., Any],
    content: bytes,
    record_type: type[Record],
    get_added_fields: Callable[[Fields], Fields],
) -> Record:
    """Decode a manifest or a job record. `get_added_fields` returns what format 1 lacks."""
    fields = decode(content, type=dict)
    format_version = fields.get("format_version")
    if format_version not in range(1, FORMAT_VERSION + 1):
        raise ValueError(
            f"a record of job {fields.get('job_id')!r} has format_version {format_version}; "
            f"this release reads 1 to {FORMAT_VERSION}"
        )
    if format_version == 1:
        fields["config"].update(max_locale_boost=1.0, short_round_count=0)
        optimizer = fields["config"]["optimizer"]
        optimizer.update(FORMAT_1_OPTIMIZER_VALUES.get(optimizer["kind"], {}))
        fields.update(get_added_fields(fields))
    return import_record(fields, record_type)


def _create_format_2_defaults(privacy: PrivacyConfig | None) -> Fields:
    defaults = _FORMAT_2_DEFAULTS | _FORMAT_2_IMPLIED_SETTINGS
    if privacy is None:
        return defaults
    optimizer = resolve_whitened_config(WhitenedConfig(), privacy)
    return defaults | {"adaptive_clipping": False, "clip_norm": 1e-6, "optimizer": optimizer}


def _get_chosen_settings(config: JobConfig, *default_tables: Fields) -> Fields:
    """Return the fixed settings, and those that differ from every table of defaults."""
    fixed_keys = _FIXED_PRIVATE_KEYS if config.privacy else _FIXED_KEYS
    settings = {
        key: value
        for key, value in structs.asdict(config).items()
        if key in fixed_keys or all(value != table.get(key) for table in default_tables)
    }
    if config.privacy and not isinstance(settings.get("optimizer"), WhitenedConfig | None):
        # With such an optimizer, `clip_norm` has no default.
        settings["clip_norm"] = config.clip_norm
    return settings
