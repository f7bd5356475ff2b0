"""Trains the simulator's next-word model in a `VirtualJob`."""

import functools

import numpy as np

from benchmarks.accuracy.cases import draw_invitations
from benchmarks.accuracy.local_training import apply_sgd_step
from rookfl.core.devices.selection import format_stratum
from rookfl.simulator import factored_training
from rookfl.simulator import model as next_word
from rookfl.simulator.language import Language
from rookfl.simulator.virtual.job import LocalUpdate, VirtualJob
from rookfl.tensors import flatten_tensors, split_vector
from testkit.cache import cache_on_disk

# The budget grows by the reported loss. A sample of the phones measures it at a lower cost.
_PHONES_PER_EVALUATION = 4


class InProcessJob(VirtualJob):
    """The job is its own population and task, so that a subclass can replace a part of either."""

    def __init__(self, case, config, split, preset="small", initial_model=None):
        self._case = case
        self._sizes, self._is_large = next_word.PRESET_SIZES[preset], preset != "small"
        self.settings = next_word.parse_sgd_settings(config.assigned_training)
        self._held_out_set = _get_held_out_set(case.scenario.language_seed, split)
        model = initial_model or next_word.create_model(preset, case.scenario.seed)
        super().__init__(config, model, population=self, task=self, seed=case.scenario.seed)
        # A control closes by a count or a deadline, and must not pay for a prefetch.
        self.timeline.invites_ahead = config.close_tail_fraction > 0

    def draw_invitations(self, round_id, count):
        return draw_invitations(self._case, round_id, count)

    def compute_accuracies(self, model):
        return next_word.compute_accuracies(model, self._held_out_set)

    def train_phones(self, base, training, invitations, round_id):
        vector, self.settings = flatten_tensors(base), next_word.parse_sgd_settings(training)
        for index, (phone, behavior, examples) in enumerate(invitations):
            stratum = format_stratum(phone.locale, phone.link_class)
            delta = self.compute_delta(vector, examples, behavior.training_seed, stratum)
            metrics = None
            if index % _PHONES_PER_EVALUATION == 0:
                metrics = next_word.evaluate_model(base, examples[: self.settings.batch_size])
            yield LocalUpdate(index, delta, len(examples), metrics)

    def compute_delta(self, base, examples, seed, stratum):
        if self._is_large:
            model = split_vector(base, next_word.create_schema(*self._sizes))
            return flatten_tensors(
                factored_training.train_model(model, examples, self.settings, seed)
            )
        settings, parameters = self.settings, base.copy()
        for indices in next_word.iterate_batches(len(examples), settings, seed):
            batch = examples[indices]
            apply_sgd_step(
                parameters, base, self._sizes, batch, settings.learning_rate, settings.proximal_mu
            )
        return np.subtract(parameters, base, out=parameters)


@cache_on_disk
def run_recipe(case, config, attempt_count, split, preset="small"):
    return InProcessJob(case, config, split, preset).run_attempts(attempt_count)


@functools.cache
def _get_held_out_set(language_seed, split):
    return Language(language_seed).generate_held_out_set(split)
