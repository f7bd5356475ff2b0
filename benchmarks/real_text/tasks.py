"""One architecture on one corpus, as the population and the task of a `VirtualJob`."""

import functools
import itertools
import math
import mmap
import multiprocessing
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from random import Random

import numpy as np

from rookfl.simulator.model import parse_sgd_settings
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.text.corpus import BUILT_IN_CORPUS, count_targets
from rookfl.simulator.text.models import ARCHITECTURES, draw_batches
from rookfl.simulator.text.phones import WRITER_GROUP, draw_windows
from rookfl.simulator.virtual.job import LocalUpdate, VirtualJob
from rookfl.simulator.workloads import TextWorkload
from rookfl.tensors import count_parameters, flatten_tensors

_CHUNK_SIZE = 8
# The close rule reads the mean loss. If every phone measured it, a run would take a fifth longer.
_METRICS_INTERVAL = 4

_worker_state = {}


class TextTask(TextWorkload):
    """The results do not depend on `process_count`."""

    def __init__(self, preset, seed=1, split="validation", corpus=BUILT_IN_CORPUS, process_count=1):
        super().__init__(ARCHITECTURES[preset], corpus)
        self.seed = seed
        self.population = Population(Scenario(seed=seed, groups=(WRITER_GROUP,)))
        self._split, self._process_count = split, process_count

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
        if self._process_count == 1:
            return itertools.starmap(train, arguments)
        return _train_in_processes(
            train, arguments, count_parameters(self.architecture.schema), self._process_count
        )

    def compute_accuracies(self, model):
        return super().compute_accuracies(model, self._split)

    def _train_phone(self, base, settings, index, invitation):
        phone, behavior, _ = invitation
        windows = draw_windows(self.corpus, self.population, phone)
        batches = draw_batches(windows, settings, behavior.training_seed)
        delta = self.architecture.compute_delta(base, batches, settings)
        has_metrics = index % _METRICS_INTERVAL == 0
        metrics = self.architecture.compute_metrics(base, windows) if has_metrics else {}
        return LocalUpdate(index, delta, count_targets(windows), metrics)


def _train_in_processes(train, arguments, parameter_count, process_count):
    """Like `itertools.starmap`. Forked processes write the deltas to a shared ring buffer."""
    shape = 2 * process_count, _CHUNK_SIZE, parameter_count
    slots = np.ndarray(shape, np.float32, mmap.mmap(-1, 4 * math.prod(shape)))
    starts = range(0, len(arguments), _CHUNK_SIZE)
    chunks = [itertools.starmap(train, arguments[start : start + _CHUNK_SIZE]) for start in starts]
    state, context = {"chunks": chunks, "slots": slots}, multiprocessing.get_context("fork")
    with ProcessPoolExecutor(process_count, context, _worker_state.update, [state]) as pool:
        submissions = (pool.submit(_train_chunk, index) for index in range(len(chunks)))
        futures = deque(itertools.islice(submissions, len(slots)))
        for slot in itertools.islice(itertools.cycle(slots), len(chunks)):
            for update, delta in zip(futures.popleft().result(), slot, strict=False):
                yield update._replace(delta=delta.copy())
            futures.extend(itertools.islice(submissions, 1))


def _train_chunk(index):
    slots, updates = _worker_state["slots"], list(_worker_state["chunks"][index])
    np.stack([update.delta for update in updates], out=slots[index % len(slots), : len(updates)])
    return [update._replace(delta=None) for update in updates]
