"""Compares noise mechanisms, clipping and optimizers at one privacy budget, on validation users.

    python -m experiments.private_mechanisms 'mechanism=tree' 'mechanism=blt,learning_rate=0.4'

Each argument is one arm: changes to `Arm`. The noise is floating-point and not cryptographic, and
each phone is assumed to contribute once. journal/differential-privacy.md has the results.
"""

import json
import math
import multiprocessing
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import msgspec
import numpy as np
from msgspec import Struct

from benchmarks.accuracy.cases import CASES, draw_invitations
from benchmarks.accuracy.in_process import InProcessJob
from benchmarks.accuracy.recipes import create_default_recipe
from rookfl import tensors
from rookfl.core.aggregation import planning
from rookfl.core.config import AdamConfig, AverageConfig, WhitenedConfig
from rookfl.core.devices.selection import format_stratum
from rookfl.core.legacy.optimizers.relative_step import RelativeStepOptimizer
from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers import dispatch
from rookfl.core.records.manifest import LearningState, UpdateEntry
from rookfl.simulator import model as next_word
from rookfl.simulator.virtual.codecs import Codec


class Arm(Struct, frozen=True, forbid_unknown_fields=True):
    seed: int = 101
    round_count: int = 100
    preset: str = "small"
    # The noise is scaled with the cohort, so a smaller one imitates 6,000 at less cost.
    cohort_size: int = 6000
    # Of the whole run. 1.19 gives epsilon 5 at delta 1e-8.
    noise_multiplier: float = 1.19
    mechanism: str = "independent"
    correlation: float = 0.7
    # The second coefficient of a BLT with one buffer; the later ones decay by `correlation`.
    output_scale: float = 0.5
    band_count: int = 8
    clip_norm: float = 0.001
    # The largest correction weight, as a multiple of the mean. 0 gives equal weights.
    weight_cap: float = 1.5
    # If set, the largest correction weight is this quantile over the invitations instead.
    weight_quantile: float = 0.0
    max_example_count: int = 32
    optimizer: str = "whitened"
    learning_rate: float = 0.3
    beta1: float = 0.7
    beta2: float = 0.8
    damping: float = 0.3
    decay_rounds: int = 100
    tail_rate_fraction: float = 0.05
    local_rate: float = 0.2
    upload_encoding: str = "int4"
    batch_size: int = 16
    # Multiplies the output layer's delta before clipping.
    output_layer_scale: float = 1.0


def create_strategy(arm):
    """Return C and D: the run releases C x + z, and the noise in its updates is D z."""
    count = arm.round_count
    lags = np.arange(count)
    if arm.mechanism == "tree":
        sizes = [2**level for level in range(count.bit_length())]
        nodes = [(start, size) for size in sizes for start in range(0, count - size + 1, size)]
        strategy = np.array(
            [(start <= lags) & (lags < start + size) for start, size in nodes], float
        )
        ends = np.array([start + size for start, size in nodes])
        # The least-squares estimate of each prefix sum from the nodes that are complete.
        prefixes = np.zeros((count + 1, len(nodes)))
        for end in range(1, count + 1):
            prefixes[end, ends <= end] = np.linalg.pinv(strategy[ends <= end, :end]).sum(axis=0)
        return strategy, np.diff(prefixes, axis=0)
    square_root = np.cumprod([1, *(1 - 0.5 / lags[1:])])
    coefficients = {
        "independent": lags == 0,
        "geometric": arm.correlation**lags,
        "blt": np.append(1, arm.output_scale * arm.correlation ** lags[:-1]),
        "banded": square_root * (lags < arm.band_count),
        # A BLT with a few buffers approximates these coefficients.
        "square-root": square_root,
    }[arm.mechanism]
    strategy = np.tril(coefficients[abs(lags[:, None] - lags)]).astype(float)
    return strategy, np.linalg.inv(strategy)


def create_optimizer(arm):
    if arm.optimizer == "average":
        return dispatch.AverageOptimizer(
            AverageConfig(arm.learning_rate / arm.clip_norm, arm.beta1)
        )
    common = {name: getattr(arm, name) for name in ("learning_rate", "beta1", "beta2")}
    common["decay_rounds"] = arm.decay_rounds
    if arm.optimizer == "adam":
        return dispatch.AdamOptimizer(
            AdamConfig(**common, epsilon=1e-20, min_rate_fraction=arm.tail_rate_fraction)
        )
    common |= {"damping": arm.damping, "tail_rate_fraction": arm.tail_rate_fraction}
    return RelativeStepOptimizer(WhitenedConfig(**common, adaptive_rate=False))


def run_arm(text):
    changes = dict(item.split("=") for item in text.split(",") if item)
    arm = msgspec.convert(changes, Arm, strict=False)
    case = CASES["default"].replace_seed(arm.seed)
    training = {"learning_rate": arm.local_rate, "batch_size": arm.batch_size}
    config = create_default_recipe(arm.cohort_size, training=training)
    job = InProcessJob(case, config, "validation", arm.preset)
    schema = tensors.get_schema(job.model)
    generator = np.random.default_rng(arm.seed)
    strategy, decoder = create_strategy(arm)
    deviation = arm.noise_multiplier * np.linalg.norm(strategy, axis=0).max() * arm.clip_norm
    deviation *= arm.cohort_size / 6000
    normals = generator.standard_normal((len(strategy), tensors.count_parameters(schema)), "f")
    noises = (deviation * decoder).astype("f") @ normals
    learning_state, optimizer_state, accuracies = LearningState(1.0), {}, []

    for round_id, noise in enumerate(noises, 1):
        invitations = draw_invitations(case, round_id, config.cohort_size)
        strata = [format_stratum(phone.locale, phone.link_class) for phone, _, _ in invitations]
        plan = planning.create_plan(config, learning_state, Counter(strata))
        corrections = [plan.strata[stratum].correction_weight for stratum in strata]
        cap = max(1, arm.weight_cap * np.mean(corrections))
        if arm.weight_quantile:
            cap = np.quantile(corrections, arm.weight_quantile)
        base = tensors.flatten_tensors(job.model)
        Codec(schema, config.download_encoding).apply_encoding(base)
        codec = Codec(schema, arm.upload_encoding, generator)
        total, entries = noise.copy(), []
        for stratum, correction, (phone, behavior, examples) in zip(
            strata, corrections, invitations, strict=True
        ):
            if behavior.dropout:
                continue
            delta = job.compute_delta(base, examples, behavior.training_seed, stratum)
            codec.apply_encoding(delta)
            delta[-job.model["output.weight"].size :] *= arm.output_layer_scale
            weight = min(1, correction / cap) * min(1, phone.example_count / arm.max_example_count)
            delta *= weight * min(1, arm.clip_norm / (math.sqrt(delta @ delta) + 1e-30))
            total += delta
            entries.append(UpdateEntry("", "", stratum, 1, 1, 1.0, 1.0, 0))
        learning_state = planning.advance_learning_state(config, learning_state, plan, entries)
        mean_delta = total.astype(float) / config.quorum
        inputs = StepInput(job.model, mean_delta, optimizer_state, round_id, np.inf)
        step, optimizer_state = create_optimizer(arm).compute_step(inputs)
        parameters = (tensors.flatten_tensors(job.model) + step).astype("f")
        job.model = tensors.split_vector(parameters, schema)
        accuracies.append(next_word.compute_accuracies(job.model, job._held_out_set))

    final = np.mean(accuracies[-5:], axis=0)
    curve = np.mean(accuracies, axis=1)[9::10].round(1).tolist()
    result = {"arm": text, "accuracy": round(final.mean(), 2), "worst": round(final.min(), 1)}
    print(json.dumps(result | {"curve": curve}), flush=True)


if __name__ == "__main__":
    with ProcessPoolExecutor(
        len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")
    ) as executor:
        list(executor.map(run_arm, sys.argv[1:]))
