"""The model, users and local training that both simulators get."""

import functools
import pickle
import time
from pathlib import Path

import numpy as np
import torch
from torch import nn

VOCABULARY_SIZE = 1420
BATCH_SIZE = 2
_WIDTH = 64
_UNKNOWN = 1


class NextWordModel(nn.Module):
    """A GRU of 208,000 parameters. pfl needs `loss` and `metrics`."""

    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(VOCABULARY_SIZE, _WIDTH)
        self.gru = nn.GRU(_WIDTH, _WIDTH, batch_first=True)
        self.output = nn.Linear(_WIDTH, VOCABULARY_SIZE)

    def forward(self, windows):
        return self.output(self.gru(self.embedding(windows[:, :-1].clamp(min=0)))[0])

    def loss(self, windows):
        windows = windows.long()
        logits, targets = self(windows).flatten(0, 1), windows[:, 1:].flatten()
        return nn.functional.cross_entropy(logits, targets, ignore_index=-1)

    def metrics(self, windows):
        return {}


def create_module(seed):
    torch.manual_seed(seed)
    return NextWordModel()


def convert_windows(windows):
    """Map the words beyond the model's vocabulary to the unknown word."""
    return np.where(windows < VOCABULARY_SIZE, windows, _UNKNOWN).astype(np.int64)


@functools.cache
def _get_module():
    return NextWordModel()


def train_windows(model, settings, windows):
    from rookfl.client.pytorch import create_result, load_module

    module, windows = _get_module(), torch.from_numpy(windows)
    load_module(module, model)
    optimizer = torch.optim.SGD(module.parameters(), lr=settings["learning_rate"])
    batches = windows[torch.randperm(len(windows))].split(settings["batch_size"])
    losses = []
    for batch in batches[: settings["max_step_count"]]:
        optimizer.zero_grad()
        losses.append(module.loss(batch))
        losses[-1].backward()
        optimizer.step()
    # The first batch measures the given model.
    return create_result(module, model, len(windows), {"loss": losses[0].item()})


def train_phone(model, settings, phone):
    """For `--train` with `--corpus`."""
    return train_windows(model, settings, convert_windows(phone.windows))


@torch.no_grad()
def score_windows(model, windows):
    """Return the percentage of the known words that are the first suggestion."""
    module, windows = _get_module(), torch.from_numpy(convert_windows(windows))
    module.load_state_dict({name: torch.tensor(values) for name, values in model.items()})
    suggestions, targets = module(windows)[..., _UNKNOWN + 1 :].argmax(-1), windows[:, 1:]
    return 100 * (suggestions + _UNKNOWN + 1 == targets)[targets > _UNKNOWN].float().mean().item()


class RunFiles:
    """The input of a simulator's process, and each version that it writes, with its time."""

    def __init__(self, directory):
        self.input_path, self._versions_path = Path(directory, "input"), Path(directory, "versions")

    def read_input(self):
        return pickle.loads(self.input_path.read_bytes())

    def add_version(self, model):
        with self._versions_path.open("ab") as file:
            pickle.dump((time.time(), model), file)

    def iterate_versions(self):
        with self._versions_path.open("rb") as file:
            while file.peek(1):
                yield pickle.load(file)
