"""Phones derived on demand from (seed, device index), and their behavior in a round."""

import enum
import math
from bisect import bisect
from random import Random
from statistics import NormalDist
from typing import TYPE_CHECKING

import numpy as np
from msgspec import Struct, structs

from rookfl.core.devices.readiness import MAX_IDLE_PERIOD_COUNT, compute_interruption_rate
from rookfl.simulator.language import Categorical, Examples, Language
from rookfl.simulator.scenario import (
    MAX_EXAMPLE_COUNT,
    Distribution,
    DropoutConfig,
    Group,
    Scenario,
)

if TYPE_CHECKING:
    from rookfl.simulator.text.corpus import Corpus, Vocabulary

_LINK_CLASS_BOUNDS_MBIT_PER_SECOND = (2, 5, 12)
# A phone derives its link class from a noisy measurement of its link quality.
_MEASURED_QUALITY_SIGMA = 0.5
# With no ceiling, the worst-connected dialects would send no update that weights could scale up.
_DROPOUT_PROBABILITY_CEILING = 0.9
# The rest of an earlier period's interruption probability is uniform noise. This is an assumption
# (journal/interruption-rates.md).
_INTERRUPTION_DROPOUT_SHARE = 0.7
_BYTES_PER_MBIT = 125_000
_SECONDS_PER_DAY = 86_400


class DropoutPhase(enum.StrEnum):
    DOWNLOAD = "download"
    TRAINING = "training"
    UPLOAD = "upload"


class EarlyPhase(enum.StrEnum):
    """What an invited phone does before its round opens."""

    PREFETCH = "prefetch"
    WAITING = "waiting"


class Phone(Struct, frozen=True):
    """Servers see `locale`, `link_class` and `attributes`, but not `dialect` or `quality`."""

    device_id: str
    group_index: int
    dialect: int
    quality: float
    locale: str
    link_class: int
    example_count: int
    examples_per_second: float
    dropout_probability: float
    attributes: tuple[tuple[str, str], ...] = ()
    app_version: str | None = None
    round_trip_seconds: float = 0.0
    # False for a client that neither accepts an invitation nor follows a budget.
    can_prefetch: bool = True
    # The app's estimate of `examples_per_second`, over the true value.
    training_estimate_ratio: float = 1.0


class Dropout(Struct, frozen=True):
    """The phone vanishes after `fraction` of `phase`. If `is_silent`, its socket stays open.

    If it is invited ahead, it vanishes in `early_phase` instead, if that is set.
    """

    phase: DropoutPhase
    fraction: float
    is_silent: bool
    early_phase: EarlyPhase | None = None


class Behavior(Struct, frozen=True):
    """What one phone does in one round. Speeds are per simulated second."""

    download_bytes_per_second: float
    upload_bytes_per_second: float
    training_seed: int
    dropout: Dropout | None
    cut_upload_fraction: float | None
    loses_reply: bool
    duplicates_upload: bool
    uploads_late: bool
    # What the phone has counted in its earlier idle periods.
    interruption_rate: float | None = None

    def get_dropout_fraction(self, phase: DropoutPhase | EarlyPhase) -> float | None:
        if self.dropout and phase in (self.dropout.phase, self.dropout.early_phase):
            return self.dropout.fraction
        return None


class Population:
    """With a `corpus`, the phones have its text instead of the synthetic language's."""

    def __init__(self, scenario: Scenario, corpus: "Corpus | None" = None) -> None:
        self.corpus = corpus
        self.scenario = scenario
        self.language = Language(scenario.language_seed, scenario.language)
        self._group_mix = Categorical([group.share for group in scenario.groups])
        self._dialect_mixes = [
            Categorical(list(group.dialect_weights or self.language.dialect_weights))
            for group in scenario.groups
        ]
        dialects = range(scenario.language.dialect_count)
        positions = list(map(self.language.get_dialect_position, dialects))
        self._mean_qualities = [
            [group.quality_mean + group.quality_spread * (1 - 2 * value) for value in positions]
            for group in scenario.groups
        ]
        self._dropout_intercepts = list(
            map(
                _solve_dropout_intercept, scenario.groups, self._dialect_mixes, self._mean_qualities
            )
        )

    def derive_phone(self, device_index: int) -> Phone:
        device_id = f"phone-{device_index}"
        random = Random(f"phone/{self.scenario.seed}/{device_id}")
        group_index = self._group_mix.draw_index(random)
        group = self.scenario.groups[group_index]
        dialect, quality = self._draw_dialect_and_quality(group_index, random)
        locale = random.choice(group.locales)
        if random.random() < group.locale_match_probability:
            dialect_count = self.scenario.language.dialect_count
            locale = group.locales[dialect * len(group.locales) // dialect_count]
        measured_quality = random.gauss(quality, _MEASURED_QUALITY_SIGMA)
        example_count = round(_compute_value(group.example_count, quality, random.gauss()))
        examples_per_second = _compute_value(group.examples_per_second, quality, random.gauss())
        if random.random() < group.stale_link_class_probability:
            _, measured_quality = self._draw_dialect_and_quality(group_index, random)
        measured_speed = _compute_value(group.upload_mbit_per_second, measured_quality, 0)
        link_class = bisect(_LINK_CLASS_BOUNDS_MBIT_PER_SECOND, measured_speed)
        if variants := [variant for variant in group.locale_variants if variant.locale == locale]:
            locale = random.choices(variants, [variant.weight for variant in variants])[0].name
        return Phone(
            device_id=device_id,
            group_index=group_index,
            dialect=dialect,
            quality=quality,
            locale=locale,
            link_class=link_class if group.link_class is None else group.link_class,
            example_count=min(max(example_count, 1), MAX_EXAMPLE_COUNT),
            examples_per_second=examples_per_second,
            dropout_probability=_compute_dropout_probability(
                group, self._dropout_intercepts[group_index], quality
            ),
            attributes=group.attributes,
            app_version=group.app_version,
            round_trip_seconds=_compute_value(group.round_trip_ms, quality, random.gauss()) / 1000,
            can_prefetch=random.random() >= group.old_client_probability,
            training_estimate_ratio=random.lognormvariate(0, group.training_estimate_sigma),
        )

    def generate_examples(self, phone: Phone) -> Examples:
        user = f"{self.scenario.seed}/{phone.device_id}"
        return self.language.generate_examples(user, phone.dialect, phone.example_count)

    def draw_behavior(self, phone: Phone, round_id: int) -> Behavior:
        random = Random(f"behavior/{self.scenario.seed}/{phone.device_id}/{round_id}")
        group = self.scenario.groups[phone.group_index]
        # Congestion slows both directions of a link, so they share one normal draw.
        link_deviate = random.gauss()
        download_speed, upload_speed = (
            _BYTES_PER_MBIT * _compute_value(distribution, phone.quality, link_deviate)
            for distribution in (group.download_mbit_per_second, group.upload_mbit_per_second)
        )
        training_seed = random.getrandbits(64)
        dropout = None
        if random.random() < phone.dropout_probability:
            config = group.dropout
            weights = [config.download_weight, config.training_weight, config.upload_weight]
            phase = random.choices(list(DropoutPhase), weights)[0]
            dropout = Dropout(phase, random.random(), random.random() < config.silent_fraction)
            if phase is DropoutPhase.DOWNLOAD:
                dropout = structs.replace(dropout, early_phase=_draw_early_phase(config, random))

        def draw_fault(probability: float) -> bool:
            return dropout is None and random.random() < probability

        return Behavior(
            download_bytes_per_second=download_speed,
            upload_bytes_per_second=upload_speed,
            training_seed=training_seed,
            dropout=dropout,
            cut_upload_fraction=random.random() if draw_fault(group.faults.cut_upload) else None,
            loses_reply=draw_fault(group.faults.lost_reply),
            duplicates_upload=draw_fault(group.faults.duplicate_upload),
            uploads_late=draw_fault(group.faults.late_upload),
            interruption_rate=_draw_interruption_rate(phone, random),
        )

    def get_availability(self, phone: Phone, simulated_seconds: float) -> float:
        """Return the probability that `phone` is available, `simulated_seconds` into the run."""
        values = self.scenario.groups[phone.group_index].availability
        day = self.scenario.start_hour / 24 + simulated_seconds / _SECONDS_PER_DAY
        fraction, index = math.modf(day * len(values))
        previous, following = (values[(int(index) + step) % len(values)] for step in (0, 1))
        return previous + fraction * (following - previous)

    def _draw_dialect_and_quality(self, group_index: int, random: Random) -> tuple[int, float]:
        dialect = self._dialect_mixes[group_index].draw_index(random)
        deviation = random.gauss(0, self.scenario.groups[group_index].quality_sigma)
        return dialect, self._mean_qualities[group_index][dialect] + deviation


def create_population(
    scenario: Scenario, corpus_name: str | None, vocabulary: "Vocabulary | None"
) -> Population:
    """A corpus has the `vocabulary` of a built-in model, or else all its words."""
    from rookfl.simulator.text.corpus import FULL_VOCABULARY_SIZE, load_corpus

    vocabulary = vocabulary or FULL_VOCABULARY_SIZE
    return Population(scenario, load_corpus(corpus_name, vocabulary) if corpus_name else None)


def _draw_early_phase(config: DropoutConfig, random: Random) -> EarlyPhase | None:
    bounds = [config.prefetch_fraction, config.prefetch_fraction + config.waiting_fraction]
    return (EarlyPhase.PREFETCH, EarlyPhase.WAITING, None)[bisect(bounds, random.random())]


def _draw_interruption_rate(phone: Phone, random: Random) -> float | None:
    """Simulate the phone's earlier idle periods, which are independent of this round's dropout."""
    probability = _INTERRUPTION_DROPOUT_SHARE * phone.dropout_probability
    probability += (1 - _INTERRUPTION_DROPOUT_SHARE) * random.random()
    period_count = random.randint(0, MAX_IDLE_PERIOD_COUNT)
    return compute_interruption_rate([random.random() < probability for _ in range(period_count)])


def _compute_value(distribution: Distribution, quality: float, normal_deviate: float) -> float:
    exponent = distribution.quality_exponent * quality + distribution.sigma * normal_deviate
    return min(max(distribution.median * math.exp(exponent), distribution.min), distribution.max)


def _compute_dropout_probability(group: Group, intercept: float, quality: float) -> float:
    # This form of the logistic function cannot overflow.
    logistic = (1 + math.tanh((intercept - group.dropout.quality_slope * quality) / 2)) / 2
    return max(_DROPOUT_PROBABILITY_CEILING, group.dropout.rate) * logistic


def _solve_dropout_intercept(
    group: Group, dialect_mix: Categorical, mean_qualities: list[float]
) -> float:
    """Bisect for the intercept at which the group's mean dropout probability is `dropout.rate`."""
    deviates = [NormalDist().inv_cdf((index + 0.5) / 32) for index in range(32)]
    qualities = [
        mean + group.quality_sigma * deviate for mean in mean_qualities for deviate in deviates
    ]
    weights = np.repeat(dialect_mix.probabilities, len(deviates))
    low, high = -256.0, 256.0
    while high - low > 1e-3:
        middle = (low + high) / 2
        probabilities = [_compute_dropout_probability(group, middle, value) for value in qualities]
        if np.average(probabilities, weights=weights) < group.dropout.rate:
            low = middle
        else:
            high = middle
    return high
