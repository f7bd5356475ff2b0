"""Compares the compiled keyboard models with PyTorch's automatic differentiation."""

import numpy as np
import pytest
import torch
from torch.nn import functional

from rookfl.simulator.model import IncompatibleJobError, SgdSettings, create_model
from rookfl.simulator.text.corpus import BOUNDARY, PADDING, UNKNOWN, create_windows
from rookfl.simulator.text.models import ARCHITECTURES, draw_batches, find_architecture
from rookfl.simulator.text.transformer import HEAD_SIZE
from rookfl.tensors import flatten_tensors, split_vector


def apply_linear(model, name, inputs):
    return functional.linear(inputs, model[f"{name}.weight"], model.get(f"{name}.bias"))


def apply_norm(model, name, inputs):
    weight = model[f"{name}.weight"]
    return functional.layer_norm(inputs, weight.shape, weight, model[f"{name}.bias"])


def compute_lstm_logits(model, tokens):
    embedding = model["embedding.weight"]
    cell, states = 0, [torch.zeros_like(embedding[tokens[:, 0]])]
    for inputs in embedding[tokens].unbind(1):
        gates = apply_linear(model, "input", inputs) + apply_linear(model, "recurrent", states[-1])
        forget, output, candidate = gates.chunk(3, 1)
        cell = forget.sigmoid() * cell + (1 - forget.sigmoid()) * candidate.tanh()
        states.append(apply_linear(model, "projection", output.sigmoid() * cell.tanh()))
    return functional.linear(torch.stack(states[1:], 1), embedding, model["output.bias"])


def compute_transformer_logits(model, tokens):
    residual = model["embedding.weight"][tokens] + model["position.weight"]
    for block in [name.removesuffix("qkv.bias") for name in model if name.endswith("qkv.bias")]:
        inputs = apply_norm(model, block + "attention_norm", residual)
        qkv = apply_linear(model, block + "qkv", inputs).unflatten(2, (3, -1, HEAD_SIZE))
        heads = functional.scaled_dot_product_attention(*qkv.permute(2, 0, 3, 1, 4), is_causal=True)
        heads = heads.transpose(1, 2).flatten(2)
        residual = residual + apply_linear(model, block + "attention_output", heads)
        inputs = apply_norm(model, block + "mlp_norm", residual)
        hidden = apply_linear(model, block + "mlp_input", inputs).relu()
        residual = residual + apply_linear(model, block + "mlp_output", hidden)
    return apply_linear(model, "output", apply_norm(model, "final_norm", residual))


def compute_reference_loss(model, windows):
    tokens = torch.tensor(windows).long()
    is_lstm = "recurrent.weight" in model
    compute_logits = compute_lstm_logits if is_lstm else compute_transformer_logits
    logits = compute_logits(model, tokens[:, :-1].clamp(min=0))
    return functional.cross_entropy(logits.transpose(1, 2), tokens[:, 1:], ignore_index=PADDING)


@pytest.mark.parametrize("preset", ARCHITECTURES)
def test_local_training_matches_pytorch(preset):
    torch.set_num_threads(1)
    architecture, generator = ARCHITECTURES[preset], np.random.default_rng(1)
    model = architecture.create_model(1)
    for tensor in model.values():
        tensor += generator.normal(0, 0.1, tensor.shape)
    # 70 targets fill 5 windows in part, and the small range repeats tokens within a window.
    windows = create_windows(generator.integers(0, 30, 71, np.int32))
    settings = SgdSettings(learning_rate=0.05, batch_size=32, proximal_mu=2.0)
    batches = draw_batches(windows, settings, seed=1)
    assert sorted(map(len, batches)) == [1, 2, 2]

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
