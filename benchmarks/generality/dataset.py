"""A scenario's phones, their text and the held-out text, generated once by the simulator."""

import functools

import numpy as np

from rookfl.simulator.population import Population
from testkit.cache import cache_on_disk

ROUNDS_PER_DAY = 48
_SECONDS_PER_DAY = 86_400
# With 8 examples each, an accuracy has a standard error of 0.1 points, and a difference has less.
_HELD_OUT_USER_COUNT = 36_000


class Dataset:
    """A phone behaves equally in every round, as a sample of a far larger population would."""

    def __init__(self, scenario):
        population, self._seed = Population(scenario), scenario.seed
        self.phones = [population.derive_phone(index) for index in range(scenario.population_size)]
        self.behaviors = [population.draw_behavior(phone, 1) for phone in self.phones]
        texts = [population.generate_examples(phone).astype(np.int16) for phone in self.phones]
        self.examples = np.concatenate(texts)
        counts = np.array([phone.example_count for phone in self.phones])
        self.example_dialects = np.repeat(np.uint8([p.dialect for p in self.phones]), counts)
        # The data of an invitation is the index of the phone's first row in `examples`.
        starts = (np.cumsum(counts) - counts).tolist()
        self._invitations = list(zip(self.phones, self.behaviors, starts, strict=True))
        self._group_indices = np.array([phone.group_index for phone in self.phones])
        _, first_indices = np.unique(self._group_indices, return_index=True)
        members = [self.phones[index] for index in first_indices]
        times = np.linspace(0, _SECONDS_PER_DAY, ROUNDS_PER_DAY, endpoint=False)
        self._availabilities = np.array(
            [[population.get_availability(phone, time) for phone in members] for time in times]
        )
        user_count = _HELD_OUT_USER_COUNT // scenario.language.dialect_count
        self.held_out_sets = {
            split: HeldOutSet(population.language.generate_held_out_set(split, user_count))
            for split in ("validation", "test")
        }

    def draw_invitations(self, round_id, count):
        """A larger `count` extends a smaller one, so all recipes see the same phones."""
        rates = self._availabilities[(round_id - 1) % ROUNDS_PER_DAY]
        generator = np.random.default_rng([self._seed, round_id])
        check_in_times = generator.exponential(1 / rates[self._group_indices])
        return [self._invitations[index] for index in np.argsort(check_in_times)[:count].tolist()]


class HeldOutSet:
    """Holds each distinct context once, so that a model scores 288,000 examples in milliseconds."""

    def __init__(self, examples_by_dialect):
        examples = np.stack(examples_by_dialect)
        self.contexts, indices = find_distinct_contexts(examples.reshape(-1, 3))
        self._context_indices = indices.reshape(len(examples), -1).astype(np.int32)
        self._targets = examples[..., 2].astype(np.int16)

    def score_predictions(self, predictions):
        """Return each dialect's accuracy, in percent, given the predicted word per context."""
        return (100 * (predictions[self._context_indices] == self._targets).mean(axis=1)).tolist()


def find_distinct_contexts(examples):
    """Return the distinct contexts, and the index of each example's context among them."""
    word_count = int(examples.max()) + 1
    keys = examples[:, 0].astype(np.int64) * word_count + examples[:, 1]
    is_present = np.bincount(keys) > 0
    contexts = np.stack(np.divmod(np.flatnonzero(is_present), word_count), axis=1)
    return contexts, (np.cumsum(is_present) - 1)[keys]


@functools.lru_cache(maxsize=2)
def get_dataset(scenario):
    return _generate_dataset(scenario)


@cache_on_disk
def _generate_dataset(scenario):
    return Dataset(scenario)
