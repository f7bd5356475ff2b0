"""The two ways in which the phones of one process produce their encoded deltas."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from rookfl.client.failover import Content
from rookfl.core.tensors import (
    Tensors,
    count_parameters,
    encode_tensors,
    get_schema,
)
from rookfl.protocol.device import Assignment
from rookfl.simulator.model import check_model, parse_sgd_settings, train_model
from rookfl.simulator.population import Behavior, Phone, Population
from rookfl.simulator.synthetic_deltas import SyntheticDeltas


class TrainedDeltaSource:
    def __init__(self, population: Population) -> None:
        self._population = population
        # Training on the event loop would stall the sockets of every other phone in the process.
        self._executor = ThreadPoolExecutor(max_workers=1)

    async def create_delta(
        self, model: Tensors, assignment: Assignment, phone: Phone, behavior: Behavior
    ) -> Content:
        def train_phone() -> bytes:
            check_model(model)
            examples = self._population.generate_examples(phone)
            settings = parse_sgd_settings(assignment.training)
            return encode_tensors(train_model(model, examples, settings, behavior.training_seed))

        return await asyncio.get_running_loop().run_in_executor(self._executor, train_phone)


class SyntheticDeltaSource:
    def __init__(self, population: Population) -> None:
        self._seed = population.scenario.seed
        self._deltas: SyntheticDeltas | None = None
        self._header = b""

    async def create_delta(
        self, model: Tensors, assignment: Assignment, phone: Phone, behavior: Behavior
    ) -> Content:
        if self._deltas is None:
            schema = get_schema(model)
            self._deltas = SyntheticDeltas(schema, self._seed)
            # safetensors stores tensors of one dtype in ascending order of name, as a flat vector.
            self._header = encode_tensors(model)[: -4 * count_parameters(schema)]
        segments = self._deltas.get_segments(phone.device_id, assignment.round_id)
        return [self._header, *(segment.data for segment in segments)]


DeltaSource = TrainedDeltaSource | SyntheticDeltaSource
