"""What a simulated phone computes: a built-in model's training, or the user's function."""

import contextlib
import pkgutil
import traceback
from collections.abc import Callable, Iterator
from typing import Any

from msgspec import structs
from numpy.typing import NDArray

from rookfl.client.drift import DriftCorrection
from rookfl.client.results import DeviceRefusalError
from rookfl.client.training import AssignedTraining, TrainingResult
from rookfl.simulator import model as next_word
from rookfl.simulator.factored_training import train_model
from rookfl.simulator.population import Phone, Population
from rookfl.simulator.text.corpus import Windows, count_targets
from rookfl.simulator.text.models import draw_batches, find_architecture
from rookfl.simulator.text.phones import draw_windows
from rookfl.tensors import Tensors, flatten_tensors, split_vector
from rookfl.tensors.layer_names import LAYER_NAMES_KEY, get_layer_names, record_layer_names

# One forward pass of a batch. Over thousands of phones the mean is precise enough.
_EVALUATED_EXAMPLE_COUNT = 16

# An SDK training function, with the phone or its data as a third argument.
UserFunction = Callable[[Tensors, AssignedTraining, Any], object]


class TrainingFunctionError(Exception):
    """A function of the user cannot be imported, or it failed."""


class TextPhone(Phone, frozen=True, kw_only=True):
    """A phone with a passage of a corpus. A token in `windows` indexes `vocabulary`."""

    windows: Windows
    vocabulary: list[str]


def import_function(name: str) -> Callable[..., Any]:
    """`name` has the form `module:function`."""
    try:
        function: Callable[..., Any] = pkgutil.resolve_name(name)
    except (Exception, SystemExit) as error:
        message = f"cannot import {name}: {type(error).__name__}: {error}"
        raise TrainingFunctionError(message) from error
    if not callable(function):
        raise TrainingFunctionError(f"{name} is a {type(function).__name__}; expected a function")
    return function


@contextlib.contextmanager
def report_errors(subject: str) -> Iterator[None]:
    """The message has the traceback, because the error is raised again in another process."""
    try:
        yield
    except DeviceRefusalError:
        raise
    except (Exception, SystemExit) as error:
        message = f"{subject} failed:\n{traceback.format_exc().rstrip()}"
        raise TrainingFunctionError(message) from error


class Trainer:
    """Trains with `function`, or else the built-in model on the population's text."""

    def __init__(self, population: Population, function: UserFunction | None = None) -> None:
        self._population, self._function = population, function

    def report_errors(self, device_id: str) -> contextlib.AbstractContextManager[None]:
        """Enclose a call of `train_phone` and the checks of its result in this."""
        if not self._function:
            return contextlib.nullcontext()
        name = self._population.scenario.training_function or "the training function"
        return report_errors(f"on device {device_id!r}, {name}")

    def train_phone(
        self, model: Tensors, settings: AssignedTraining, phone: Phone, seed: int, data: Any = None
    ) -> object:
        """`model` is not modified. The user's function gets `data`, or else the phone."""
        corpus = self._population.corpus
        if not self._function:
            if corpus:
                windows = draw_windows(corpus, self._population, phone)
                return _train_on_text(model, settings, windows, seed)
            examples = self._population.generate_examples(phone)
            return _train_on_examples(model, settings, examples, seed)
        if data is None and corpus:
            windows = draw_windows(corpus, self._population, phone)
            data = TextPhone(**structs.asdict(phone), windows=windows, vocabulary=corpus.vocabulary)
        model, settings.controls = _copy_tensors(model), _copy_tensors(settings.controls)
        return self._function(model, settings, phone if data is None else data)


def _copy_tensors(tensors: Tensors) -> Tensors:
    copies = {name: tensor.copy() for name, tensor in tensors.items()}
    record_layer_names(copies, {LAYER_NAMES_KEY: get_layer_names(tensors) or ""})
    return copies


def _train_on_examples(
    model: Tensors, settings: AssignedTraining, examples: NDArray[Any], seed: int
) -> TrainingResult:
    next_word.check_model(model)
    if settings.is_evaluation:
        return TrainingResult({}, len(examples), metrics=next_word.evaluate_model(model, examples))
    metrics = next_word.evaluate_model(model, examples[:_EVALUATED_EXAMPLE_COUNT])
    sgd = next_word.parse_sgd_settings(settings)
    if not settings.controls:
        delta = train_model(model, examples, sgd, seed)
        return TrainingResult(delta, len(examples), is_delta=True, metrics=metrics)
    batches = [examples[indices] for indices in next_word.iterate_batches(len(examples), sgd, seed)]
    drift = _train_with_controls(model, settings, next_word.compute_gradients, examples, batches)
    return drift.create_result(len(examples), metrics)


def _train_on_text(
    model: Tensors, settings: AssignedTraining, windows: Windows, seed: int
) -> TrainingResult:
    architecture, parameters = find_architecture(model), flatten_tensors(model)
    metrics = architecture.compute_metrics(parameters, windows)
    if settings.is_evaluation:
        return TrainingResult({}, count_targets(windows), metrics=metrics)
    sgd = next_word.parse_sgd_settings(settings)
    batches = draw_batches(windows, sgd, seed)
    if settings.controls:
        arguments = architecture.compute_gradients, windows, batches
        drift = _train_with_controls(model, settings, *arguments)
        return drift.create_result(count_targets(windows), metrics)
    delta = split_vector(architecture.compute_delta(parameters, batches, sgd), architecture.schema)
    return TrainingResult(delta, count_targets(windows), is_delta=True, metrics=metrics)


def _train_with_controls(
    base: Tensors,
    settings: AssignedTraining,
    compute_batch_gradients: Callable[[Tensors, NDArray[Any]], Tensors],
    examples: NDArray[Any],
    batches: list[NDArray[Any]],
) -> DriftCorrection:
    learning_rate = next_word.parse_sgd_settings(settings).learning_rate
    trained = _copy_tensors(base)
    drift = DriftCorrection(trained, settings, lambda: compute_batch_gradients(base, examples))
    for batch in batches:
        drift.apply_step(compute_batch_gradients(trained, batch), learning_rate)
    return drift
