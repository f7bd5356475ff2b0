"""One architecture on one corpus, as the population and the task of a `VirtualJob`."""

import functools
import itertools
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from random import Random

from rookfl.core.tensors import flatten_tensors
from rookfl.simulator.model import parse_sgd_settings
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.text.corpus import BUILT_IN_CORPUS, count_targets
from rookfl.simulator.text.models import ARCHITECTURES, draw_batches
from rookfl.simulator.text.phones import WRITER_GROUP, draw_windows
from rookfl.simulator.workloads import TextWorkload
from testkit.virtual_job import LocalUpdate, VirtualJob

_CHUNK_SIZE = 8
# The close rule reads the mean loss. If every phone measured it, a run would take a fifth longer.
_METRICS_INTERVAL = 4


class TextTask(TextWorkload):
    """The results do not depend on `thread_count`."""

    def __init__(self, preset, seed=1, split="validation", corpus=BUILT_IN_CORPUS, thread_count=1):
        super().__init__(ARCHITECTURES[preset], corpus)
        self.seed = seed
        self.population = Population(Scenario(seed=seed, groups=(WRITER_GROUP,)))
        self._split, self._thread_count = split, thread_count

    def create_job(self, config, job_type=VirtualJob):
        return job_type(config, self.create_model(self.seed), self, self, self.seed)

    def draw_invitations(self, round_id, count):
        population, random = self.population, Random(f"invitations/{self.seed}/{round_id}")
        indices = random.sample(range(population.scenario.population_size), count)
        phones = map(population.derive_phone, indices)
        return [(phone, population.draw_behavior(phone, round_id), None) for phone in phones]

    def train_phones(self, base, training, invitations, round_id):
        train = functools.partial(
            self._train_phone, flatten_tensors(base), parse_sgd_settings(training)
        )
        arguments = list(enumerate(invitations))
        if self._thread_count == 1:
            return itertools.starmap(train, arguments)
        return _map_in_threads(train, arguments, self._thread_count)

    def compute_accuracies(self, model):
        return super().compute_accuracies(model, self._split)

    def _train_phone(self, base, settings, index, invitation):
        phone, behavior, _ = invitation
        windows = draw_windows(self.corpus, self.population, phone)
        batches = draw_batches(windows, settings, behavior.training_seed)
        delta = self.architecture.compute_delta(base, batches, settings)
        has_metrics = index % _METRICS_INTERVAL == 0
        metrics = {"loss": self.architecture.compute_loss(base, windows[:1])} if has_metrics else {}
        return LocalUpdate(index, delta, count_targets(windows), metrics)


def _map_in_threads(function, arguments, thread_count):
    """Like `itertools.starmap`. `Executor.map` would hold a whole round's deltas in memory."""
    with ThreadPoolExecutor(thread_count) as executor:
        futures = deque()
        for start in range(0, len(arguments), _CHUNK_SIZE):
            chunk = itertools.starmap(function, arguments[start : start + _CHUNK_SIZE])
            futures.append(executor.submit(list, chunk))
            if len(futures) > 2 * thread_count:
                yield from futures.popleft().result()
        for future in futures:
            yield from future.result()
