"""A value that no data changes moves by about its penalty, while the others are learned."""

import itertools
import math
from typing import NamedTuple

import numpy as np
import pytest

from rookfl.copies import ModelStep
from rookfl.core.config import JobConfig
from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.dispatch import create_optimizer
from rookfl.core.rounds.downloads import VARIANT_COUNT, Grid
from rookfl.protocol.encodings import decode_quantized, encode_quantized, find_exact_tensors
from rookfl.tensors import encode_tensors
from rookfl.tensors.quantization import BLOCK_SIZE, CODE_BITS, dequantize_values, quantize_values
from testkit.known_bugs import expect_bug, mark_known_bug

ROUND_COUNT = 25
# Each of these deltas stands for an equal share of the updates, which round independently.
DISTINCT_DELTA_COUNT = 10
# A table's shape, and the axis that indexes its entries.
LAYOUTS = [((1200,), 0), ((300, 4), 0), ((144, 8), 0), ((48, 32), 0), ((24, 64), 1)]
LAYOUTS += [((6, 12, 20), 1)]
DEVIATIONS = {"random": 0.3, "tiny": 0.003, "pretrained": 1.0}
# The device's rate, and the fraction of a typical value that its penalty removes per round.
RATES = {"low": (2e-3, 2e-5), "high": (0.1, 4e-4)}
PENALTIES = ["l1", "l2", "elastic_net", "decoupled", "adam_l2"]
ENCODINGS = ["float32", *CODE_BITS]


class Case(NamedTuple):
    penalty: str
    update_count: int
    encoding: str
    start: str
    rate: str
    has_differences: bool
    layout: tuple
    unused_share: float


def list_cases(seed):
    """Combine each penalty, update count and encoding with two draws of the other fields."""
    generator = np.random.default_rng(seed)
    choices = list(DEVIATIONS), list(RATES), [False, True], LAYOUTS, [0.15, 0.67]
    return [
        Case(*fields, *(items[generator.integers(len(items))] for items in choices))
        for fields in 2 * list(itertools.product(PENALTIES, [20, 3000], ENCODINGS))
    ]


def compute_penalty(kind, table, deviation):
    signs = deviation * np.sign(table)
    if kind == "adam_l2":
        return deviation * table / (np.abs(table) + 1e-4 * deviation)
    return {"l1": signs, "elastic_net": (signs + table) / 2}.get(kind, table)


def download_copies(config, table, parent):
    """Return the copy that each distinct delta starts from. With a `parent`, it is coarser."""
    model = {"table": table}
    contents = [encode_quantized(model, "int8")]
    if parent is not None:
        step = ModelStep(config, encode_tensors(model), encode_tensors({"table": parent}))
        contents = [step.encode_copy(Grid(3.0, 0.0, variant)) for variant in range(VARIANT_COUNT)]
    copies = np.array([decode_quantized(content)["table"] for content in contents])
    return copies[np.arange(DISTINCT_DELTA_COUNT) % len(copies)]


def average_uploads(deltas, encoding, update_count, generator):
    """Return the mean of the decoded uploads. Sums of stochastic roundings are binomial."""
    if encoding == "float32":
        return deltas.mean(0, float)
    if encoding == "float16":
        blocks = (quantize_values(delta, encoding, None) for delta in deltas)
        return np.mean([dequantize_values(b, encoding, deltas.shape[1]) for b in blocks], 0, float)
    size, copy_count = deltas.shape[1], update_count // len(deltas)
    blocks = np.pad(deltas, [(0, 0), (0, -size % BLOCK_SIZE)]).reshape(len(deltas), -1, BLOCK_SIZE)
    units = np.abs(blocks).max(2, keepdims=True) / (2 ** (CODE_BITS[encoding] - 1) - 1)
    codes, fractions = np.divmod(np.float64(blocks) / np.where(units, units, 1), 1)
    codes += generator.binomial(copy_count, fractions) / copy_count
    return (codes * units).mean(0).ravel()[:size]


def train_table(case, generator):
    """Return the norms of the unused values' change, penalty and largest download error.

    The last result is the used values' remaining error, over their initial one.
    """
    (shape, axis), deviation = case.layout, DEVIATIONS[case.start]
    rate, strength = RATES[case.rate]
    initial, noise = generator.normal(0, deviation, (2, *shape)).astype(np.float32)
    target = initial + noise / 2 if case.start == "pretrained" else noise * 0.3 / deviation
    # Without an axis, each value is an entry.
    entries = np.arange(initial.size).reshape(shape) if axis is None else np.indices(shape)[axis]
    entry_count = entries.max() + 1
    is_used = generator.permutation(entry_count)[entries] >= case.unused_share * entry_count
    metrics = {"accuracy": 0.01, "loss": 4.6} if case.start == "random" else {}
    config = JobConfig(upload_encoding=case.encoding)
    is_exact = find_exact_tensors(
        config, {"table": initial}, {"table": "trained"}, is_download=False
    )
    encoding, count = "float32" if is_exact else case.encoding, case.update_count
    optimizer = create_optimizer(config.optimizer, "int8", case.encoding, case.has_differences)
    table, parent, state, delta_sum, copy_error = initial, None, {}, 0, 0
    for number in range(1, ROUND_COUNT + 1):
        copies = download_copies(config, table, parent if case.has_differences else None)
        copy_error = max(copy_error, np.linalg.norm((copies[0] - table)[~is_used]))
        errors = generator.normal(0, 0.3, copies.shape)
        errors += errors.mean(0) * (math.sqrt(DISTINCT_DELTA_COUNT / count) - 1)
        gradients = is_used * (copies - target + errors)
        penalties = strength * compute_penalty(case.penalty, copies, deviation)
        if case.penalty in ("decoupled", "adam_l2"):
            # Adam normalizes the gradient, and with it the L2 penalty of a used value.
            gradients /= np.abs(gradients) + 0.3
            penalties *= ~is_used | (case.penalty == "decoupled")
        # The devices' step counts differ between rounds.
        deltas = np.float32(-generator.uniform(0.7, 1.3) * (rate * gradients + penalties))
        deltas = deltas.reshape(len(deltas), -1)
        mean = average_uploads(deltas, encoding, count, generator)
        norm, delta_sum = float(np.linalg.norm(deltas, axis=1).mean()), delta_sum + mean
        inputs = StepInput({"table": table}, mean, state, number, count, norm, metrics)
        step, state = optimizer.compute_step(inputs)
        table, parent = np.float32(table + step.reshape(shape)), table
    sizes = (np.linalg.norm(x[~is_used]) for x in (table - initial, delta_sum.reshape(shape)))
    errors = [np.linalg.norm((item - target)[is_used]) for item in (table, initial)]
    return *sizes, copy_error, errors[0] / errors[1]


@pytest.mark.parametrize("case", list_cases(0), ids=lambda case: "-".join(map(str, case)))
def test_unused_values_move_by_their_penalty_and_used_ones_are_learned(case):
    change, penalty, copy_error, error_ratio = train_table(case, np.random.default_rng(0))
    assert error_ratio < 0.6
    if case.has_differences and case.start != "pretrained":
        # The steps are as large as the values, and so is the grid of a download.
        assert change < 3 * penalty + 4 * copy_error
    else:
        assert penalty / 2 <= change <= 3 * penalty


def train_feature_weights(shape, unused_count, update_count, penalty_factor):
    """Fine-tune a logistic regression with an L2 penalty, whose unused weights are scattered.

    Return their change over their penalty, and the used weights' error over their initial one.
    """
    generator, state, size = np.random.default_rng(0), {}, math.prod(shape)
    initial = weights = generator.normal(size=size).astype(np.float32)
    target = generator.normal(initial, 0.5)
    unused, used = np.split(generator.permutation(size), [unused_count])
    optimizer, round_count = create_optimizer(JobConfig().optimizer), 40
    for number in range(1, round_count + 1):
        features = generator.choice(used, (64 * update_count, 4))
        labels = generator.logistic(size=len(features)) < target[features].sum(1)
        errors = labels - 1 / (1 + np.exp(-weights[features].sum(1)))
        gradient = np.bincount(features.ravel(), errors.repeat(4), size) / len(features)
        mean, norm = 0.4 * gradient - penalty_factor * weights, 0.1 * errors.std()
        inputs = StepInput({"w": weights.reshape(shape)}, mean, state, number, update_count, norm)
        step, state = optimizer.compute_step(inputs)
        weights = np.float32(weights + step)
    penalty = round_count * penalty_factor * np.linalg.norm(initial[unused])
    before, after = (np.linalg.norm((item - target)[used]) for item in (initial, weights))
    return np.linalg.norm((weights - initial)[unused]) / penalty, after / before


# The unused values of a wide matrix that fill no slice, and too few of a vector for its fit.
UNFITTED_LAYOUTS = [((64, 32), 600), ((64, 32), 1600), ((64,), 5), ((64,), 1)]


@pytest.mark.parametrize("penalty_factor", [4e-6, 4e-5])
@pytest.mark.parametrize("update_count", [20, 3000])
@pytest.mark.parametrize(("shape", "unused_count"), UNFITTED_LAYOUTS, ids=str)
def test_scattered_unused_values_move_by_their_penalty(
    shape, unused_count, update_count, penalty_factor
):
    arguments = shape, unused_count, update_count, penalty_factor
    amplification, error_ratio = train_feature_weights(*arguments)
    assert amplification <= 3
    assert error_ratio < 0.9


def test_few_unused_values_whose_penalty_exceeds_the_noise_move_by_it():
    amplification, error_ratio = train_feature_weights((64,), 5, 3000, 4e-4)
    assert amplification <= 3
    assert error_ratio < 0.9


@pytest.mark.parametrize("unused_count", [2, 5, 10, 20, 30])
def test_penalty_that_exceeds_the_noise_among_many_gradients_keeps_the_step_bound(unused_count):
    amplification, _ = train_feature_weights((64, 32), unused_count, 3000, 4e-5)
    assert amplification * 40 * 4e-5 < 1 - (1 - 10 * math.sqrt(3000) * 4e-5) ** 40


@pytest.mark.parametrize("seed", range(4))
def test_single_unused_value_is_bounded_once_its_penalty_is_below_the_typical_gradient(seed):
    """No sum tells one value's penalty from a gradient, so only its size can stop it."""
    generator, state, rate = np.random.default_rng(seed), {}, 1e-5
    table, shift = generator.normal(0, [[[1.0]], [[0.5]]], (2, 64, 32)).astype(np.float32)
    target = table + shift
    # The penalty starts at twice the RMS of the gradients, and equals it at a value of 0.5.
    table[0, 0], target[0, 0] = 1.0, 0.0
    optimizer, values = create_optimizer(JobConfig().optimizer), []
    for number in range(1, 81):
        mean = rate * np.float64(target - table).ravel()
        inputs = StepInput({"table": table}, mean, state, number, 3000, 50 * np.linalg.norm(mean))
        step, state = optimizer.compute_step(inputs)
        table = np.float32(table + step.reshape(table.shape))
        values.append(table[0, 0])
    assert np.std(table - target) < 0.7 * np.std(shift)
    # From 0.5, the step bound leaves 0.32 after 80 rounds. One unbounded step can pass 0.5.
    assert min(values) > 0.2


@pytest.mark.parametrize("has_differences", [False, True])
@pytest.mark.parametrize(("update_count", "encoding"), [(20, "int8"), (3000, "int4")])
@pytest.mark.parametrize("penalty", PENALTIES)
def test_scattered_unused_values_move_by_their_penalty_with_rounded_transfers(
    penalty, update_count, encoding, has_differences
):
    layout = (64, 32), None
    case = Case(penalty, update_count, encoding, "pretrained", "low", has_differences, layout, 0.3)
    change, penalty_norm, copy_error, error_ratio = train_table(case, np.random.default_rng(0))
    assert error_ratio < 0.6
    # A difference download can flip the sign of a value near 0, which then seems to grow.
    assert change <= 3 * penalty_norm + has_differences * copy_error / 2


@mark_known_bug("scattered-unused-values-are-amplified")
@pytest.mark.parametrize("unused_count", [5, 20])
def test_penalty_that_exceeds_the_noise_among_many_gradients_is_not_amplified(unused_count):
    amplification, _ = train_feature_weights((64, 32), unused_count, 3000, 4e-5)
    with expect_bug():
        assert amplification <= 3
