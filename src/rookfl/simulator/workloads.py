"""An initial model together with the text that trains and scores it."""

from rookfl.simulator import model as next_word
from rookfl.simulator.language import Language
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.text.corpus import Vocabulary, load_corpus
from rookfl.simulator.text.models import Architecture
from rookfl.tensors import Tensors, flatten_tensors

# The accuracy of centralized training by preset, in percent, from `benchmarks.accuracy`,
# `experiments.large_baseline` and `experiments.large_text_baseline`.
BASELINE_ACCURACIES = {"small": 58.27, "large": 58.49, "lstm-large": 18.9}
# A job's target is this many points below centralized training.
TARGET_GAP = 3.0


class SyntheticWorkload:
    corpus_name = None

    def __init__(self, preset: next_word.Preset, scenario: Scenario) -> None:
        self._preset = preset
        language = Language(scenario.language_seed, scenario.language)
        self._held_out_set = language.generate_held_out_set()

    def create_model(self, seed: int) -> Tensors:
        return next_word.create_model(self._preset, seed)

    def compute_accuracies(self, model: Tensors) -> list[float]:
        return next_word.compute_accuracies(model, self._held_out_set)


class TextWorkload:
    def __init__(
        self, architecture: Architecture, corpus_name: str, vocabulary: Vocabulary = ()
    ) -> None:
        self.architecture = architecture
        self.corpus_name = corpus_name
        self.corpus = load_corpus(corpus_name, vocabulary or architecture.vocabulary_size)

    def create_model(self, seed: int) -> Tensors:
        return self.architecture.create_model(seed)

    def compute_accuracies(self, model: Tensors, split: str = "test") -> list[float]:
        """Return the accuracy, in percent, on each of `corpus.held_out_sets[split]`."""
        parameters = flatten_tensors(model)
        return [
            100 * self.architecture.compute_accuracy(parameters, windows)
            for windows in self.corpus.held_out_sets[split].values()
        ]

    def suggest_words(
        self, model: Tensors, prefixes: list[str] | None = None
    ) -> dict[str, list[str]]:
        """`prefixes` defaults to the corpus's most common starts of a sentence."""
        parameters = flatten_tensors(model)
        return {
            prefix: self.architecture.suggest_words(parameters, self.corpus.vocabulary, prefix)
            for prefix in prefixes or self.corpus.find_common_prefixes()
        }


Workload = SyntheticWorkload | TextWorkload
