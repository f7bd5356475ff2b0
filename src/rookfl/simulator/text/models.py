"""The keyboard models' presets, and their initialization, training and evaluation."""

import functools
import math
from types import ModuleType

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from rookfl.simulator.model import IncompatibleJobError, SgdSettings, iterate_batches
from rookfl.simulator.text import lstm, transformer
from rookfl.simulator.text.corpus import (
    FIRST_WORD,
    PADDING,
    WINDOW_SIZE,
    Tokens,
    Vocabulary,
    Windows,
    count_targets,
    create_windows,
    encode_words,
)
from rookfl.simulator.text.matrices import LANE_COUNT, Matrix, compile_kernel, create_zeros
from rookfl.simulator.text.words import split_words
from rookfl.tensors import (
    FloatVector,
    InvalidModelError,
    Metadata,
    Schema,
    Tensors,
    count_parameters,
    flatten_tensors,
    get_schema,
    iterate_slices,
    split_vector,
)
from rookfl.tensors.vocabulary import get_vocabulary

_PADDING_LOGIT = -60


class Architecture:
    """A model's shapes and kernels. `parameters` is always the output of `flatten_tensors`."""

    def __init__(self, kernels: ModuleType, vocabulary_size: int, *sizes: int) -> None:
        self.vocabulary_size = vocabulary_size
        self.schema: Schema = kernels.create_schema(vocabulary_size, *sizes)
        self._kernels, self._sizes = kernels, sizes
        schema = kernels.create_schema(vocabulary_size + -vocabulary_size % LANE_COUNT, *sizes)
        spans = dict(iterate_slices(schema))
        self._layout = np.array(
            [(spans[name].start, *(1, *shape)[-2:]) for name, shape in schema.items()]
        )
        # The kernels need whole vectors, so other sizes get further words that are never predicted.
        self._padding: tuple[FloatVector, NDArray[np.int64]] | None = None
        if schema != self.schema:
            padded = np.zeros(count_parameters(schema), np.float32)
            padded[spans["output.bias"]] = _PADDING_LOGIT
            indices = [
                spans[n].start + np.arange(math.prod(self.schema[n])) for n in sorted(schema)
            ]
            self._padding = padded, np.concatenate(indices)

    def _pad_parameters(self, parameters: FloatVector) -> FloatVector:
        if self._padding is None:
            return parameters
        padded, indices = self._padding[0].copy(), self._padding[1]
        padded[indices] = parameters
        return padded

    @functools.cache  # noqa: B019
    def resize_vocabulary(self, size: int) -> "Architecture":
        return (
            self
            if size == self.vocabulary_size
            else Architecture(self._kernels, size, *self._sizes)
        )

    def create_model(self, seed: int) -> Tensors:
        generator, model = np.random.default_rng(seed), {}
        for name, shape in self.schema.items():
            if len(shape) == 1:
                model[name] = np.full(shape, name.endswith("norm.weight"), np.float32)
            else:
                model[name] = generator.normal(0, shape[1] ** -0.5, shape).astype(np.float32)
        return model

    def compile_kernels(self) -> None:
        parameters = flatten_tensors(self.create_model(0))
        windows = create_windows(np.zeros(2, np.int32))
        self.compute_delta(parameters, [windows], SgdSettings())
        self.compute_loss(parameters, windows)

    def compute_gradients(self, model: Tensors, windows: Windows) -> Tensors:
        parameters = flatten_tensors(model)
        gradient = np.zeros_like(parameters)
        self.add_gradient(parameters, gradient, windows)
        return split_vector(gradient, self.schema)

    def add_gradient(
        self, parameters: FloatVector, total: FloatVector, windows: Windows, scale: float = 1.0
    ) -> None:
        """Add `scale` times the gradient of the mean cross-entropy to `total`."""
        scale /= count_targets(windows)
        layout, parameters = self._layout, self._pad_parameters(parameters)
        gradient = np.zeros_like(parameters) if self._padding else total
        for window in windows:
            self._kernels.add_gradient((parameters, layout), (gradient, layout), window, scale)
        if self._padding:
            total += gradient[self._padding[1]]

    def compute_delta(
        self, base: FloatVector, batches: list[Windows], settings: SgdSettings
    ) -> FloatVector:
        """Return the change of `base` by one SGD step per batch, with the proximal term."""
        delta, parameters = create_zeros(2, base.size)
        decay = np.float32(1 - settings.learning_rate * settings.proximal_mu)
        for batch in batches:
            _start_step(parameters, base, delta, decay)
            self.add_gradient(parameters, delta, batch, -settings.learning_rate)
        return np.asarray(delta)

    def compute_logits(self, parameters: FloatVector, window: Tokens) -> Matrix:
        arguments = self._pad_parameters(parameters), self._layout
        logits: Matrix = self._kernels.run_forward_pass(arguments, window)[0]
        return logits[:, : self.vocabulary_size]

    def compute_accuracy(self, parameters: FloatVector, windows: Windows) -> float:
        """Return the fraction of in-vocabulary words that are the first suggestion, or NaN."""
        predictions = [
            self.compute_logits(parameters, window)[:, FIRST_WORD:].argmax(axis=1)
            for window in windows
        ]
        targets = windows[:, 1:] - FIRST_WORD
        word_count = np.count_nonzero(targets >= 0)
        return float(np.sum(targets == predictions) / word_count) if word_count else math.nan

    def compute_loss(self, parameters: FloatVector, windows: Windows) -> float:
        total = 0.0
        for window in windows:
            targets = window[1:][window[1:] != PADDING]
            logits = self.compute_logits(parameters, window)[: len(targets)]
            logits -= logits.max(axis=1, keepdims=True)
            total += np.log(np.exp(logits).sum(axis=1)).sum(dtype=float)
            total -= logits[np.arange(len(targets)), targets].sum(dtype=float)
        return float(total) / count_targets(windows)

    def compute_metrics(self, parameters: FloatVector, windows: Windows) -> dict[str, float]:
        """Evaluate a phone's first window. Over thousands of phones the mean is precise enough."""
        metrics = {"loss": self.compute_loss(parameters, windows[:1])}
        if windows[0, 1:].max() >= FIRST_WORD:
            metrics["accuracy"] = self.compute_accuracy(parameters, windows[:1])
        return metrics

    def suggest_words(
        self, parameters: FloatVector, vocabulary: list[str], prefix: str, count: int = 3
    ) -> list[str]:
        """Return the most probable words after `prefix`, which starts a sentence."""
        words = [".", *split_words(prefix)][-WINDOW_SIZE:]
        word_indices = {word: index for index, word in enumerate(vocabulary)}
        (window,) = create_windows(encode_words([*words, "."], word_indices))
        logits = self.compute_logits(parameters, window)[len(words) - 1]
        ranking = np.argsort(-logits[FIRST_WORD : len(vocabulary)])
        return [vocabulary[FIRST_WORD + index] for index in ranking[:count]]


# 95,056, 2,095,504, 155,984 and 2,078,480 parameters.
ARCHITECTURES = {
    "lstm-small": Architecture(lstm, 2000, 32, 128),
    "lstm-large": Architecture(lstm, 10_000, 128, 896),
    "transformer-small": Architecture(transformer, 2000, 32, 2),
    "transformer-large": Architecture(transformer, 10_000, 80, 6),
}


def find_architecture(model: Tensors) -> Architecture:
    schema = get_schema(model)
    vocabulary_size = (schema.get("embedding.weight") or (1,))[0]
    for preset in ARCHITECTURES.values():
        if (architecture := preset.resize_vocabulary(vocabulary_size)).schema == schema:
            return architecture
    raise IncompatibleJobError(
        "the model is not a keyboard model for real text; create one with "
        "`rookfl model --architecture lstm` or `--architecture transformer`"
    )


def find_vocabulary(architecture: Architecture, metadata: Metadata) -> Vocabulary:
    """Return the words that the model records, or else their number. Raises `ValueError`."""
    words, size = get_vocabulary(metadata), architecture.vocabulary_size
    if words and len(words) != size:
        raise InvalidModelError(f"the model records {len(words)} words; expected {size}")
    return tuple(words) if words else size


def draw_batches(windows: Windows, settings: SgdSettings, seed: int) -> list[Windows]:
    """Return batches of at most `batch_size` consecutive words of the passage in `windows`.

    Whole windows would give a phone more words than its work plan has time for.
    """
    targets = windows[:, 1:][windows[:, 1:] != PADDING]
    tokens, word_count = np.append(windows[0, :1], targets), len(targets)
    batch_count = math.ceil(word_count / settings.batch_size)
    bounds = np.arange(batch_count + 1) * word_count // batch_count
    order = iterate_batches(batch_count, structs.replace(settings, batch_size=1), seed)
    return [create_windows(tokens[bounds[index] : bounds[index + 1] + 1]) for (index,) in order]


@compile_kernel
def _start_step(
    parameters: FloatVector, base: FloatVector, delta: FloatVector, decay: np.float32
) -> None:
    for index in range(base.size):
        parameters[index] = base[index] + delta[index]
        delta[index] *= decay
