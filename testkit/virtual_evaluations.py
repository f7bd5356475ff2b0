"""A secure job's evaluation in one process. Its masks are 0, because real ones cancel exactly."""

import hashlib
from collections import Counter

import numpy as np
from msgspec import structs

from rookfl.core.aggregation import masked_evaluations
from rookfl.core.masking.descriptor import SEED_COUNT, Attempt
from rookfl.core.masking.noise_plans import EVALUATION_SERIES, NoisePlan
from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.privacy.accounting import create_noise_budget
from rookfl.core.privacy.holder_noise import draw_noise
from rookfl.core.quality.masked_scores import summarize_masked_scores
from rookfl.core.records.manifest import LearningState, UpdateEntry
from rookfl.core.records.quality import EvaluatedModel, FleetEvaluation
from rookfl.core.secure.plans import get_max_norm
from rookfl.core.secure.scores import encode_score_words
from rookfl.core.secure.slices import select_slice

MODELS = EvaluatedModel("job", 2, "candidate", 1), EvaluatedModel("job", 1, "baseline", 1)


def evaluate_masked(config, devices, generator, account=None, policy=None, is_check=False):
    """Each of `devices` is its locale, and its scores or None. `account` is a private job's."""
    evaluation = FleetEvaluation(1, *MODELS, "completed", is_check=is_check)
    cells = Counter((f"{locale}/0", 0) for locale, _ in devices)
    plan = masked_evaluations.create_weighted_plan(config, LearningState(1.0), cells)
    plan = masked_evaluations.add_locale_slices(config, plan, policy or HolderPolicy(), 0)
    noise = account and NoisePlan(
        create_noise_budget(config.privacy, account), EVALUATION_SERIES, 1
    )
    arguments = config, plan, evaluation, Attempt("job", 1, 1, ""), (), noise
    descriptor = masked_evaluations.create_score_descriptor(*arguments)
    bodies, entries = np.zeros((descriptor.slice_count, descriptor.value_count), np.int32), []
    for index, (locale, scores) in enumerate(devices):
        if scores:
            pseudonym = hashlib.sha256(str(index).encode()).hexdigest()
            weight = plan.strata[stratum := f"{locale}/0"].correction_weight
            update = encode_score_words(descriptor, weight, scores, generator)
            assert np.linalg.norm(update.body) <= get_max_norm(descriptor)
            bodies[select_slice(plan.secure, pseudonym, stratum)] += update.body
            entries.append(UpdateEntry(pseudonym, "", stratum, 1, weight, 0.0, 0.0, 0))
    for _ in range(SEED_COUNT if noise else 0):
        words = draw_noise(generator.bytes(32), "job", noise, get_max_norm(descriptor), bodies.size)
        bodies += words.reshape(bodies.shape)
    metrics = summarize_masked_scores(config, plan, descriptor, noise, bodies, entries)
    return structs.replace(evaluation, device_count=len(entries), metrics=metrics)
