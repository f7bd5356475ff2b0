"""Small next-word models, each a function from `Layers` and two context words to logits.

Every tensor has a leading phone axis, so one call runs the different models of many phones.
"""

import math

import numpy as np
import torch
from torch.nn import functional

ADAPTER_PREFIX = "adapter."
_ADAPTER_RANK = 8


class Layers:
    """Applies the layers whose tensors are in `parameters`."""

    def __init__(self, parameters, vocabulary_size):
        self.parameters, self.vocabulary_size = parameters, vocabulary_size

    def get_tensor(self, name, shape, deviation=0.0, mean=0.0):
        """The other arguments describe the initial values, for `_Initializer`."""
        return self.parameters[name]

    def embed_words(self, name, words, size, deviation=0.5):
        """Return one tensor of (phone, example, `size`) per index of the last axis of `words`."""
        table = self.get_tensor(name, (self.vocabulary_size, size), deviation)
        rows = words.permute(2, 0, 1) + self.vocabulary_size * torch.arange(len(table))[:, None]
        return table.flatten(0, 1).index_select(0, rows.flatten()).view(*rows.shape, size).unbind()

    def apply_linear(self, name, inputs, size, has_bias=True):
        input_size = inputs.shape[-1]
        weight = self.get_tensor(f"{name}.weight", (input_size, size), input_size**-0.5)
        if not has_bias:
            return torch.bmm(inputs, weight)
        return torch.baddbmm(self.get_tensor(f"{name}.bias", (size,))[:, None], inputs, weight)

    def apply_adapted_linear(self, name, inputs, size):
        low_rank = self.apply_linear(f"{ADAPTER_PREFIX}{name}.down", inputs, _ADAPTER_RANK, False)
        up = self.get_tensor(f"{ADAPTER_PREFIX}{name}.up.weight", (_ADAPTER_RANK, size))
        return torch.baddbmm(self.apply_linear(name, inputs, size), low_rank, up)

    def apply_layer_norm(self, name, inputs):
        gain = self.get_tensor(f"{name}.gain", inputs.shape[-1:], mean=1.0)
        return functional.layer_norm(inputs, inputs.shape[-1:]) * gain[:, None]

    def apply_output(self, inputs):
        return self.apply_linear("output", inputs, self.vocabulary_size)


def apply_bigram(layers, contexts):
    """One logit vector per previous word."""
    return layers.embed_words("logits", contexts[..., 1:], layers.vocabulary_size, 0.1)[0]


def apply_bilinear(layers, contexts):
    """The product of two embeddings, with no activation function."""
    (first,) = layers.embed_words("first_embedding", contexts[..., :1], 4)
    (second,) = layers.embed_words("second_embedding", contexts[..., 1:], 24)
    return layers.apply_output(second * (1 + layers.apply_linear("gate", first, 24, False)))


def apply_perceptron(layers, contexts):
    inputs = torch.cat(layers.embed_words("embedding", contexts, 16), -1)
    return layers.apply_output(layers.apply_linear("hidden", inputs, 32).relu())


def apply_adapted_perceptron(layers, contexts):
    """Low-rank adapters (LoRA). Phones train no other tensor."""
    inputs = torch.cat(layers.embed_words("embedding", contexts, 16), -1)
    hidden = layers.apply_adapted_linear("hidden", inputs, 32).relu()
    return layers.apply_adapted_linear("output", hidden, layers.vocabulary_size)


def apply_residual_network(layers, contexts):
    hidden = torch.cat(layers.embed_words("embedding", contexts, 12), -1)
    for index in range(3):
        normalized = layers.apply_layer_norm(f"block{index}.norm", hidden)
        hidden = hidden + layers.apply_linear(f"block{index}", normalized, 24).relu()
    return layers.apply_output(hidden)


def apply_lstm(layers, contexts):
    """Coupled input and forget gates, a projection, and an output tied to the embedding."""
    words = layers.embed_words("embedding", contexts, 16)
    cell, state = 0, torch.zeros_like(words[0])
    for word in words:
        inputs = torch.cat([word, state], -1)
        candidate = layers.apply_linear("candidate", inputs, 32).tanh()
        cell = cell + layers.apply_linear("input_gate", inputs, 32).sigmoid() * (candidate - cell)
        output = layers.apply_linear("output_gate", inputs, 32).sigmoid() * cell.tanh()
        state = layers.apply_linear("projection", output, 16, False)
    bias = layers.get_tensor("output.bias", (layers.vocabulary_size,))
    return torch.baddbmm(bias[:, None], state, layers.parameters["embedding"].mT)


def apply_transformer(layers, contexts):
    """One pre-norm block with one head, computed for the last position only."""
    positions = layers.get_tensor("positions", (2, 24), 0.5)
    words = layers.embed_words("embedding", contexts, 24)
    tokens = [word + positions[:, index, None] for index, word in enumerate(words)]
    first, last = (layers.apply_layer_norm("attention.norm", token) for token in tokens)
    # The softmax of two scores is the sigmoid of their difference.
    query = layers.apply_linear("attention.query", last, 8)
    key_difference = layers.apply_linear("attention.key", first - last, 8, False)
    attention = ((query * key_difference).sum(-1, keepdim=True) / math.sqrt(8)).sigmoid()
    hidden = tokens[1] + layers.apply_linear("attention.value", last.lerp(first, attention), 24)
    inner = layers.apply_linear("mlp.up", layers.apply_layer_norm("mlp.norm", hidden), 32).relu()
    hidden = hidden + layers.apply_linear("mlp.down", inner, 24)
    return layers.apply_output(layers.apply_layer_norm("output.norm", hidden))


ARCHITECTURES = {
    "bigram": apply_bigram,
    "bilinear": apply_bilinear,
    "perceptron": apply_perceptron,
    "residual": apply_residual_network,
    "lstm": apply_lstm,
    "transformer": apply_transformer,
    "lora": apply_adapted_perceptron,
}


class _Initializer(Layers):
    def __init__(self, vocabulary_size, seed, deviation):
        super().__init__({}, vocabulary_size)
        self._generator, self._deviation = np.random.default_rng(seed), deviation

    def get_tensor(self, name, shape, deviation=0.0, mean=0.0):
        if name not in self.parameters:
            deviation = deviation and (self._deviation or deviation)
            values = self._generator.normal(mean, deviation, (1, *shape))
            self.parameters[name] = torch.tensor(values, dtype=torch.float32)
        return self.parameters[name]


def create_random_model(architecture, vocabulary_size, seed, deviation=None):
    """`deviation` replaces the standard deviation of every random tensor."""
    initializer = _Initializer(vocabulary_size, seed, deviation)
    ARCHITECTURES[architecture](initializer, torch.zeros((1, 1, 2), dtype=torch.int64))
    return {name: tensor[0].numpy() for name, tensor in sorted(initializer.parameters.items())}


def select_trained_names(model):
    return [name for name in model if name.startswith(ADAPTER_PREFIX)] or list(model)


def compute_logits(case, parameters, contexts):
    layers = Layers(parameters, case.scenario.language.vocabulary_size)
    return ARCHITECTURES[case.architecture](layers, contexts)


def replicate_model(model, phone_count=1):
    """Return a copy of the NumPy tensors of `model` for each phone."""
    return {
        name: torch.from_numpy(tensor[None].repeat(phone_count, axis=0))
        for name, tensor in model.items()
    }
