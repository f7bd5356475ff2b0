"""The two ways in which the phones of one process produce their encoded deltas."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from rookfl.client.failover import Content
from rookfl.client.training import encode_delta
from rookfl.core.tensors import Tensors, get_schema
from rookfl.protocol.device import Assignment
from rookfl.simulator.model import check_model, parse_sgd_settings, train_model
from rookfl.simulator.population import Behavior, Phone, Population
from rookfl.simulator.synthetic_deltas import SyntheticBodies, SyntheticDeltas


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
            delta = train_model(model, examples, settings, behavior.training_seed)
            return encode_delta(delta, assignment, seed=behavior.training_seed + 1)

        return await asyncio.get_running_loop().run_in_executor(self._executor, train_phone)


class SyntheticDeltaSource:
    def __init__(self, population: Population) -> None:
        self._seed = population.scenario.seed
        self._bodies: SyntheticBodies | None = None

    async def create_delta(
        self, model: Tensors, assignment: Assignment, phone: Phone, behavior: Behavior
    ) -> Content:
        if self._bodies is None:
            deltas = SyntheticDeltas(get_schema(model), self._seed)
            self._bodies = SyntheticBodies(
                deltas, assignment.upload_encoding, assignment.exact_tensors
            )
        return self._bodies.get_buffers(phone.device_id, assignment.round_id)


DeltaSource = TrainedDeltaSource | SyntheticDeltaSource
