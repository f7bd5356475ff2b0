"""Pooled gradients of many models at once. Every tensor has a leading axis of models."""

import numpy as np
import torch
from torch.nn import functional

from benchmarks.generality import architectures

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
VARIANT_COUNT = 3
# About the effective number of examples of a round with a short budget.
EXAMPLE_COUNT = 24_576
_MAX_LOGIT_COUNT = 2**32 if DEVICE == "cuda" else 1


def embed_tokens(table, tokens):
    offsets = table.shape[1] * torch.arange(len(table), device=DEVICE)[:, None, None]
    return functional.embedding(tokens + offsets, table.flatten(0, 1))


def apply_linear(model, name, inputs):
    outputs = torch.bmm(inputs.flatten(1, -2), model[f"{name}.weight"].mT)
    if f"{name}.bias" in model:
        outputs = outputs + model[f"{name}.bias"][:, None]
    return outputs.unflatten(1, inputs.shape[1:-1])


def apply_output(inputs, weight, bias):
    return torch.baddbmm(bias[:, None].bfloat16(), inputs.bfloat16(), weight.bfloat16())


def apply_norm(model, name, inputs):
    weight, bias = (model[f"{name}.{kind}"][:, None, None] for kind in ("weight", "bias"))
    return functional.layer_norm(inputs, inputs.shape[-1:]) * weight + bias


def apply_lstm(model, tokens):
    embedded = embed_tokens(model["embedding.weight"], tokens)
    cell, states = 0, [torch.zeros_like(embedded[:, :, 0])]
    weight = torch.cat([model["input.weight"], model["recurrent.weight"]], 2).mT
    for inputs in embedded.unbind(2):
        inputs = torch.cat([inputs, states[-1]], 2)
        gates = torch.baddbmm(model["input.bias"][:, None], inputs, weight)
        forget, output, candidate = gates.chunk(3, 2)
        candidate = candidate.tanh()
        cell = candidate + forget.sigmoid() * (cell - candidate)
        states.append(apply_linear(model, "projection", output.sigmoid() * cell.tanh()))
    outputs = torch.stack(states[1:], 2).flatten(1, 2)
    return apply_output(outputs, model["embedding.weight"].mT, model["output.bias"])


def apply_transformer(model, tokens):
    residual = embed_tokens(model["embedding.weight"], tokens) + model["position.weight"][:, None]
    mask = torch.full((16, 16), -1e9, device=DEVICE).triu(1)
    for block in [name.removesuffix("qkv.bias") for name in model if name.endswith("qkv.bias")]:
        inputs = apply_norm(model, block + "attention_norm", residual)
        qkv = apply_linear(model, block + "qkv", inputs).unflatten(3, (3, -1, 16))
        query, key, value = qkv.permute(3, 0, 1, 4, 2, 5)
        heads = ((query @ key.mT / 4 + mask).softmax(-1) @ value).transpose(2, 3).flatten(3)
        residual = residual + apply_linear(model, block + "attention_output", heads)
        inputs = apply_norm(model, block + "mlp_norm", residual)
        hidden = apply_linear(model, block + "mlp_input", inputs).relu()
        residual = residual + apply_linear(model, block + "mlp_output", hidden)
    outputs = apply_norm(model, "final_norm", residual).flatten(1, 2)
    return apply_output(outputs, model["output.weight"].mT, model["output.bias"])


def apply_preset(model, contexts):
    inputs = embed_tokens(model["embedding"], contexts).flatten(2)
    hidden = torch.baddbmm(model["hidden.bias"][:, None], inputs, model["hidden.weight"]).relu()
    return apply_output(hidden, model["output.weight"], model["output.bias"])


class DeviceLayers(architectures.Layers):
    def embed_words(self, name, words, size, deviation=0.5):
        return embed_tokens(self.parameters[name], words).unbind(2)


class Task:
    def __init__(self, directory, name):
        self.name, self._layout = name, dict(np.load(f"{directory}/{name}.npz"))
        self._training, self._validation = (
            torch.tensor(self._layout.pop(split), device=DEVICE).long()
            for split in ("training", "validation")
        )
        self._is_text = self._training.ndim == 1
        self._vocabulary_size = int(self._layout["output.bias"][2])

    def create_model(self, generator):
        return {
            name: torch.randn(*map(int, shape), generator=generator, device=DEVICE) * deviation
            + (mean if deviation == 0 else 0)
            for name, (mean, deviation, *shape) in sorted(self._layout.items())
        }

    def compute_logits(self, model, rows):
        tokens = rows[..., :-1].clamp(min=0)
        if self._is_text:
            return (apply_lstm if "recurrent.weight" in model else apply_transformer)(model, tokens)
        if self.name.startswith("preset"):
            return apply_preset(model, tokens)
        layers = DeviceLayers(model, self._vocabulary_size)
        return architectures.ARCHITECTURES[self.name.rpartition("-")[2]](layers, tokens)

    def _select_targets(self, rows):
        return rows[..., 1:].flatten(1) if self._is_text else rows[..., 2]

    def _split_models(self, model, example_count, multiple=1):
        size = max(1, _MAX_LOGIT_COUNT // (example_count * self._vocabulary_size * multiple))
        for parts in zip(*(x.split(size * multiple) for x in model.values()), strict=True):
            yield dict(zip(model, parts, strict=True))

    def compute_gradients(self, copies, generator):
        """`copies` has each model's variants in a row. Return their mean gradient and loss."""
        count = EXAMPLE_COUNT // VARIANT_COUNT
        shape = (VARIANT_COUNT, count // 16, 1) if self._is_text else (VARIANT_COUNT, count)
        starts = torch.randint(len(self._training) - 17, shape, generator=generator, device=DEVICE)
        rows = self._training[starts + torch.arange(17, device=DEVICE) if self._is_text else starts]
        results = []
        for model in self._split_models(copies, count, VARIANT_COUNT):
            model = {name: tensor.detach().requires_grad_() for name, tensor in model.items()}
            batch = rows.repeat(len(model["output.bias"]) // VARIANT_COUNT, 1, 1)
            logits, targets = self.compute_logits(model, batch), self._select_targets(batch)
            errors, targets = logits.detach().softmax(-1), targets[..., None]
            probabilities = errors.gather(-1, targets)
            errors.scatter_(-1, targets, probabilities - 1)
            gradients = torch.autograd.grad(logits, list(model.values()), errors)
            parts = *gradients, -probabilities.float().clamp(min=1e-20).log().sum((1, 2))
            results.append([x.unflatten(0, (-1, VARIANT_COUNT)).mean(1) / count for x in parts])
        *gradients, losses = (torch.cat(x).nan_to_num() for x in zip(*results, strict=True))
        return dict(zip(copies, gradients, strict=True)), losses

    def compute_accuracies(self, models):
        targets, results = self._select_targets(self._validation[None]), []
        first_word = 2 * self._is_text
        for model in self._split_models(models, 2 * targets.numel()):
            rows = self._validation.expand(len(model["output.bias"]), -1, -1)
            logits = self.compute_logits(model, rows)
            logits[..., :first_word] = -1e9
            # On a CPU, NumPy is several times as fast.
            if DEVICE == "cpu":
                words = [part.float().numpy().argmax(-1) for part in logits[0].split(256)]
                predictions = torch.from_numpy(np.concatenate(words))
            else:
                predictions = logits.argmax(-1)
            results.append((predictions == targets).sum(1) / (targets >= first_word).sum())
        return 100 * torch.cat(results).cpu().numpy()
