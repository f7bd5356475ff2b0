"""The ways in which the phones of one process produce their updates."""

import contextlib
import pkgutil
import traceback
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from typing import Any

from numpy.typing import NDArray

from rookfl.client.drift import DriftCorrection
from rookfl.client.results import DeviceRefusalError
from rookfl.client.scoring import encode_scores
from rookfl.client.training import (
    AssignedTraining,
    TrainingResult,
    Update,
    create_arguments,
    create_delta_update,
    create_update,
)
from rookfl.protocol.device import Assignment
from rookfl.simulator.devices.synthetic_deltas import SyntheticBodies, SyntheticDeltas
from rookfl.simulator.devices.training_thread import TrainingThread
from rookfl.simulator.factored_training import train_model
from rookfl.simulator.model import (
    check_model,
    compute_gradients,
    count_trained_examples,
    evaluate_model,
    iterate_batches,
    parse_sgd_settings,
)
from rookfl.simulator.population import Phone, Population
from rookfl.simulator.text.corpus import Corpus, count_targets
from rookfl.simulator.text.models import draw_batches, find_architecture
from rookfl.simulator.text.phones import draw_windows
from rookfl.tensors import Tensors, flatten_tensors, get_schema, split_vector

# One forward pass of a batch. Over thousands of phones the mean is precise enough.
_EVALUATED_EXAMPLE_COUNT = 16


class TrainingFunctionError(Exception):
    """The scenario's `training_function` cannot be imported, or it failed."""


class DeltaSource(ABC):
    # Whether the simulated training time depends on the job's step count.
    follows_sgd_settings = True

    def __init__(self, population: Population) -> None:
        self._population = population

    def count_examples(self, assignment: Assignment, phone: Phone) -> int:
        """Return the number of examples that decides the simulated training time."""
        if not self.follows_sgd_settings:
            return phone.example_count
        return count_trained_examples(phone.example_count, parse_sgd_settings(assignment.training))

    @abstractmethod
    async def create_update(
        self, model: Tensors, assignment: Assignment, phone: Phone, seed: int, due_time: float
    ) -> Update | None:
        """Return None if the phone declines. `model` is shared, and is not modified.

        `due_time` is the monotonic time at which the phone's simulated training ends.
        """


class TrainedDeltaSource(DeltaSource):
    def __init__(self, population: Population) -> None:
        super().__init__(population)
        self._thread = TrainingThread()

    async def create_update(
        self, model: Tensors, assignment: Assignment, phone: Phone, seed: int, due_time: float
    ) -> Update | None:
        return await self._thread.run_function(
            lambda: self._train_phone(model, assignment, phone, seed), due_time
        )

    async def create_scores(
        self, models: list[Tensors], assignment: Assignment, phone: Phone, due_time: float
    ) -> Update | None:
        def score_models() -> Update | None:
            results = [self._score_model(model, assignment, phone) for model in models]
            return encode_scores(results, assignment)

        return await self._thread.run_function(score_models, due_time)

    def _score_model(self, model: Tensors, assignment: Assignment, phone: Phone) -> object:
        base, _ = create_arguments(model, assignment)
        check_model(base)
        metrics = evaluate_model(base, self._population.generate_examples(phone))
        return TrainingResult({}, phone.example_count, metrics=metrics)

    def _train_phone(
        self, model: Tensors, assignment: Assignment, phone: Phone, seed: int
    ) -> Update | None:
        base, training = create_arguments(model, assignment)
        check_model(base)
        examples = self._population.generate_examples(phone)
        metrics = evaluate_model(model, examples[:_EVALUATED_EXAMPLE_COUNT])
        settings = parse_sgd_settings(assignment.training)
        if not training.controls:
            delta = train_model(model, examples, settings, seed)
            return create_delta_update(
                delta, model, phone.example_count, metrics, assignment, seed + 1
            )
        batches = [examples[indices] for indices in iterate_batches(len(examples), settings, seed)]
        drift = _train_with_controls(base, training, compute_gradients, examples, batches)
        result = drift.create_result(phone.example_count, metrics)
        return create_update(result, model, assignment, seed + 1)


class TextDeltaSource(TrainedDeltaSource):
    def __init__(self, population: Population, corpus: Corpus) -> None:
        super().__init__(population)
        self._corpus = corpus

    def _score_model(self, model: Tensors, assignment: Assignment, phone: Phone) -> object:
        base, _ = create_arguments(model, assignment)
        windows = draw_windows(self._corpus, self._population, phone)
        metrics = find_architecture(base).compute_metrics(flatten_tensors(base), windows)
        return TrainingResult({}, count_targets(windows), metrics=metrics)

    def _train_phone(
        self, model: Tensors, assignment: Assignment, phone: Phone, seed: int
    ) -> Update | None:
        base, training = create_arguments(model, assignment)
        architecture, parameters = find_architecture(base), flatten_tensors(base)
        windows = draw_windows(self._corpus, self._population, phone)
        metrics = architecture.compute_metrics(parameters, windows)
        settings = parse_sgd_settings(assignment.training)
        batches = draw_batches(windows, settings, seed)
        if training.controls:
            drift = _train_with_controls(
                base, training, architecture.compute_gradients, windows, batches
            )
            result = drift.create_result(count_targets(windows), metrics)
        else:
            delta = architecture.compute_delta(parameters, batches, settings)
            tensors = split_vector(delta, architecture.schema)
            result = TrainingResult(tensors, count_targets(windows), is_delta=True, metrics=metrics)
        return create_update(result, model, assignment, seed + 1)


class UserDeltaSource(TrainedDeltaSource):
    """Calls `function_name`, of the form `module:function`, for one phone at a time."""

    def __init__(self, population: Population, function_name: str) -> None:
        super().__init__(population)
        self._function_name = function_name
        self.follows_sgd_settings = population.scenario.follows_sgd_settings
        try:
            self._train = pkgutil.resolve_name(function_name)
        except Exception as error:
            message = f"cannot import {function_name}: {type(error).__name__}: {error}"
            raise TrainingFunctionError(message) from error

    def _train_phone(
        self, model: Tensors, assignment: Assignment, phone: Phone, seed: int
    ) -> Update | None:
        result = self._score_model(model, assignment, phone)
        with self._report_errors():
            return create_update(result, model, assignment, seed)

    def _score_model(self, model: Tensors, assignment: Assignment, phone: Phone) -> object:
        model_copy = {name: tensor.copy() for name, tensor in model.items()}
        with self._report_errors():
            return self._train(*create_arguments(model_copy, assignment), phone)

    @contextlib.contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except DeviceRefusalError:
            raise
        except Exception as error:
            message = f"{self._function_name} failed:\n{traceback.format_exc().rstrip()}"
            raise TrainingFunctionError(message) from error


class SyntheticDeltaSource(DeltaSource):
    def __init__(self, population: Population) -> None:
        super().__init__(population)
        # By tensor shapes and body format, because the phones may train several jobs.
        self._bodies: dict[object, SyntheticBodies] = {}
        self._thread = TrainingThread()

    async def create_update(
        self, model: Tensors, assignment: Assignment, phone: Phone, seed: int, due_time: float
    ) -> Update:
        body_format = (
            assignment.upload_encoding,
            assignment.exact_tensors,
            assignment.frozen_tensors,
        )
        # The order of a decoded model's tensors varies.
        key = frozenset((name, tensor.shape) for name, tensor in model.items()), body_format
        if key not in self._bodies:
            deltas = SyntheticDeltas(get_schema(model), self._population.scenario.seed)
            self._bodies[key] = SyntheticBodies(deltas, *body_format)
        if assignment.secure:
            deltas = self._bodies[key].deltas

            def encode_delta() -> Update:
                delta = deltas.create_tensors(phone.device_id, assignment.round_id)
                return create_delta_update(delta, model, phone.example_count, {}, assignment, seed)

            return await self._thread.run_function(encode_delta, due_time)
        content = self._bodies[key].get_buffers(
            phone.device_id, assignment.round_id, assignment.row_fractions[1]
        )
        return Update(content, phone.example_count)


def _train_with_controls(
    base: Tensors,
    training: AssignedTraining,
    compute_batch_gradients: Callable[[Tensors, NDArray[Any]], Tensors],
    examples: NDArray[Any],
    batches: list[NDArray[Any]],
) -> DriftCorrection:
    learning_rate = parse_sgd_settings(training).learning_rate
    trained = {name: tensor.copy() for name, tensor in base.items()}
    drift = DriftCorrection(trained, training, lambda: compute_batch_gradients(base, examples))
    for batch in batches:
        drift.apply_step(compute_batch_gradients(trained, batch), learning_rate)
    return drift


def create_delta_source(population: Population) -> DeltaSource:
    if function_name := population.scenario.training_function:
        return UserDeltaSource(population, function_name)
    if population.corpus:
        return TextDeltaSource(population, population.corpus)
    is_trained = population.scenario.deltas == "trained"
    return TrainedDeltaSource(population) if is_trained else SyntheticDeltaSource(population)
