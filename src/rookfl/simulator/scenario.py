"""The contents of a scenario file. docs/simulator.md lists the keys.

Durations and speeds are in simulated time. The cluster and its retry windows are in real time.
"""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from rookfl.core.config import Fraction, PositiveInt, Seconds, Settings
from rookfl.core.devices.selection import LINK_CLASS_COUNT, AttributeName, AttributeValue
from rookfl.protocol.device import APP_VERSION_PATTERN, CheckIn

MAX_EXAMPLE_COUNT = 100_000

Seed = Annotated[int, Meta(ge=0)]
Weight = Annotated[float, Meta(ge=0, le=1e9)]
Magnitude = Annotated[float, Meta(ge=1e-3, le=1e9)]
Sigma = Annotated[float, Meta(ge=0, le=5)]
Coefficient = Annotated[float, Meta(ge=-5, le=5)]


def _check_weights(name: str, weights: list[float]) -> None:
    if not any(weights):
        raise ValueError(f"{name} are all 0; at least one must be positive")


class Distribution(Settings, frozen=True):
    """`median * exp(quality_exponent * quality + sigma * z)`, clipped; z is standard normal."""

    median: Magnitude
    sigma: Sigma = 0.0
    quality_exponent: Coefficient = 0.0
    min: Magnitude = 1e-3
    max: Magnitude = 1e9

    def __post_init__(self) -> None:
        if not self.min <= self.median <= self.max:
            raise ValueError(
                f"median ({self.median}) must be between min ({self.min}) and max ({self.max})"
            )


class LanguageConfig(Settings, frozen=True):
    """The sizes and probabilities from which `language_seed` draws a synthetic language."""

    dialect_count: Annotated[int, Meta(ge=1, le=256)] = 24
    shared_word_count: Annotated[int, Meta(ge=3, le=1024)] = 128
    own_word_count: Annotated[int, Meta(ge=3, le=64)] = 16
    # The first context word matters only modulo this number.
    context_class_count: Annotated[int, Meta(ge=1, le=8)] = 2
    dialect_zipf_exponent: Sigma = 0.5
    word_zipf_exponent: Annotated[float, Meta(ge=0, le=2)] = 1.0
    # The probability that the two ends of the dialect continuum disagree on a context.
    contested_row_probability: Fraction = 0.8
    # The position in the continuum at which they disagree. With None it is drawn per context.
    contested_boundary: Fraction | None = None
    # The probability that a dialect has its own successors for a context.
    dialect_row_probability: Fraction = 0.1
    # The probability that the next word is one of the context's three successors.
    successor_probability: Annotated[float, Meta(ge=0, le=0.95)] = 0.85

    @property
    def vocabulary_size(self) -> int:
        return self.shared_word_count + self.dialect_count * self.own_word_count


class DropoutConfig(Settings, frozen=True):
    """How often a phone of a cohort vanishes, and in which phase."""

    rate: Fraction = 0.4
    # The probability is `max(0.9, rate) * sigmoid(b - quality_slope * quality)`, with `b` solved
    # so that the group's mean is `rate`.
    quality_slope: Coefficient = 2.5
    # The relative frequency of each phase. A phone stops at a random point of it, with no abort.
    download_weight: Weight = 1.0
    training_weight: Weight = 1.0
    upload_weight: Weight = 1.0
    # The shares of the download dropouts that an invited phone has before its round opens.
    prefetch_fraction: Fraction = 0.375
    waiting_fraction: Fraction = 0.375
    # A waiting dropout is within this time of the first report, or else after the round opens.
    max_waiting_seconds: Seconds = 10.0
    # The share that leaves its socket open, for `silent_seconds`.
    silent_fraction: Fraction = 0.5
    silent_seconds: Seconds = 120.0

    def __post_init__(self) -> None:
        _check_weights(
            "download_weight, training_weight and upload_weight",
            [self.download_weight, self.training_weight, self.upload_weight],
        )
        if self.prefetch_fraction + self.waiting_fraction > 1:
            raise ValueError(
                f"prefetch_fraction ({self.prefetch_fraction}) and waiting_fraction "
                f"({self.waiting_fraction}) add up to more than 1"
            )


class FaultConfig(Settings, frozen=True):
    """The probability of each fault for a phone that does not vanish."""

    # The connection closes at a random byte of the first upload.
    cut_upload: Fraction = 0.0
    # The reply to the first complete upload is discarded.
    lost_reply: Fraction = 0.0
    # The update is sent again after its receipt.
    duplicate_upload: Fraction = 0.0
    # The upload starts 1 s after the round's deadline.
    late_upload: Fraction = 0.0


class LocaleVariant(Settings, frozen=True):
    """A phone of `locale` declares the `name` of one of its variants, drawn by `weight`."""

    locale: str
    name: str
    weight: Magnitude = 1.0


class Group(Settings, frozen=True):
    """A phone's link quality is `quality_mean + quality_spread * (1 - 2 * x) + quality_sigma * z`.

    `x` in (0, 1) is the position of its dialect, and `z` is standard normal. Link speeds are drawn
    per phone and round, and the other distributions per phone.
    """

    share: Weight = 1.0
    # One relative size per dialect. With None, the language's own.
    dialect_weights: tuple[Weight, ...] | None = None
    # The dialects are divided among these in order.
    locales: Annotated[tuple[str, ...], Meta(min_length=1)] = tuple(
        f"region-{index}" for index in range(8)
    )
    # Otherwise the locale is uniformly random.
    locale_match_probability: Fraction = 0.8
    locale_variants: tuple[LocaleVariant, ...] = ()
    # The probability of declaring the link class of a random phone of the group.
    stale_link_class_probability: Fraction = 0.0
    link_class: Annotated[int, Meta(ge=0, lt=LINK_CLASS_COUNT)] | None = None
    # Pairs of a name and a value, because a scenario must be hashable.
    attributes: tuple[tuple[AttributeName, AttributeValue], ...] = ()
    app_version: Annotated[str, Meta(pattern=rf"\A{APP_VERSION_PATTERN}\Z")] | None = None
    old_client_probability: Fraction = 0.0

    quality_mean: Coefficient = 0.0
    quality_spread: Coefficient = 2.0
    quality_sigma: Sigma = 0.4

    example_count: Distribution = Distribution(32, sigma=1, min=4, max=512)
    # The exponent 1.12 maps the qualities -0.8, 0 and 0.8 to the link class bounds.
    upload_mbit_per_second: Distribution = Distribution(5, 0.3, 1.12, min=1, max=100)
    download_mbit_per_second: Distribution = Distribution(10, 0.3, 1.12, min=1, max=200)
    examples_per_second: Distribution = Distribution(10, 0.5, 0.25, min=5, max=20)
    round_trip_ms: Distribution = Distribution(80, 0.3, -0.2, min=20, max=400)
    # The sigma of a link's speed within a round, relative to that of its distribution.
    speed_variation_ratio: Sigma = 0.5
    speed_change_seconds: Seconds = 4.0
    # The error of the app's estimate of `examples_per_second`.
    training_estimate_sigma: Sigma = 0.15

    # The available fraction at equally spaced times from hour 0, linearly interpolated.
    availability: Annotated[tuple[Fraction, ...], Meta(min_length=1)] = (1.0,)
    dropout: DropoutConfig = DropoutConfig()
    faults: FaultConfig = FaultConfig()

    def __post_init__(self) -> None:
        if self.dialect_weights is not None:
            _check_weights("dialect_weights", list(self.dialect_weights))
        for variant in self.locale_variants:
            if variant.locale not in self.locales:
                raise ValueError(
                    f"locale_variants has the locale {variant.locale!r}, which is not in locales"
                )
        for locale in (*self.locales, *(variant.name for variant in self.locale_variants)):
            try:
                msgspec.convert({"locale": locale}, CheckIn)
            except msgspec.ValidationError as error:
                raise ValueError(f"locale {locale!r} is invalid: {error}") from error


class Scenario(Settings, frozen=True):
    seed: Seed = 1
    language_seed: Seed = 1
    language: LanguageConfig = LanguageConfig()
    population_size: PositiveInt = 40_000_000
    available_count: Annotated[int, Meta(ge=1, le=10_000_000)] = 800_000
    # The mean time until another phone replaces an available one. A round also replaces it.
    session_seconds: Seconds = 3600.0
    ramp_up_seconds: Seconds = 300.0
    start_hour: Annotated[float, Meta(ge=0, lt=24)] = 0.0
    time_scale: Magnitude = 1.0
    deltas: Literal["trained", "synthetic"] = "trained"
    training_function: str | None = None
    # If true, `training_function` takes the simulated time of the job's SGD steps and follows the
    # work plan. Otherwise it takes that of one pass over the phone's text.
    follows_sgd_settings: bool = False
    emulated_model_size: PositiveInt | None = None
    # It saves the simulator and the servers a handshake per check-in, so it hides their main cost.
    # Set it only to test learning on a machine with too few cores (journal/simulated-phones.md).
    shares_connections: bool = False
    trace_directory: str | None = None
    groups: Annotated[tuple[Group, ...], Meta(min_length=1)] = (Group(),)

    def __post_init__(self) -> None:
        if self.available_count > self.population_size:
            raise ValueError(
                f"available_count ({self.available_count}) exceeds "
                f"population_size ({self.population_size})"
            )
        _check_weights("the groups' shares", [group.share for group in self.groups])
        for index, group in enumerate(self.groups):
            if group.dialect_weights and len(group.dialect_weights) != self.language.dialect_count:
                raise ValueError(
                    f"groups[{index}].dialect_weights has length {len(group.dialect_weights)}; "
                    f"expected language.dialect_count ({self.language.dialect_count})"
                )
