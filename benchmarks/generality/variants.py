"""Tasks that change what the phones report: faulty apps, and oracles that set the weights."""

import numpy as np

from benchmarks.generality.task import CaseTask, count_steps, parse_case_settings
from rookfl.tensors import flatten_tensors

FAULTS = ("weights", "noise", "flipped", "scaled")
ORACLES = ("dialect-oracle", "observable-oracle")
# An oracle declares its weight as the example count, so the job must apply no other weight.
ORACLE_SETTINGS = {"correct_dropout": False, "max_example_count": 4096, "close_tail_fraction": 0}

_PHONES_PER_FAULTY_PHONE = 20
# The norm of the noise over the norm of the phone's honest delta. Each case has one of these.
_NOISE_RATIOS = (1, 3, 10, 100)
_QUANTILE_COUNT = 6
_FITTING_ITERATION_COUNT = 20


class FaultyTask(CaseTask):
    """The same 5% of the phones have `fault` in every round."""

    def __init__(self, case, split, fault):
        super().__init__(case, split)
        self._fault = fault

    def train_phones(self, base, training, invitations, round_id):
        vector, seed = flatten_tensors(base), self._case.scenario.seed
        generator = np.random.default_rng([seed, round_id])
        for update in super().train_phones(base, training, invitations, round_id):
            _, behavior, _ = invitations[update.index]
            if behavior.training_seed % _PHONES_PER_FAULTY_PHONE == 0:
                update.delta[:] = self._corrupt_delta(update.delta, vector, generator)
            yield update

    def _corrupt_delta(self, delta, base, generator):
        if self._fault == "weights":
            return delta + base
        if self._fault == "noise":
            ratio = _NOISE_RATIOS[self._case.scenario.seed % len(_NOISE_RATIOS)]
            return generator.normal(0, ratio * np.sqrt(np.mean(delta**2)), delta.size)
        return {"flipped": -1, "scaled": 100}[self._fault] * delta


class OracleTask(CaseTask):
    """Replaces the dropout correction by `fit_oracle_weights` on each round's local steps."""

    def __init__(self, case, split, oracle):
        super().__init__(case, split)
        self._oracle = oracle

    def train_phones(self, base, training, invitations, round_id):
        example_counts = np.array([phone.example_count for phone, _, _ in invitations])
        step_counts = count_steps(example_counts, parse_case_settings(self._case, training))
        weights = fit_oracle_weights(self._oracle, invitations, step_counts)
        counts = np.ceil(ORACLE_SETTINGS["max_example_count"] * weights / weights.max())
        for update in super().train_phones(base, training, invitations, round_id):
            yield update._replace(example_count=int(counts[update.index]))


def fit_oracle_weights(oracle, invitations, sizes=1):
    """Return one weight per phone, such that `weight * size` has a similar total in every dialect.

    The fit uses the true dialects. With "observable-oracle", a weight is a product of factors that
    depend only on what a server sees.
    """
    dialects = np.array([phone.dialect for phone, _, _ in invitations])
    partitions = [dialects] if oracle == "dialect-oracle" else _list_observables(invitations)
    weights = np.ones(len(invitations))
    for cells in partitions * _FITTING_ITERATION_COUNT:
        masses = weights * sizes
        ratios = 1 / np.bincount(dialects, masses)[dialects]
        weights *= np.bincount(cells, masses * ratios)[cells] / np.bincount(cells, masses)[cells]
    return weights


def _list_observables(invitations):
    """Return each phone's cell by locale, link class, both speeds and example count."""
    locales, link_classes, *measurements = zip(
        *(
            (
                p.locale,
                p.link_class,
                b.upload_bytes_per_second,
                p.examples_per_second,
                p.example_count,
            )
            for p, b, _ in invitations
        ),
        strict=True,
    )
    levels = np.arange(1, _QUANTILE_COUNT) / _QUANTILE_COUNT
    return [
        np.unique(locales, return_inverse=True)[1],
        np.array(link_classes),
        *(np.searchsorted(np.quantile(values, levels), values) for values in measurements),
    ]
