"""A curve of `benchmarks.release_comparison`, trained on a GPU (journal/real-text-targets.md).

    python -m experiments.accelerated_text lstm-large SEED MAX_ROUND_COUNT --process-count 4

An 8 MB round needs about 300 CPU-seconds with the phones' kernels. Only their SGD and the scoring
use PyTorch here. Copies, samples, sums, the optimizer and the clock are those of `VirtualJob`.
This file also runs with the modules of d4def0b, so it does not use `ParallelJob`.
It has been tested only on a CPU.
"""

import functools
import itertools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np
import torch
import typer
from torch.func import grad, vmap
from torch.nn import functional
from torch.nn.attention import SDPBackend, sdpa_kernel

from benchmarks.real_text.tasks import _METRICS_INTERVAL, LocalUpdate, TextTask, VirtualJob
from benchmarks.release_comparison.curve import BASELINES, print_attempts
from rookfl.core.config import JobConfig
from rookfl.simulator.model import SgdSettings, parse_sgd_settings
from rookfl.simulator.text.corpus import FIRST_WORD, PADDING, Windows, count_targets
from rookfl.simulator.text.models import draw_batches
from rookfl.simulator.text.phones import draw_windows
from rookfl.tensors import count_parameters, flatten_tensors, iterate_slices
from testkit.torch_text_models import compute_lstm_logits, compute_transformer_logits

_DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
_CHUNK_PARAMETER_COUNT = 2**27


class Request(NamedTuple):
    """One phone's training. `base` is on `_DEVICE`, and each of `batches` is one window."""

    invitation_index: int
    base: torch.Tensor
    settings: SgdSettings
    windows: Windows
    batches: list[Windows]


def split_parameters(schema, parameters):
    spans = iterate_slices(schema)
    return {name: parameters[..., span].unflatten(-1, schema[name]) for name, span in spans}


def upload_windows(windows):
    return torch.from_numpy(np.concatenate(windows)).long().to(_DEVICE)


def compute_window_metrics(model, windows):
    """Return the mean loss, and the accuracy on in-vocabulary words, which can be NaN."""
    is_lstm = "recurrent.weight" in model
    compute_logits = compute_lstm_logits if is_lstm else compute_transformer_logits
    # The fused attention kernels have no batching rule for `vmap`.
    with sdpa_kernel(SDPBackend.MATH):
        logits = compute_logits(model, windows[:, :-1].clamp(min=0)).flatten(0, 1)
    targets = windows[:, 1:].flatten()
    losses = functional.cross_entropy(logits, targets.clamp(min=0), reduction="none")
    is_target = targets != PADDING
    is_correct = logits[:, FIRST_WORD:].argmax(1) + FIRST_WORD == targets
    accuracy = is_correct.sum() / (targets >= FIRST_WORD).sum()
    return (losses * is_target).sum() / is_target.sum(), accuracy


def train_chunk(schema, requests):
    """Yield what `TextTask.train_phones` would. The requests differ only in their work plans."""
    settings, bases = requests[0].settings, torch.stack([item.base for item in requests])
    first_windows = upload_windows([item.windows[:1] for item in requests])[:, None]
    scores = vmap(compute_window_metrics)(split_parameters(schema, bases), first_windows)
    deltas = torch.zeros_like(bases)
    for step in range(max(len(item.batches) for item in requests)):
        indices = [index for index, item in enumerate(requests) if step < len(item.batches)]
        windows = upload_windows([requests[index].batches[step] for index in indices])
        indices = torch.tensor(indices, device=_DEVICE)
        active = deltas[indices]
        models = split_parameters(schema, bases[indices] + active)
        gradients, _ = vmap(grad(compute_window_metrics, has_aux=True))(models, windows[:, None])
        active *= 1 - settings.learning_rate * settings.proximal_mu
        for name, tensor in split_parameters(schema, active).items():
            tensor.sub_(gradients[name], alpha=settings.learning_rate)
        deltas[indices] = active
    deltas = torch.empty(deltas.shape, pin_memory=deltas.is_cuda).copy_(deltas).numpy()
    for item, delta, row in zip(requests, deltas, torch.stack(scores, 1).tolist(), strict=True):
        metrics = {}
        if item.invitation_index % _METRICS_INTERVAL == 0:
            pairs = zip(("loss", "accuracy"), row, strict=True)
            metrics = {name: value for name, value in pairs if not np.isnan(value)}
        yield LocalUpdate(item.invitation_index, delta, count_targets(item.windows), metrics)


class ShardTask:
    """A job calls `train_phones` once per copy and work plan, which is too few phones for a GPU.

    So a first pass records the calls, and a second pass receives the updates of whole chunks.
    """

    def __init__(self, task, shard_index, shard_count):
        self._task, self._shard_index = task, shard_index
        self._bases, self._requests, self._counts = {}, [], []
        self._shard_indices = itertools.cycle(range(shard_count))
        self._updates = None

    def train_phones(self, base, training, invitations, round_id):
        if self._updates:
            return itertools.islice(self._updates, self._counts.pop(0))
        address = next(iter(base.values())).ctypes.data
        if address not in self._bases:
            self._bases[address] = torch.from_numpy(flatten_tensors(base)).to(_DEVICE)
        settings, previous_count = parse_sgd_settings(training), len(self._requests)
        for index, (phone, behavior, _) in enumerate(invitations):
            if next(self._shard_indices) == self._shard_index:
                windows = draw_windows(self._task.corpus, self._task.population, phone)
                batches = draw_batches(windows, settings, behavior.training_seed)
                self._requests.append(
                    Request(index, self._bases[address], settings, windows, batches)
                )
        self._counts.append(len(self._requests) - previous_count)
        return ()

    def start_training(self):
        schema, requests = self._task.architecture.schema, self._requests
        size = _CHUNK_PARAMETER_COUNT // count_parameters(schema)
        chunks = (requests[start : start + size] for start in range(0, len(requests), size))
        train = functools.partial(train_chunk, schema)
        self._updates = itertools.chain.from_iterable(map(train, chunks))


@functools.cache
def load_task(preset, seed):
    return TextTask(preset, seed)


def sum_shard(preset, job, arguments, shard_index, shard_count):
    round_id, _, invitations, *_, work_plans = arguments
    job.task = ShardTask(load_task(preset, job.seed), shard_index, shard_count)
    # At d4def0b all shards would otherwise draw the same samples of rows.
    job.seed = job.seed * shard_count + shard_index
    list(job.iterate_uploads(round_id, invitations, work_plans))
    job.task.start_training()
    return job.sum_updates(*arguments).encode_checkpoint()


class AcceleratedTask(TextTask):
    def compute_accuracies(self, model):
        model = {name: torch.tensor(tensor, device=_DEVICE) for name, tensor in model.items()}
        return [
            100 * compute_window_metrics(model, upload_windows([windows]))[1].item()
            for windows in self.corpus.held_out_sets[self._split].values()
        ]


def run_experiment(preset: str, seed: int, max_round_count: int, process_count: int = 4) -> None:
    task = AcceleratedTask(preset, seed, "test")
    job = task.create_job(JobConfig())

    def sum_updates(round_id, plan, *columns):
        state = VirtualJob.__new__(VirtualJob)
        vars(state).update(vars(job), latest=SimpleNamespace(record=job.latest.record))
        del state.task, state.population, state.timeline, state.sum_updates
        call = functools.partial(sum_shard, preset, state, (round_id, plan, *columns))
        accumulator = job.create_accumulator(round_id, plan, task.architecture.schema)
        for content in pool.map(call, range(process_count), itertools.repeat(process_count)):
            accumulator.add_checkpoint(content)
        return accumulator

    job.sum_updates = sum_updates
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        print_attempts(job, BASELINES[preset], max_round_count)


if __name__ == "__main__":
    typer.run(run_experiment)
