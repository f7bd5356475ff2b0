"""An LSTM next-word model and its training function. The text is Python's language reference.

python next_word.py create FILE     writes an untrained model
python next_word.py evaluate FILE   prints a model's accuracy and loss on held-out text
"""

import json
import random
import re
import sys
from collections import Counter
from pydoc_data.topics import topics

import torch
from safetensors.numpy import load_file
from torch import nn

from rookfl.client.pytorch import add_proximal_gradient, create_result, load_module, save_module

VOCABULARY_SIZE = 1000
SEQUENCE_LENGTH = 16


class NextWordModel(nn.Module):
    def __init__(self, width=64):
        super().__init__()
        self.embedding = nn.Embedding(VOCABULARY_SIZE, width)
        self.lstm = nn.LSTM(width, width, batch_first=True)
        self.output = nn.Linear(width, VOCABULARY_SIZE)
        self.embedding.weight = self.output.weight

    def forward(self, words):
        return self.output(self.lstm(self.embedding(words))[0])


def load_sequences():
    """Return the training and held-out sequences. Word 0 stands for every rare word."""
    # Topics repeat each other's paragraphs, which would put held-out text into the training set.
    paragraphs = dict.fromkeys("\n\n".join(topics.values()).split("\n\n"))
    words = re.findall(r"[a-z]+", " ".join(paragraphs).lower())
    common_words = Counter(words).most_common(VOCABULARY_SIZE - 1)
    indices = {word: index for index, (word, _) in enumerate(common_words, start=1)}
    text = torch.tensor([indices.get(word, 0) for word in words])
    sequences = text.unfold(0, SEQUENCE_LENGTH + 1, SEQUENCE_LENGTH)
    is_held_out = torch.arange(len(sequences)) % 10 == 0
    return sequences[~is_held_out], sequences[is_held_out]


TRAINING_SEQUENCES, HELD_OUT_SEQUENCES = load_sequences()


def compute_metrics(module, sequences):
    logits, targets = module(sequences[:, :-1]).flatten(0, 1), sequences[:, 1:].flatten()
    is_correct = (logits.argmax(dim=1) == targets) & (targets != 0)
    loss = nn.functional.cross_entropy(logits, targets)
    return {"accuracy": is_correct.float().mean(), "loss": loss}


def train(model, settings, sequences):
    """Evaluate and then train the job's `model` on one device's `sequences`."""
    module = NextWordModel()
    load_module(module, model)
    with torch.no_grad():
        metrics = compute_metrics(module, sequences)
    optimizer = torch.optim.SGD(module.parameters(), lr=settings["learning_rate"])
    batches = sequences[torch.randperm(len(sequences))].split(settings["batch_size"])
    for batch in batches[: settings["max_step_count"]]:
        optimizer.zero_grad()
        compute_metrics(module, batch)["loss"].backward()
        add_proximal_gradient(module, model, settings["proximal_mu"])
        optimizer.step()
    return create_result(module, model, len(sequences), metrics)


def train_phone(model, settings, phone):
    """The function for `--train`. Each simulated phone has one passage."""
    start = random.Random(phone.device_id).randrange(len(TRAINING_SEQUENCES))
    return train(model, settings, TRAINING_SEQUENCES[start : start + phone.example_count])


def score(model):
    """The function for `rookfl sweep --score`."""
    module = NextWordModel()
    load_module(module, model)
    return 100 * compute_metrics(module, HELD_OUT_SEQUENCES)["accuracy"].item()


if __name__ == "__main__":
    torch.manual_seed(1)
    module = NextWordModel()
    match sys.argv[1:]:
        case ["create", path]:
            save_module(module, path)
        case ["evaluate", path]:
            load_module(module, load_file(path))
            metrics = compute_metrics(module, HELD_OUT_SEQUENCES)
            print(json.dumps({name: round(value.item(), 3) for name, value in metrics.items()}))
        case _:
            sys.exit(__doc__)
