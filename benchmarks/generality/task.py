"""Local SGD for many phones at once, and held-out accuracy."""

import numpy as np
import torch

from benchmarks.generality.architectures import (
    compute_logits,
    replicate_model,
    select_trained_names,
)
from benchmarks.generality.dataset import get_dataset
from rookfl.simulator.model import parse_sgd_settings
from rookfl.simulator.virtual.job import LocalUpdate
from rookfl.tensors import count_parameters, get_schema, iterate_slices

# More phones per call amortize PyTorch's dispatch, and fewer stay in the processor's cache.
_CHUNK_SIZE = 192


class CaseTask:
    def __init__(self, case, split):
        self._case, self._split = case, split

    def compute_accuracies(self, model):
        return compute_accuracies(self._case, model, self._split)

    def train_phones(self, base, training, invitations, round_id):
        settings = parse_case_settings(self._case, training)
        examples = get_dataset(self._case.scenario).examples
        counts = np.array([phone.example_count for phone, _, _ in invitations])
        starts = np.array([start for _, _, start in invitations])
        rotations = np.array([hash((b.training_seed, round_id)) % 2**31 for _, b, _ in invitations])
        step_counts = count_steps(counts, settings)
        for step_count in np.unique(step_counts):
            indices = np.flatnonzero(step_counts == step_count)
            for chunk in np.array_split(indices, -(-len(indices) // _CHUNK_SIZE)):
                batches = iterate_batches(
                    examples, starts[chunk], counts[chunk], rotations[chunk], settings
                )
                deltas, metrics = train_models(self._case, base, batches, settings)
                yield from map(LocalUpdate, chunk.tolist(), deltas, counts[chunk].tolist(), metrics)


def parse_case_settings(case, training):
    return parse_sgd_settings({"learning_rate": case.local_rate} | training)


def count_steps(example_counts, settings):
    batch_counts = -(-example_counts // settings.batch_size)
    return np.minimum(settings.epoch_count * batch_counts, settings.max_step_count)


def iterate_batches(examples, starts, counts, rotations, settings):
    """Yield the padded examples of each step, and their weights in each phone's mean loss.

    All phones take equally many steps. Phone `i` holds `counts[i]` rows from `starts[i]`, and reads
    them cyclically from the offset `rotations[i]`.
    """
    starts, counts, rotations = starts[:, None], counts[:, None], rotations[:, None]
    batch_counts = -(-counts // settings.batch_size)
    for step in range(count_steps(counts, settings).max()):
        first, stop = ((step % batch_counts + end) * counts // batch_counts for end in (0, 1))
        offsets = first + np.arange((stop - first).max())
        weights = ((offsets < stop) / (stop - first)).astype(np.float32)
        rows = examples[starts + (offsets + rotations) % counts].astype(np.int64)
        yield torch.from_numpy(rows), torch.from_numpy(weights)


def train_models(case, base, batches, settings):
    """Return each phone's flat delta, and the metrics of `base` on its first batch."""
    batches = list(batches)
    phone_count, names = len(batches[0][0]), select_trained_names(base)
    parameters, origins = replicate_model(base, phone_count), replicate_model(base)
    trained = [parameters[name].requires_grad_() for name in names]
    for step, (rows, weights) in enumerate(batches):
        logits, targets = compute_logits(case, parameters, rows[..., :2]), rows[..., 2:]
        errors = logits.detach().softmax(-1)
        if step == 0:
            metrics = _compute_metrics(errors, targets, weights)
        errors.scatter_add_(-1, targets, torch.full(targets.shape, -1.0)).mul_(weights[..., None])
        gradients = torch.autograd.grad(logits, trained, errors)
        for name, tensor, gradient in zip(names, trained, gradients, strict=True):
            if step and settings.proximal_mu:
                tensor.data.lerp_(origins[name], settings.learning_rate * settings.proximal_mu)
            tensor.data.sub_(gradient, alpha=settings.learning_rate)
    schema = get_schema(base)
    deltas = np.empty((phone_count, count_parameters(schema)), np.float32)
    for name, span in iterate_slices(schema):
        values = parameters[name].detach().numpy().reshape(phone_count, -1)
        np.subtract(values, base[name].ravel(), out=deltas[:, span])
    return deltas, metrics


def _compute_metrics(probabilities, targets, weights):
    losses = -probabilities.gather(-1, targets)[..., 0].nan_to_num().clamp(min=1e-30).log()
    hits = probabilities.numpy().argmax(-1) == targets[..., 0].numpy()
    means = (np.average(values, 1, weights.numpy()).tolist() for values in (hits, losses.numpy()))
    return [{"accuracy": accuracy, "loss": loss} for accuracy, loss in zip(*means, strict=True)]


def compute_accuracies(case, model, split):
    held_out_set = get_dataset(case.scenario).held_out_sets[split]
    contexts = torch.from_numpy(held_out_set.contexts[None])
    logits = compute_logits(case, replicate_model(model), contexts)[0]
    return held_out_set.score_predictions(logits.numpy().argmax(-1))
