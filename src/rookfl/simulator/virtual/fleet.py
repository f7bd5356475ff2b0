"""The phones that a virtual job invites, and their training."""

import functools
import random
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sized
from typing import TypeVar

import numpy as np
from msgspec import structs

from rookfl.client.training import compute_delta, create_arguments
from rookfl.core.config import JobConfig, TrainingSettings
from rookfl.protocol.device import Assignment, ModelVersion, RetryWindow
from rookfl.simulator.population import Phone, Population
from rookfl.simulator.scenario import MAX_EXAMPLE_COUNT
from rookfl.simulator.scoring import Scorer
from rookfl.simulator.trainers import Trainer
from rookfl.simulator.virtual.job import Invitation, LocalUpdate
from rookfl.tensors import Metadata, Tensors, flatten_tensors
from rookfl.tensors.layer_names import record_layer_names

# A cohort's draw gives up after this many phones per invitation.
_MAX_DRAW_RATIO = 100

_Result = TypeVar("_Result")


class Fleet:
    """Has one phone per user of `data_by_user`, or else the scenario's population."""

    def __init__(
        self, population: Population, config: JobConfig, data_by_user: Mapping[str, Sized] | None
    ) -> None:
        self._population, self._data_by_user = population, data_by_user
        self._separation = config.privacy.separation if config.privacy else 1
        # By device ID: the last version that may have its update.
        self._last_versions: dict[str, int] = {}
        self._finisher_ids: list[str] = []
        self._next_version = 1
        self._phones = [] if data_by_user is None else list(_assign_users(population, data_by_user))
        self.size = (
            population.scenario.population_size if data_by_user is None else len(self._phones)
        )
        # The virtual time, which decides the phones' availability.
        self.seconds = 0.0

    def draw_invitations(self, round_id: int, count: int) -> list[Invitation]:
        population, invitations = self._population, []
        self._finisher_ids = []
        generator = random.Random(f"invitations/{population.scenario.seed}/{round_id}")
        for index in _iterate_distinct(generator, self.size, _MAX_DRAW_RATIO * count):
            phone = self._phones[index] if self._phones else population.derive_phone(index)
            last_version = self._last_versions.get(phone.device_id, -self._separation)
            is_available = generator.random() < population.get_availability(phone, self.seconds)
            if is_available and self._next_version - last_version >= self._separation:
                behavior, data = population.draw_behavior(phone, round_id), None
                if not behavior.dropout:
                    data = self._data_by_user[phone.device_id] if self._data_by_user else None
                    self._finisher_ids.append(phone.device_id)
                invitations.append((phone, behavior, data))
                if len(invitations) == count:
                    break
        return invitations

    def record_publication(self) -> None:
        """The last cohort's round has published."""
        if self._separation > 1:
            self._last_versions |= dict.fromkeys(self._finisher_ids, self._next_version)
        self._next_version += 1


def _assign_users(population: Population, data_by_user: Mapping[str, Sized]) -> Iterator[Phone]:
    """Neighboring users get one dialect, so that links and dropout depend on the data's order."""
    counts = {user: len(data) for user, data in data_by_user.items() if len(data)}
    phones = sorted(map(population.derive_phone, range(len(counts))), key=lambda item: item.dialect)
    for phone, (user, count) in zip(phones, counts.items(), strict=True):
        yield structs.replace(phone, device_id=user, example_count=min(count, MAX_EXAMPLE_COUNT))


def _iterate_distinct(generator: random.Random, size: int, max_count: int) -> Iterator[int]:
    """A lazy Fisher-Yates shuffle of `range(size)`."""
    moved: dict[int, int] = {}
    for index in range(min(size, max_count)):
        other = generator.randrange(index, size)
        yield moved.get(other, other)
        moved[other] = moved.get(index, index)


class FleetTask:
    """Converts each result as the SDK does. It is sent to the worker processes."""

    def __init__(self, trainer: Trainer, scorer: Scorer | None, config: JobConfig) -> None:
        self._trainer, self.scorer = trainer, scorer
        self.frozen_tensors: tuple[str, ...] = ()
        # Of the model's file. Arrays that reach a worker process have lost their layer names.
        self.metadata: Metadata = {}
        self._create_assignment = functools.partial(
            Assignment,
            *("", 0, "", ModelVersion(0, "", 0, ""), "", 0.0),
            retry=RetryWindow(0, 0),
            metrics=tuple(config.metrics),
        )

    def train_phones(
        self,
        base: Tensors,
        training: TrainingSettings,
        invitations: list[Invitation],
        round_id: int,
    ) -> Iterable[LocalUpdate]:
        record_layer_names(base, self.metadata)
        assignment = self._create_assignment(training=training, frozen_tensors=self.frozen_tensors)
        frozen = {name: np.zeros_like(base[name]) for name in assignment.frozen_tensors}

        def train_phone(phone: Phone, seed: int, data: object) -> object:
            return self._trainer.train_phone(*create_arguments(base, assignment), phone, seed, data)

        for index, (phone, behavior, data) in enumerate(invitations):
            seed = behavior.training_seed
            with self._trainer.report_errors(str(phone.device_id)):
                result = call_with_seed(seed, train_phone, phone, seed, data)
                if not (parts := compute_delta(result, base, assignment)):
                    continue
            delta, example_count, metrics = parts
            yield LocalUpdate(index, flatten_tensors(delta | frozen), example_count, metrics)

    def compute_accuracies(self, model: Tensors) -> list[float]:
        """A worker scores each version while the next round runs."""
        return []


def call_with_seed(seed: int, function: Callable[..., _Result], *arguments: object) -> _Result:
    """A function that uses the global generators then gives the same result in any process."""
    random.seed(seed)
    np.random.seed(seed % 2**32)
    if torch := sys.modules.get("torch"):
        torch.default_generator.manual_seed(seed)
    result = function(*arguments)
    if not torch and sys.modules.get("torch"):
        # `function` has imported PyTorch, whose generator had no seed.
        return call_with_seed(seed, function, *arguments)
    return result
