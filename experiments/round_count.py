"""Variants that change the rounds to the target (journal/fewer-rounds.md).

python -m experiments.round_count PRESET SEED ROUND_COUNT ARM [--pooled]
An ARM is as in `weight_variants`, with the keys of `PATCHES` below. The output is one JSON line.
"""

import json
import math
from unittest.mock import patch

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.accuracy.cases import CASES, draw_invitations
from benchmarks.accuracy.in_process import InProcessJob
from experiments import weight_variants
from rookfl.core import formats
from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.dispatch import create_optimizer
from rookfl.core.rounds import budget
from rookfl.core.weighting import measured_weights
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator import model as next_word
from rookfl.simulator.language import Language
from rookfl.simulator.virtual import timeline
from rookfl.tensors import flatten_tensors, get_schema, split_vector

_GAP_SECONDS = 2.5
# What the default budget leaves for training, and the effective count of a round with it.
_TRAINING_SECONDS, _UPDATE_COUNT = 2.6, 1700.0
_CHUNK_SIZE = 1024


def patch_rules(changes):
    return patch.dict(formats._RULES, {4: replace(formats._RULES[4], **changes)})


def patch_early_budgets(round_ids):
    """Between two rounds, the share of devices with time for full work rises from 10% to 50%."""
    open_round = timeline.Timeline.open_round

    def open_patched_round(self, round_id, *arguments):
        coverage = budget.Coverage(float(np.interp(round_id, round_ids, [0.1, 0.5])))
        with patch.object(budget, "_MAJORITY_COVERAGE", coverage):
            return open_round(self, round_id, *arguments)

    return patch.object(timeline.Timeline, "open_round", open_patched_round)


def patch_work_ratios(_):
    """With a higher `max_example_count`, divide a group's share by its capped counts too."""
    advance_state = measured_weights.advance_state

    def advance_patched_state(config, state, plan, entries, *inputs):
        entries = [replace(e, step_count=e.step_count * e.example_count) for e in entries]
        return advance_state(config, state, plan, entries, *inputs)

    return patch.object(measured_weights, "advance_state", advance_patched_state)


PATCHES = {"rules": patch_rules, "early": patch_early_budgets, "work_ratios": patch_work_ratios}


def draw_pooled_examples(case, round_id):
    """Return each finisher's trained examples, and about the weight that the server gives each."""
    texts, weights = [], []
    for phone, _, examples in draw_invitations(case, round_id, 6000):
        if examples is not None:
            limit = max(4, int(_TRAINING_SECONDS * phone.examples_per_second))
            count = min(len(examples), limit)
            step_ratio = math.ceil(count / 16) / math.ceil(min(32, limit) / 16)
            completion_rate = 1 - min(0.9, phone.dropout_probability)
            texts.append(examples[:count].astype(int))
            weights.append(np.full(count, step_ratio / count / completion_rate))
    weights = np.concatenate(weights)
    return texts, (weights / weights.sum()).astype(np.float32)


def compute_pooled_gradient(model, examples, weights):
    gradients = {name: np.zeros_like(tensor) for name, tensor in model.items()}
    metrics = {"loss": 0.0, "accuracy": 0.0}
    for start in range(0, len(examples), _CHUNK_SIZE):
        batch, shares = (values[start : start + _CHUNK_SIZE] for values in (examples, weights))
        inputs, hidden, logits = next_word._run_forward_pass(model, batch)
        errors = next_word.compute_logit_gradient(logits, batch) * len(batch)
        probabilities = 1 + errors[np.arange(len(batch)), batch[:, 2]]
        metrics["loss"] -= float(shares @ np.log(np.maximum(probabilities, 1e-7)))
        metrics["accuracy"] += float(shares @ (logits.argmax(axis=1) == batch[:, 2]))
        errors *= shares[:, None]
        hidden_errors = errors @ model["output.weight"].T * (hidden > 0)
        input_errors = hidden_errors @ model["hidden.weight"].T
        gradients["embedding"] += next_word.compute_embedding_gradient(model, batch, input_errors)
        gradients["hidden.bias"] += hidden_errors.sum(axis=0)
        gradients["hidden.weight"] += inputs.T @ hidden_errors
        gradients["output.bias"] += errors.sum(axis=0)
        gradients["output.weight"] += hidden.T @ errors
    return flatten_tensors(gradients).astype(float), metrics


def iterate_pooled_accuracies(case, config, preset, round_count):
    """One gradient stands for a round, without local steps, clipping, copies or sampling."""
    model, state = next_word.create_model(preset, case.scenario.seed), {}
    held_out_set = Language(case.scenario.language_seed).generate_held_out_set("validation")
    for round_id in range(1, round_count + 1):
        texts, weights = draw_pooled_examples(case, round_id)
        deltas = (next_word.train_model(model, t, next_word.SgdSettings(), 0) for t in texts[:8])
        norm = float(np.mean([np.linalg.norm(flatten_tensors(delta)) for delta in deltas]))
        gradient, metrics = compute_pooled_gradient(model, np.concatenate(texts), weights)
        inputs = StepInput(model, -0.3 * gradient, state, round_id, _UPDATE_COUNT, norm, metrics)
        step, state = create_optimizer(config.optimizer).compute_step(inputs)
        steps = split_vector(step, get_schema(model))
        model = {name: (model[name] + steps[name]).astype(np.float32) for name in model}
        yield np.mean(next_word.compute_accuracies(model, [text[:4000] for text in held_out_set]))


def run_experiment(preset: str, seed: int, round_count: int, arm: str, pooled: bool = False):
    case, seconds = CASES["default"].replace_seed(seed), []
    with (
        patch.dict(weight_variants.PATCHES, PATCHES),
        patch.object(timeline, "ROUND_OVERHEAD_SECONDS", _GAP_SECONDS),
        weight_variants.apply_arm(arm) as settings,
    ):
        config = convert_job_config(settings)
        if pooled:
            accuracies = list(iterate_pooled_accuracies(case, config, preset, round_count))
        else:
            attempts = InProcessJob(case, config, "validation", preset).run_attempts(round_count)
            accuracies = [np.mean(attempt.accuracies or np.nan) for attempt in attempts]
            seconds = np.cumsum([attempt.seconds for attempt in attempts]).round().tolist()
    print(json.dumps({"accuracies": np.round(accuracies, 2).tolist(), "seconds": seconds}))


if __name__ == "__main__":
    typer.run(run_experiment)
