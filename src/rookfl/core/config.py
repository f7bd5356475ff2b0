"""The configuration of a training job."""

from collections.abc import Mapping
from typing import Annotated, Any, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType, structs

from rookfl.core.formats import FORMAT_VERSION as FORMAT_VERSION
from rookfl.core.settings.base import DERIVED, check_numbers
from rookfl.core.settings.base import Fraction as Fraction
from rookfl.core.settings.base import LearningRate as LearningRate
from rookfl.core.settings.base import PositiveInt as PositiveInt
from rookfl.core.settings.base import Seconds as Seconds
from rookfl.core.settings.base import Settings as Settings

# Programs build a `JobConfig` from the names in this module.
from rookfl.core.settings.optimizer import AdamConfig as AdamConfig
from rookfl.core.settings.optimizer import AdaptiveConfig as AdaptiveConfig
from rookfl.core.settings.optimizer import AverageConfig as AverageConfig
from rookfl.core.settings.optimizer import OptimizerConfig as OptimizerConfig
from rookfl.core.settings.optimizer import PluginConfig as PluginConfig
from rookfl.core.settings.optimizer import WhitenedConfig as WhitenedConfig
from rookfl.core.settings.optimizer import YogiConfig as YogiConfig
from rookfl.core.settings.privacy import PrivacyConfig, resolve_whitened_config
from rookfl.core.settings.query import QueryConfig as QueryConfig
from rookfl.core.settings.retention import RetentionConfig as RetentionConfig
from rookfl.core.settings.secure import SecureAggregationConfig as SecureAggregationConfig
from rookfl.core.settings.source import SourceConfig as SourceConfig
from rookfl.core.settings.strata import (
    PopulationShares,
    StratumAttributes,
    resolve_population_shares,
)
from rookfl.core.settings.targeting import TargetingConfig as TargetingConfig
from rookfl.system.serialization.unknown_fields import UNKNOWN_FIELDS_KEY, ExtensibleRecord

# The fields of `JobConfig` that the cluster sets.
MANAGED_KEYS = ("format_version", "initial_format_version", UNKNOWN_FIELDS_KEY)

# The cohort is one etcd value of 17 bytes per device, and etcd accepts 1.5 MiB per request.
MAX_COHORT_SIZE = 65_536
# Opening a round writes one etcd key per shard, and etcd accepts 128 operations per transaction.
MAX_SHARD_COUNT = 64
MAX_CORRECTION_WEIGHT = 4096
MAX_FIXED_POINT_BITS = 30
MIN_FIXED_POINT_BITS = 20
# With fewer updates, their rounding errors do not average out (journal/encodings.md).
MIN_INT4_QUORUM = 1000
# The noise is proportional to the largest weight, and must fit in int64.
MAX_PRIVATE_EXAMPLE_COUNT = 64
# Each version of a private job stores 8 bytes for every device that is excluded.
MAX_EXCLUDED_DEVICE_COUNT = 2**24

Encoding = Literal["float32", "float16", "int8", "int4", "int2"]
TrainingSettings = dict[str, bool | int | float | str]
MetricName = Annotated[str, Meta(pattern=r"\A[a-z][a-z0-9_]{0,31}\Z")]
MetricBound = Annotated[float, Meta(ge=-1e12, le=1e12)]

# Devices receive these keys unless the job's `training` table sets them. Each local step keeps
# 1 - rate * proximal_mu of the earlier ones, and weights assume all.
_DEFAULT_TRAINING = {"proximal_mu": 0.01, "max_step_count": 4}
_DEFAULT_METRIC_GOALS = {"accuracy": "max", "loss": "min"}
_DEFAULT_QUORUM = 3000
# A smaller quorum has a higher least row fraction (journal/small-languages.md).
_MIN_FULLY_SAMPLED_QUORUM = 300
_FORMAT_5_WHOLE_UPDATE_COUNT = 187.5
_MIN_ROW_FRACTION = 1 / 16
_MAX_AUDIT_SECONDS = 365 * 86_400
# This is below the norm of any useful update, so every device uses its whole share of the budget.
_PRIVATE_CLIP_NORM = 1e-6


class JobConfig(ExtensibleRecord, frozen=True, forbid_unknown_fields=True):
    """The contents of `job.toml`. docs/configuration.md describes each key.

    Every default is resolved here, so that TOML, HTTP and Python give the same job.
    """

    cohort_size: Annotated[int, Meta(ge=1, le=MAX_COHORT_SIZE)] = 6000
    max_cohort_size: Annotated[int, Meta(ge=1, le=MAX_COHORT_SIZE)] | None = None
    quorum: PositiveInt = DERIVED
    deadline_seconds: Seconds = 150.0
    close_tail_fraction: Annotated[float, Meta(ge=0, le=0.5)] = 0.2
    # Only 0 has an effect: it asks for full work.
    short_round_count: Annotated[int, Meta(ge=0, le=2**31)] = 15
    # Closing at a fixed count shortens rounds, but excludes slow devices and biases the model
    # (journal/close-rule.md). Set it for load tests, or near the expected number of updates.
    goal_count: PositiveInt | None = None
    max_version: Annotated[int, Meta(ge=1, le=2**53)] | None = None
    round_interval_seconds: Annotated[float, Meta(ge=0, le=7 * 86_400)] = 0.0

    # Unset, it is steered.
    check_in_period_seconds: Annotated[float, Meta(ge=0, le=7 * 86_400)] | UnsetType = UNSET
    selection_window_seconds: Seconds = 5.0
    selection_timeout_seconds: Seconds = 30.0
    targeting: TargetingConfig | None = None
    source: SourceConfig | None = None
    query: QueryConfig | None = None
    # If false, only the invited devices learn the digest of a model that is not released.
    serves_latest: bool = True

    correct_dropout: bool = True
    stratum_attributes: StratumAttributes = ()
    population_shares: PopulationShares = msgspec.field(default_factory=dict)
    max_locale_boost: Annotated[float, Meta(ge=1, le=4)] = 2.0
    max_example_count: PositiveInt = 4
    clip_norm: Annotated[float, Meta(ge=1e-12, le=1e12)] = DERIVED
    adaptive_clipping: bool = DERIVED
    reject_outliers: bool = True
    optimizer: OptimizerConfig = DERIVED
    # Glob patterns that override the roles that the model records or implies (docs/models.md).
    trained_tensors: tuple[str, ...] = ()
    averaged_tensors: tuple[str, ...] = ()
    frozen_tensors: tuple[str, ...] = ()
    # The names of each shared weight, and glob patterns of separate weights that start equal.
    tied_tensors: tuple[Annotated[tuple[str, ...], Meta(min_length=2)], ...] = ()
    distinct_tensors: tuple[str, ...] = ()
    training: TrainingSettings = msgspec.field(default_factory=dict)
    # Controls steer local steps toward the mean gradient. They double every transfer and gained no
    # accuracy (journal/drift.md). Try them if devices take many steps on very different data.
    control_variates: bool = False
    # Bounds what the models reveal of any one device. It needs many devices and costs accuracy
    # (journal/differential-privacy.md). Set it for any data that a model must not memorize.
    privacy: PrivacyConfig | None = None
    # Hides every update from the servers. It needs key holders and makes rounds longer
    # (journal/secure-encoding.md). Set it for any data that the operator must not read.
    secure_aggregation: SecureAggregationConfig | None = None

    # The evaluation metrics that devices may report, each with its minimum and maximum.
    metrics: Annotated[dict[MetricName, tuple[MetricBound, MetricBound]], Meta(max_length=16)] = (
        msgspec.field(default_factory=lambda: {"accuracy": (0.0, 1.0), "loss": (0.0, 100.0)})
    )
    min_metric_group_size: PositiveInt = 10
    # Which values of a metric are better. These add to `_DEFAULT_METRIC_GOALS`.
    metric_goals: dict[MetricName, Literal["min", "max", "none"]] = msgspec.field(
        default_factory=dict
    )
    regression_guard: Literal["pause", "alert", "off"] = DERIVED

    # An int2 upload or an int4 download is half the size but costs accuracy (journal/encodings.md).
    # Use them when the devices' traffic matters more than half a point to a point.
    upload_encoding: Literal["auto", Encoding] = "auto"
    download_encoding: Encoding = "int8"
    # With int8, devices download coarser copies as differences (journal/difference-downloads.md).
    download_differences: bool = True
    # The least of its rows that a device on a slow link uploads. 1 turns sampling off.
    min_row_fraction: Literal["auto"] | Annotated[float, Meta(ge=1 / 64, le=1)] = "auto"

    # A weight, by which jobs share the devices and the cores when those are short.
    priority: Annotated[int, Meta(ge=1, le=100)] = 10
    max_shard_count: Annotated[int, Meta(ge=1, le=MAX_SHARD_COUNT)] = 16
    checkpoint_replica_count: Annotated[int, Meta(ge=1, le=4)] = 1
    verifiable_version_count: PositiveInt = 100
    # Deletes old models, which otherwise fill a disk in weeks. It is off because nothing published
    # is deleted unasked. Set it for any job without a `max_version` (journal/retention.md).
    retention: RetentionConfig | None = None
    privacy_audit_seconds: Annotated[float, Meta(ge=0, le=_MAX_AUDIT_SECONDS)] = 3600.0

    # Below `FORMAT_VERSION` in an earlier release's manifests, and until a job is upgraded.
    format_version: int = FORMAT_VERSION
    # Of a job from formats 2 to 5. That format still decides the roles of the tensors.
    initial_format_version: int | None = None

    def __post_init__(self) -> None:
        self._resolve_defaults()
        shares = resolve_population_shares(self.stratum_attributes, self.population_shares)
        structs.force_setattr(self, "population_shares", shares)
        if shares and not self.correct_dropout:
            raise ValueError("population_shares requires correct_dropout = true")
        check_numbers("training", self.training)
        for name, (minimum, maximum) in self.metrics.items():
            if minimum >= maximum:
                raise ValueError(
                    f"metrics.{name} is [{minimum}, {maximum}]; expected a minimum "
                    "and a larger maximum"
                )
        for name in sorted(self.metric_goals.keys() - self.metrics.keys()):
            raise ValueError(f"metric_goals.{name} is set, but metrics has no {name!r}")
        if self.quorum > self.cohort_size:
            raise ValueError(f"quorum ({self.quorum}) exceeds cohort_size ({self.cohort_size})")
        if self.cohort_size > self.invitation_limit:
            raise ValueError(
                f"cohort_size ({self.cohort_size}) exceeds max_cohort_size ({self.max_cohort_size})"
            )
        if self.goal_count is not None and not self.quorum <= self.goal_count <= self.cohort_size:
            raise ValueError(
                f"goal_count ({self.goal_count}) must be between quorum ({self.quorum}) "
                f"and cohort_size ({self.cohort_size})"
            )
        if self.fixed_point_bits < MIN_FIXED_POINT_BITS:
            raise ValueError(
                f"max_cohort_size ({self.invitation_limit}) and max_example_count "
                f"({self.max_example_count}) leave {self.fixed_point_bits} fixed-point bits in "
                f"the int64 sum, and {MIN_FIXED_POINT_BITS} are required; lower one of them"
            )
        if self.privacy is not None:
            self._check_privacy(self.privacy)

    def _resolve_defaults(self) -> None:
        if self.query:
            self._apply_query_settings(self.query)
        privacy = self.privacy
        defaults = {
            "quorum": compute_default_quorum(self.cohort_size),
            "clip_norm": _PRIVATE_CLIP_NORM if privacy else 100.0,
            "adaptive_clipping": privacy is None,
            # Devices see a pause, and the metrics that cause it have no noise.
            "regression_guard": "alert" if privacy else "pause",
            "optimizer": WhitenedConfig() if privacy else AdaptiveConfig(),
        }
        for key, value in defaults.items():
            if getattr(self, key) is DERIVED:
                structs.force_setattr(self, key, value)
        if isinstance(optimizer := self.optimizer, WhitenedConfig):
            structs.force_setattr(self, "optimizer", resolve_whitened_config(optimizer, privacy))

    def _apply_query_settings(self, query: QueryConfig) -> None:
        """A query is always masked and private, and has no use for the settings of a model."""
        if self.privacy not in (None, query.privacy):
            raise ValueError("a query's budget is query.epsilon and query.delta, which are fixed")
        if (
            self.source
            or self.max_version
            or self.population_shares
            or (self.targeting and self.targeting.entry_job)
        ):
            raise ValueError(
                "query excludes source, max_version, population_shares and targeting.entry_job"
            )
        settings = {
            "privacy": query.privacy,
            "secure_aggregation": SecureAggregationConfig(slice_count=1),
            "max_example_count": 1,
            "metrics": {},
            # A round has no time budget, so only the end of the arrivals closes it early.
            "close_tail_fraction": min(self.close_tail_fraction, 0.05),
            "regression_guard": "off",
            "download_encoding": "float32",
            # An operator reads the result first.
            "serves_latest": False,
            # The stored sums have their noise, and only they make the result verifiable.
            "privacy_audit_seconds": float(_MAX_AUDIT_SECONDS),
        }
        for key, value in settings.items():
            structs.force_setattr(self, key, value)

    def _check_privacy(self, privacy: PrivacyConfig) -> None:
        if isinstance(self.optimizer, AdaptiveConfig):
            raise ValueError(
                'optimizer.kind must not be "adaptive" with privacy, because correlated noise '
                "hides whether consecutive rounds agree; omit it"
            )
        if self.clip_norm == _PRIVATE_CLIP_NORM and not isinstance(self.optimizer, WhitenedConfig):
            raise ValueError(
                "clip_norm is required with privacy and this optimizer, because the noise is "
                "proportional to it; use a norm that most updates exceed"
            )
        if self.adaptive_clipping:
            raise ValueError(
                "adaptive_clipping must be false with privacy, because the clip norm would reveal "
                "the norms of updates without noise"
            )
        if self.control_variates:
            raise ValueError(
                "control_variates must be false with privacy, because clipped and noised controls "
                "no longer estimate the mean gradient"
            )
        if self.max_example_count > MAX_PRIVATE_EXAMPLE_COUNT:
            raise ValueError(
                f"max_example_count is {self.max_example_count}; the limit with privacy is "
                f"{MAX_PRIVATE_EXAMPLE_COUNT}, because the noise is proportional to it"
            )
        if privacy.separation * self.invitation_limit > MAX_EXCLUDED_DEVICE_COUNT:
            raise ValueError(
                f"privacy.min_separation ({privacy.separation}) times max_cohort_size "
                f"({self.invitation_limit}) exceeds {MAX_EXCLUDED_DEVICE_COUNT}; lower one of them"
            )

    @property
    def is_steered(self) -> bool:
        """Whether the leader chooses the check-in period."""
        return self.check_in_period_seconds is UNSET

    @property
    def min_selection_seconds(self) -> float:
        """A steered job gathers candidates continuously, and needs no window."""
        return 0.0 if self.is_steered else self.selection_window_seconds

    @property
    def invitation_limit(self) -> int:
        """`max_cohort_size`, which defaults to twice `cohort_size`."""
        return self.max_cohort_size or min(2 * self.cohort_size, MAX_COHORT_SIZE)

    @property
    def metric_signs(self) -> dict[str, int]:
        """1 for each metric whose higher values are better, and -1 for the reverse."""
        goals = {**_DEFAULT_METRIC_GOALS, **self.metric_goals}
        names = [name for name in self.metrics if goals.get(name, "none") != "none"]
        return {name: 1 if goals[name] == "max" else -1 for name in names}

    @property
    def assigned_training(self) -> TrainingSettings:
        return {**_DEFAULT_TRAINING, **self.training}

    @property
    def assigned_upload_encoding(self) -> Encoding:
        if self.upload_encoding == "auto":
            return "int4" if self.quorum >= MIN_INT4_QUORUM else "int8"
        return self.upload_encoding

    @property
    def row_fraction_limit(self) -> float:
        """`min_row_fraction`, or 1 if the job does not sample."""
        # The noise of a private job covers the clip norm, which a sample exceeds.
        # Rows that are chosen by their norms would reveal what secure aggregation hides.
        if self.privacy or self.secure_aggregation or self.upload_encoding == "float32":
            return 1.0
        if self.min_row_fraction != "auto":
            return self.min_row_fraction
        ratio = _MIN_FULLY_SAMPLED_QUORUM / self.quorum
        fraction = _MIN_ROW_FRACTION * ratio * ratio
        if self.format_version <= 5:
            fraction = _FORMAT_5_WHOLE_UPDATE_COUNT / self.quorum
        return min(1.0, max(_MIN_ROW_FRACTION, fraction))

    @property
    def max_weight(self) -> int:
        """The largest weight of one update."""
        return self.max_example_count * (MAX_CORRECTION_WEIGHT if self.correct_dropout else 1)

    @property
    def fixed_point_bits(self) -> int:
        """The largest b for which a round's sum of values with |q| <= 2**b fits in int64.

        The total weight W of a round is below 2**W.bit_length(), so every partial sum is
        below 2**(W.bit_length() + b) <= 2**63.
        """
        max_total_weight = self.invitation_limit * self.max_weight
        return min(MAX_FIXED_POINT_BITS, 63 - max_total_weight.bit_length())


def compute_default_quorum(cohort_size: int) -> int:
    return (cohort_size + 1) // 2 if cohort_size < _DEFAULT_QUORUM else _DEFAULT_QUORUM


def merge_config(config: JobConfig, changes: Mapping[str, Any]) -> dict[str, Any]:
    """Return the unvalidated keys of `config` after the JSON merge patch `changes`."""
    table = msgspec.to_builtins(config)
    kind, optimizer = table["optimizer"]["kind"], changes.get("optimizer")
    if isinstance(optimizer, dict) and optimizer.get("kind", kind) != kind:
        # The keys of one optimizer mean nothing to another.
        table["optimizer"] = {}
    return merge_tables(table, changes)


def merge_tables(table: Mapping[str, Any], changes: Mapping[str, Any]) -> dict[str, Any]:
    merged = dict(table)
    for key, value in changes.items():
        if value is None:
            merged.pop(key, None)
        elif isinstance(value, dict) and isinstance(merged.get(key), dict):
            merged[key] = merge_tables(merged[key], value)
        else:
            merged[key] = value
    return merged
