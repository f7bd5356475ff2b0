"""A model's accuracy on held-out data, by group."""

import functools
import math
import re
import statistics
from collections.abc import Callable, Mapping
from typing import Any

from rookfl.simulator.model import IncompatibleJobError
from rookfl.simulator.population import Population
from rookfl.simulator.text.corpus import Corpus
from rookfl.simulator.text.models import find_architecture
from rookfl.simulator.trainers import report_errors
from rookfl.simulator.workloads import SyntheticWorkload
from rookfl.tensors import Tensors, flatten_tensors
from rookfl.tensors.control_variates import split_controls

# Returns an accuracy, or one per group. With a corpus, it also gets one source's test windows.
ScoringFunction = Callable[..., Any]

_WHOLE_GROUP = "all"
# The patterns match a lowercase key.
_ACCURACY_PATTERN = re.compile(r"(?<![a-z])acc(uracy)?(?![a-z])")
_LOSS_PATTERN = re.compile(
    r"loss(es)?(?![a-z])|entropy|perplexity|divergence|distance|deviance|(?<![a-z])"
    r"(err(ors?)?|cost|ppl|nll|xent|[bc]ce|kld|bp[bcw]|brier|huber|hinge|[wce]er|f[pn]r|ece"
    r"|n?r?msl?e|n?mae|medae|[sw]?mape|mase)(?![a-z])"
)


class Scorer:
    """Scores with `function`, or else a built-in model on the population's text."""

    def __init__(self, population: Population, function: ScoringFunction | None = None) -> None:
        self._population, self._function = population, function

    def score_model(self, model: Tensors) -> dict[str, float]:
        model, corpus = split_controls(model)[0], self._population.corpus
        if self._function:
            with report_errors("the scoring function"):
                return _call_function(self._function, model, corpus)
        if corpus:
            architecture, parameters = find_architecture(model), flatten_tensors(model)
            return {
                source: 100 * architecture.compute_accuracy(parameters, windows)
                for source, windows in corpus.held_out_sets["test"].items()
            }
        accuracies = self._workload.compute_accuracies(model)
        return {f"dialect-{index}": value for index, value in enumerate(accuracies)}

    @functools.cached_property
    def _workload(self) -> SyntheticWorkload:
        return SyntheticWorkload("small", self._population.scenario)


def compute_mean_score(scores: Mapping[str, float]) -> float:
    """Raises `IncompatibleJobError` if the keys name different metrics instead of groups."""
    for pattern in _ACCURACY_PATTERN, _LOSS_PATTERN:
        if len({bool(pattern.search(key.lower())) for key in scores}) > 1:
            raise IncompatibleJobError(
                f"the scoring function returns the metrics {list(scores)}, which have no mean; "
                "expected one number, or one metric by group, such as {'en': 0.3, 'de': 0.2}"
            )
    return statistics.fmean(scores.values()) if scores else math.nan


def check_maximized_scores(scores: Mapping[str, float]) -> None:
    """Raises `IncompatibleJobError` for a loss, whose highest value is the worst."""
    for key in filter(lambda key: _LOSS_PATTERN.search(key.lower()), scores):
        raise IncompatibleJobError(
            f"the scoring function returns {key!r}, and a sweep ranks the highest score first; "
            "return only the accuracy, or the negative loss as a number"
        )


def _call_function(
    function: ScoringFunction, model: Tensors, corpus: Corpus | None
) -> dict[str, float]:
    if corpus:
        sets = corpus.held_out_sets["test"]
        result = {source: function(model, windows) for source, windows in sets.items()}
    else:
        result = function(model)
    scores = result if isinstance(result, Mapping) else {_WHOLE_GROUP: result}
    if not scores:
        raise ValueError("the result has no group; expected a number, or a number per group")
    # A diverged model scores NaN, which no comparison would rank last.
    values = {str(group): float(value) for group, value in scores.items()}
    return {group: -math.inf if math.isnan(value) else value for group, value in values.items()}
