"""The benchmark's scenarios, and the phones that each round invites."""

import functools
import itertools
from random import Random

from msgspec import Struct, structs

from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Distribution, DropoutConfig, Group, Scenario
from testkit.cache import cache_on_disk

_BLOCK_SIZE = 500
_SECONDS_PER_DAY = 86_400


class Collapse(Struct, frozen=True):
    """From `round_id` on, the phones of `locale` finish `factor` times as often."""

    locale: str
    round_id: int
    factor: float


class Case(Struct, frozen=True):
    """A simulator scenario. A day lasts `rounds_per_day` rounds, whatever their duration."""

    scenario: Scenario = Scenario()
    collapse: Collapse | None = None
    rounds_per_day: int = 48

    def replace_seed(self, seed):
        return structs.replace(self, scenario=structs.replace(self.scenario, seed=seed))


def _create_hidden_group(locale_match_probability, quality_exponent):
    """Dropout depends on the link quality, but the locale and link class say less of it."""
    return Group(
        locale_match_probability=locale_match_probability,
        upload_mbit_per_second=Distribution(5, 0.3, quality_exponent, min=1, max=100),
        download_mbit_per_second=Distribution(10, 0.3, quality_exponent, min=1, max=200),
    )


_TIME_ZONE_GROUPS = (
    Group(
        share=0.6,
        locales=("west-0", "west-1", "west-2", "west-3"),
        dialect_weights=(4,) * 8 + (2,) * 4 + (0,) * 12,
        availability=(1.0, 0.625, 0.25, 0.625),
        dropout=DropoutConfig(rate=0.3),
    ),
    Group(
        share=0.4,
        locales=("east-0", "east-1", "east-2", "east-3"),
        dialect_weights=(0,) * 10 + (1,) * 14,
        availability=(0.25, 0.625, 1.0, 0.625),
        dropout=DropoutConfig(rate=0.55),
    ),
)
_SLOW_TEXT_GROUP = Group(example_count=Distribution(32, 0.8, -0.7, min=4, max=512))
_THREE_ZONE_GROUPS = tuple(
    Group(
        share=share,
        locales=tuple(f"zone{zone}-{index}" for index in range(6)),
        dialect_weights=tuple(float(7 * zone <= dialect < 7 * zone + 10) for dialect in range(24)),
        availability=tuple(1.0 if hour == zone else 0.2 for hour in range(3)),
        dropout=DropoutConfig(rate=rate),
    )
    for zone, (share, rate) in enumerate([(0.45, 0.25), (0.3, 0.45), (0.25, 0.6)])
)
_SLOW_WRITER_GROUP = Group(
    example_count=Distribution(20, 0.6, -1.0, min=2, max=1000),
    examples_per_second=Distribution(6, 0.5, 0.5, min=2, max=20),
)

# The first, second and fourth informed the defaults. Another `language_seed` is another language.
CASES = {
    "default": Case(),
    "time-zones": Case(Scenario(language_seed=2, groups=_TIME_ZONE_GROUPS)),
    "collapse": Case(collapse=Collapse("region-0", round_id=12, factor=0.1)),
    "slow-text": Case(Scenario(language_seed=3, groups=(_SLOW_TEXT_GROUP,))),
    "partly-hidden": Case(Scenario(language_seed=4, groups=(_create_hidden_group(0.3, 0.3),))),
    "fully-hidden": Case(Scenario(groups=(_create_hidden_group(0, 0),))),
    # These two were first run after the defaults were final.
    "three-zones": Case(Scenario(language_seed=5, groups=_THREE_ZONE_GROUPS), rounds_per_day=72),
    "slow-writers": Case(Scenario(language_seed=6, groups=(_SLOW_WRITER_GROUP,))),
}


def draw_invitations(case, round_id, count):
    """Return (phone, behavior, examples) per invitation. A phone that drops out has no examples."""
    blocks = (_draw_block(case, round_id, index) for index in itertools.count())
    return list(itertools.islice(itertools.chain.from_iterable(blocks), count))


@cache_on_disk
def _draw_block(case, round_id, block_index):
    population = _get_population(case.scenario)
    random = Random(f"invitations/{case.scenario.seed}/{round_id}/{block_index}")
    seconds = _SECONDS_PER_DAY * (round_id - 1) / case.rounds_per_day
    invitations = []
    while len(invitations) < _BLOCK_SIZE:
        phone = population.derive_phone(random.randrange(case.scenario.population_size))
        if random.random() >= population.get_availability(phone, seconds):
            continue
        collapse = case.collapse
        if collapse and round_id >= collapse.round_id and phone.locale == collapse.locale:
            probability = 1 - collapse.factor * (1 - phone.dropout_probability)
            phone = structs.replace(phone, dropout_probability=probability)
        behavior = population.draw_behavior(phone, round_id)
        examples = None if behavior.dropout else population.generate_examples(phone).astype("int16")
        invitations.append((phone, behavior, examples))
    return invitations


_get_population = functools.cache(Population)
