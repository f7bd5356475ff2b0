"""The ways in which the phones of one process produce their updates."""

import asyncio
import time
from abc import ABC, abstractmethod

from rookfl.client.scoring import encode_scores
from rookfl.client.training import (
    Update,
    create_arguments,
    create_delta_update,
    create_update,
)
from rookfl.protocol.device import Assignment
from rookfl.simulator.devices.synthetic_deltas import SyntheticBodies, SyntheticDeltas
from rookfl.simulator.devices.training_thread import TrainingThread
from rookfl.simulator.model import (
    count_trained_examples,
    parse_sgd_settings,
)
from rookfl.simulator.population import Phone, Population
from rookfl.simulator.trainers import Trainer, import_function
from rookfl.tensors import Tensors, count_parameters, get_schema

# Such a model trains in 3 ms. On a thread, the handovers of the GIL would take as long again
# (journal/round-costs.md).
_MAX_INLINE_PARAMETER_COUNT = 2**16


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
    """Trains one phone at a time. Raises `TrainingFunctionError`."""

    def __init__(self, population: Population) -> None:
        super().__init__(population)
        scenario, function = population.scenario, None
        if scenario.training_function:
            function = import_function(scenario.training_function)
            self.follows_sgd_settings = scenario.follows_sgd_settings
        self._trainer, self._thread = Trainer(population, function), TrainingThread()
        self._is_built_in = not (function or population.corpus)

    async def create_update(
        self, model: Tensors, assignment: Assignment, phone: Phone, seed: int, due_time: float
    ) -> Update | None:
        def train_phone() -> Update | None:
            with self._trainer.report_errors(phone.device_id):
                result = self._trainer.train_phone(
                    *create_arguments(model, assignment), phone, seed
                )
                return create_update(result, model, assignment, seed + 1)

        if self._is_built_in and count_parameters(get_schema(model)) <= _MAX_INLINE_PARAMETER_COUNT:
            # The opening's downloads need the event loop first.
            await asyncio.sleep((due_time - time.monotonic()) / 2)
            return train_phone()
        return await self._thread.run_function(train_phone, due_time)

    async def create_scores(
        self, models: list[Tensors], assignment: Assignment, phone: Phone, due_time: float
    ) -> Update | None:
        def score_models() -> Update | None:
            with self._trainer.report_errors(phone.device_id):
                arguments = (create_arguments(model, assignment) for model in models)
                results = [self._trainer.train_phone(*pair, phone, 0) for pair in arguments]
            return encode_scores(results, assignment)

        return await self._thread.run_function(score_models, due_time)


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


def create_delta_source(population: Population) -> DeltaSource:
    scenario = population.scenario
    is_trained = scenario.deltas == "trained" or scenario.training_function or population.corpus
    return TrainedDeltaSource(population) if is_trained else SyntheticDeltaSource(population)
