"""Compares the compiled keyboard models with PyTorch's automatic differentiation."""

import numpy as np
import pytest
import torch

from rookfl.simulator.model import (
    IncompatibleJobError,
    SgdSettings,
    count_trained_examples,
    create_model,
)
from rookfl.simulator.text.corpus import BOUNDARY, PADDING, UNKNOWN, count_targets, create_windows
from rookfl.simulator.text.models import ARCHITECTURES, draw_batches, find_architecture
from rookfl.tensors import flatten_tensors, split_vector
from testkit.torch_text_models import compute_reference_loss


@pytest.mark.parametrize(
    ("preset", "vocabulary_size"),
    [*((name, None) for name in ARCHITECTURES), ("lstm-small", 33), ("transformer-small", 47)],
)
def test_local_training_matches_pytorch(preset, vocabulary_size):
    torch.set_num_threads(1)
    architecture, generator = ARCHITECTURES[preset], np.random.default_rng(1)
    architecture = architecture.resize_vocabulary(vocabulary_size or architecture.vocabulary_size)
    model = architecture.create_model(1)
    for tensor in model.values():
        tensor += generator.normal(0, 0.1, tensor.shape)
    # Each batch fills 2 windows in part, and the small range repeats tokens within a window.
    windows = create_windows(generator.integers(0, 30, 71, np.int32))
    settings = SgdSettings(learning_rate=0.05, batch_size=32, proximal_mu=2.0)
    batches = draw_batches(windows, settings, seed=1)
    assert sorted(map(len, batches)) == [2, 2, 2]

    base = {name: torch.tensor(tensor).double() for name, tensor in model.items()}
    trained = base
    for batch in batches:
        gradients = torch.func.grad(compute_reference_loss)(trained, batch)
        trained = {
            name: tensor - 0.05 * (gradients[name] + 2.0 * (tensor - base[name]))
            for name, tensor in trained.items()
        }

    parameters = flatten_tensors(model)
    delta = architecture.compute_delta(parameters, batches, settings)
    for name, actual in split_vector(delta, architecture.schema).items():
        expected = (trained[name] - base[name]).numpy()
        assert np.linalg.norm(actual - expected) < 1e-3 * np.linalg.norm(expected), name
    expected_loss = compute_reference_loss(base, windows).item()
    assert architecture.compute_loss(parameters, windows) == pytest.approx(expected_loss, rel=1e-4)


@pytest.mark.parametrize(("batch_size", "step_count"), [(4, 1), (9, 2), (16, 4), (16, 9), (40, 2)])
def test_batches_follow_the_work_plan(batch_size, step_count):
    settings = SgdSettings(batch_size=batch_size, max_step_count=step_count)
    batches = draw_batches(create_windows(np.arange(71, dtype=np.int32)), settings, seed=1)
    windows = np.concatenate(batches)
    is_target = windows[:, 1:] != PADDING
    targets = windows[:, 1:][is_target]
    assert max(map(count_targets, batches)) <= batch_size
    assert abs(len(targets) - count_trained_examples(70, settings)) <= 1
    assert len(set(targets)) == len(targets)
    assert np.array_equal(windows[:, :-1][is_target] + 1, targets)


@pytest.mark.parametrize("preset", ["lstm-large", "transformer-large"])
def test_large_presets_have_8_megabytes(preset):
    assert 8e6 < flatten_tensors(ARCHITECTURES[preset].create_model(1)).nbytes < 8 * 2**20


@pytest.mark.parametrize("preset", ["lstm-small", "transformer-small"])
def test_suggestions_depend_on_more_than_the_last_word(preset):
    architecture = ARCHITECTURES[preset]
    vocabulary = [".", "<unknown>", "thank", "you", "kindly", "see", "soon"]
    windows = create_windows(np.array([0, 2, 3, 4, 0, 5, 3, 6] * 4 + [0], np.int32))
    parameters = flatten_tensors(architecture.create_model(1))
    parameters += architecture.compute_delta(parameters, [windows] * 1000, SgdSettings(0.3))
    assert architecture.suggest_words(parameters, vocabulary, "Thank you", 1) == ["kindly"]
    prefix = "Thank you kindly! See you"
    assert architecture.suggest_words(parameters, vocabulary, prefix, 1) == ["soon"]


def test_accuracy_ignores_special_tokens():
    architecture = ARCHITECTURES["lstm-small"]
    model = architecture.create_model(1)
    model["output.bias"][[BOUNDARY, UNKNOWN, 7]] = 30, 30, 20
    windows = create_windows(np.array([BOUNDARY, 7, UNKNOWN, 8, 9, BOUNDARY, 10], np.int32))
    assert architecture.compute_accuracy(flatten_tensors(model), windows) == 1 / 4


def test_other_model_is_refused():
    with pytest.raises(IncompatibleJobError, match="--architecture lstm"):
        find_architecture(create_model("small", 1))
