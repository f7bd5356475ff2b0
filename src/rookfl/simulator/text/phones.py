"""Gives each simulated phone a passage by one author of a corpus."""

from random import Random

from rookfl.core.secure.answers import Values
from rookfl.core.settings.query import QueryConfig
from rookfl.simulator.population import Phone, Population
from rookfl.simulator.scenario import Distribution, Group
from rookfl.simulator.text.corpus import Corpus, Windows

# The phones of the demo and of the benchmark. An example is one word to predict.
WRITER_GROUP = Group(example_count=Distribution(64, sigma=1, min=8, max=1024))


def draw_windows(corpus: Corpus, population: Population, phone: Phone) -> Windows:
    return corpus.get_phone_windows(_draw_position(population, phone), phone.example_count)


def list_query_values(query: QueryConfig, population: Population, phone: Phone) -> Values:
    """Return the phone's unknown words for heavy hitters, and else all words or their lengths."""
    if population.corpus:
        position = _draw_position(population, phone)
        known, unknown = population.corpus.get_phone_words(position, phone.example_count)
    else:
        known, unknown = [], [f"w{token}" for token in population.generate_examples(phone)[:, -1]]
    if query.bounds:
        return list(map(len, known + unknown))
    return unknown if query.kind == "heavy-hitters" else known + unknown


def _draw_position(population: Population, phone: Phone) -> float:
    """A dialect is a range of the corpus, so link quality and dropout depend on the author.

    Each range is as long as its dialect is common, so the phones sample the corpus uniformly.
    """
    weights = population.language.dialect_weights
    fraction = Random(f"passage/{population.scenario.seed}/{phone.device_id}").random()
    offset = sum(weights[: phone.dialect]) + fraction * weights[phone.dialect]
    return offset / sum(weights)
