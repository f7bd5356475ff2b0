import math

import numpy as np
import pytest

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.in_process import InProcessJob
from benchmarks.accuracy.metrics import summarize_run
from benchmarks.accuracy.recipes import create_default_recipe
from rookfl.protocol.encodings import decode_quantized, encode_quantized
from rookfl.simulator import model as next_word
from rookfl.simulator.language import Language
from rookfl.simulator.virtual.codecs import Codec
from rookfl.simulator.virtual.job import Attempt
from rookfl.tensors import flatten_tensors, get_schema


@pytest.mark.parametrize("example_count", [1, 37, 200])
def test_compiled_training_matches_the_simulator(example_count):
    recipe = create_default_recipe(training={"proximal_mu": 0.5, "epoch_count": 2})
    job = InProcessJob(CASES["default"], recipe, "validation")
    model = next_word.create_model("small", seed=3)
    examples = Language(1).generate_examples("user", 5, example_count)
    expected = flatten_tensors(next_word.train_model(model, examples, job.settings, seed=7))
    delta = job.compute_delta(flatten_tensors(model), examples, 7, "en/0")
    np.testing.assert_allclose(delta, expected, atol=1e-4 * np.abs(expected).max())


@pytest.mark.parametrize("example_count", [1, 16, 17, 37, 200])
@pytest.mark.parametrize("max_step_count", [1, 4, 5, 100])
def test_trained_example_count_is_the_total_size_of_the_batches(example_count, max_step_count):
    settings = next_word.SgdSettings(epoch_count=2, max_step_count=max_step_count)
    batches = list(next_word.iterate_batches(example_count, settings, seed=1))
    assert len(batches) == min(max_step_count, 2 * math.ceil(example_count / 16))
    assert sum(map(len, batches)) == next_word.count_trained_examples(example_count, settings)


@pytest.mark.parametrize("encoding", ["float32", "float16", "int8", "int4", "int2"])
def test_encoding_matches_the_wire_format(encoding):
    model = next_word.create_model("small", seed=3)
    model["embedding"][:20] = 0
    content = encode_quantized(model, encoding, generator=np.random.default_rng(1))
    vector = flatten_tensors(model)
    Codec(get_schema(model), encoding, np.random.default_rng(1)).apply_encoding(vector)
    np.testing.assert_array_equal(vector, flatten_tensors(decode_quantized(content)))


def summarize_accuracies(*accuracies):
    attempts = [Attempt(10.0, 7.0, 6, 2, 4, value and [value]) for value in accuracies]
    return summarize_run(attempts, [58.0])


def test_target_counts_only_once_it_is_kept_and_includes_abandoned_attempts():
    summary = summarize_accuracies(56, 54.9, None, 55, 56, 56, 57, 56)
    assert (summary.accuracy, summary.worst_dialect_gap) == (56, 2)
    assert (summary.rounds_to_target, summary.seconds_to_target) == (4, 40)
    assert summary.phone_bytes_to_target == 28


def test_isolated_accurate_versions_do_not_reach_the_target():
    assert summarize_accuracies(50, 50, 56, 56, 56, 56).seconds_to_target == math.inf
