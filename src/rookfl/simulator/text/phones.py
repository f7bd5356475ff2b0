"""Gives each simulated phone a passage by one author of a corpus."""

from random import Random

from rookfl.simulator.population import Phone, Population
from rookfl.simulator.scenario import Distribution, Group
from rookfl.simulator.text.corpus import Corpus, Windows

# The phones of the demo and of the benchmark. An example is one word to predict.
WRITER_GROUP = Group(example_count=Distribution(64, sigma=1, min=8, max=1024))


def draw_windows(corpus: Corpus, population: Population, phone: Phone) -> Windows:
    """A dialect is a range of the corpus, so link quality and dropout depend on the author.

    Each range is as long as its dialect is common, so the phones sample the corpus uniformly.
    """
    weights = population.language.dialect_weights
    fraction = Random(f"passage/{population.scenario.seed}/{phone.device_id}").random()
    offset = sum(weights[: phone.dialect]) + fraction * weights[phone.dialect]
    return corpus.get_phone_windows(offset / sum(weights), phone.example_count)
