"""The settings of each earlier format, as it stores them. `migrations.py` converts with these."""

from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.system.serialization.unknown_fields import Fields

# Every setting that format 6 adds, with the value that reproduces a round of formats 2 to 5.
# The name of a nested setting is a path, such as "privacy.key" or "optimizer.adaptive.key".
FORMAT_6_SETTINGS: Fields = {
    "tied_tensors": (),
    "distinct_tensors": (),
    "priority": 10,
    "query": None,
}

# Nothing below may change: these tables describe released formats.

# Every setting that format 4 added, with the value that reproduces a round of formats 2 and 3.
FORMAT_4_SETTINGS: Fields = {
    "initial_format_version": None,
    "download_differences": False,
    "min_row_fraction": 1.0,
    "serves_latest": True,
    "secure_aggregation": None,
}

_WHITENED_DEFAULTS: Fields = {
    "kind": "whitened",
    "learning_rate": 0.7,
    "beta1": 0.6,
    "beta2": 0.6,
    "damping": 0.1,
    "decay_rounds": 27,
    "tail_rate_fraction": 0.07,
    "fine_tune": None,
    "adaptive_rate": True,
}
FORMAT_1_OPTIMIZER = _WHITENED_DEFAULTS | {"adaptive_rate": False}

# The keys are in their stored order, on which the digest of a manifest depends.
_FORMAT_3_DEFAULTS: Fields = {
    "cohort_size": 6000,
    "max_cohort_size": None,
    "quorum": 3000,
    "deadline_seconds": 150.0,
    "close_tail_fraction": 0.2,
    "short_round_count": 15,
    "goal_count": None,
    "max_version": None,
    "round_interval_seconds": 0.0,
    "check_in_period_seconds": 300.0,
    "selection_window_seconds": 5.0,
    "selection_timeout_seconds": 30.0,
    "targeting": None,
    "source": None,
    "correct_dropout": True,
    "stratum_attributes": (),
    "population_shares": {},
    "max_locale_boost": 2.0,
    "max_example_count": 4,
    "clip_norm": 100.0,
    "adaptive_clipping": True,
    "reject_outliers": True,
    "optimizer": {
        "kind": "adaptive",
        "learning_rate": 1.1,
        "beta1": 0.6,
        "beta2": 0.7,
        "damping": 0.012,
        "decay_rounds": 38,
        "tail_rate_fraction": 0.32,
        "weight_decay": 0.19,
    },
    "trained_tensors": (),
    "averaged_tensors": (),
    "frozen_tensors": (),
    "training": {},
    "control_variates": False,
    "privacy": None,
    "metrics": {"accuracy": (0.0, 1.0), "loss": (0.0, 100.0)},
    "min_metric_group_size": 10,
    "metric_goals": {},
    "regression_guard": "pause",
    "upload_encoding": "auto",
    "download_encoding": "int8",
    "max_shard_count": 16,
    "checkpoint_replica_count": 1,
    "verifiable_version_count": 100,
    "retention": None,
    "privacy_audit_seconds": 3600.0,
}
# Every setting that format 3 added, with the value that reproduces a round of format 2.
_FORMAT_3_SETTINGS: Fields = {
    "round_interval_seconds": 0.0,
    "targeting": None,
    "source": None,
    "stratum_attributes": (),
    "population_shares": {},
    "reject_outliers": False,
    "trained_tensors": (),
    "frozen_tensors": (),
    "metric_goals": {},
    "regression_guard": "off",
    "retention": None,
    "privacy_audit_seconds": 3600.0,
}
_FORMAT_2_DEFAULTS: Fields = {
    **{key: value for key, value in _FORMAT_3_DEFAULTS.items() if key not in _FORMAT_3_SETTINGS},
    "max_locale_boost": 3.0,
    "max_example_count": 8,
    "optimizer": _WHITENED_DEFAULTS,
    "averaged_tensors": ("*running_mean", "*running_var", "*moving_mean", "*moving_variance"),
}
# The default period is steered, and a record then omits the key.
_FORMAT_4_DEFAULTS: Fields = {
    **{key: value for key, value in _FORMAT_3_DEFAULTS.items() if key != "check_in_period_seconds"},
    **FORMAT_4_SETTINGS,
    "download_differences": True,
    "min_row_fraction": "auto",
}


def get_later_settings(format_version: int) -> Fields:
    """Return the settings that the format cannot store, with the values that it implies."""
    settings = {2: _FORMAT_3_SETTINGS | FORMAT_4_SETTINGS, 3: FORMAT_4_SETTINGS, 4: {}, 5: {}}
    return settings[format_version] | FORMAT_6_SETTINGS if format_version in settings else {}


def create_stored_defaults(format_version: int, privacy: PrivacyConfig | None = None) -> Fields:
    """Return the default of each setting of format 2 to 5. Format 5 changed none."""
    defaults = {2: _FORMAT_2_DEFAULTS, 3: _FORMAT_3_DEFAULTS}.get(
        format_version, _FORMAT_4_DEFAULTS
    )
    if privacy is None:
        return dict(defaults)
    optimizer = _WHITENED_DEFAULTS | {
        "learning_rate": round(min(0.9, 0.6 * (200 / privacy.round_count) ** (1 / 3)), 2),
        "beta1": 0.75,
        "beta2": 0.8,
        "damping": 1.0,
        "decay_rounds": privacy.round_count,
        "tail_rate_fraction": 0.12,
    }
    defaults = defaults | {"adaptive_clipping": False, "clip_norm": 1e-6, "optimizer": optimizer}
    return defaults | ({"regression_guard": "alert"} if format_version >= 3 else {})
