"""A model's word list, and the change of its rows to another vocabulary."""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from rookfl.tensors import (
    MAX_MODEL_BYTES,
    InvalidModelError,
    Metadata,
    Tensors,
    is_float_tensor,
    matches_any_pattern,
)

# In a model's metadata: the text of its vocabulary file.
VOCABULARY_KEY = "rookfl.vocabulary.v1"
MAX_VOCABULARY_BYTES = 8 * 2**20


def parse_vocabulary(content: bytes, name: str) -> list[str]:
    """Return the lines of a UTF-8 file, one per row of the model. Raises `InvalidModelError`."""
    if len(content) > MAX_VOCABULARY_BYTES:
        raise InvalidModelError(f"{name} exceeds the limit of {MAX_VOCABULARY_BYTES} bytes")
    try:
        text = content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise InvalidModelError(f"{name} is not UTF-8: {error}") from error
    # `splitlines` would also split at characters that a token may have.
    words = text.replace("\r\n", "\n").replace("\r", "\n").rstrip("\n").split("\n")
    if "" in words:
        raise InvalidModelError(f"line {words.index('') + 1} of {name} is empty; expected a word")
    # A space alone is a token of a character model. After a word, it would discard the word's row.
    if padded := [word for word in words if word != " " and word.endswith((" ", "\t"))]:
        raise InvalidModelError(f"{name} has the word {padded[0][:80]!r}, with trailing whitespace")
    if (repeated := Counter(words).most_common(1)[0])[1] > 1:
        raise InvalidModelError(f"{name} has the word {repeated[0][:80]!r} more than once")
    return words


def format_vocabulary(words: Sequence[str]) -> str:
    return "".join(f"{word}\n" for word in words)


def get_vocabulary(metadata: Metadata) -> list[str] | None:
    """Raises `InvalidModelError`."""
    text = metadata.get(VOCABULARY_KEY)
    return None if text is None else parse_vocabulary(text.encode(), VOCABULARY_KEY)


def remap_vocabulary(
    model: Tensors, old_words: Sequence[str], new_words: Sequence[str], patterns: Sequence[str]
) -> Tensors:
    """Like `extend_vocabulary`. Each old word keeps its values, at its new index."""
    indices = {word: index for index, word in enumerate(old_words)}
    if indices.keys().isdisjoint(new_words):
        raise InvalidModelError("the old and the new vocabulary have no common word")
    rows = [indices.get(word, len(old_words)) for word in new_words]
    return extend_vocabulary(model, len(old_words), len(new_words), patterns, rows)


def extend_vocabulary(
    model: Tensors, old_size: int, new_size: int, patterns: Sequence[str], rows: Sequence[int] = ()
) -> Tensors:
    """Extend the axis of length `old_size` in each tensor that matches one of `patterns`.

    `rows` has the old index of each row, or `old_size` for a new one. By default those come last.

    A new row is the mean of the old ones, so a new token's logit is the mean logit. By Jensen's
    inequality the new tokens then get at most 1 - old_size / new_size of any prediction.
    Integer and boolean tensors get zeros. Raises `InvalidModelError`.
    """
    candidates = [name for name, tensor in model.items() if old_size in tensor.shape]
    for pattern in patterns:
        if not any(matches_any_pattern(name, [pattern]) for name in candidates):
            lengths = sorted({length for tensor in model.values() for length in tensor.shape})
            raise InvalidModelError(
                f"no tensor that matches {pattern!r} has an axis of old_vocabulary_size "
                f"({old_size}); the model's longest axes are {lengths[-5:]}"
            )
    selected = {name: model[name] for name in candidates if matches_any_pattern(name, patterns)}
    row_bytes = sum(tensor.nbytes // old_size for tensor in selected.values())
    byte_count = sum(tensor.nbytes for tensor in model.values()) + row_bytes * (new_size - old_size)
    if byte_count > MAX_MODEL_BYTES:
        raise InvalidModelError(
            f"with new_vocabulary_size ({new_size}) the model has {byte_count} bytes; "
            f"the limit is {MAX_MODEL_BYTES}"
        )
    extended = dict(model)
    for name, tensor in selected.items():
        if tensor.shape.count(old_size) > 1:
            raise InvalidModelError(
                f"tensor {name!r} has shape {list(tensor.shape)}, so its vocabulary axis is "
                "ambiguous; list the tensors to extend in vocabulary_tensors"
            )
        axis = tensor.shape.index(old_size)
        mean = tensor.mean(axis, dtype=np.float64, keepdims=True).astype(tensor.dtype)
        row = mean if is_float_tensor(tensor) else np.zeros_like(mean)
        indices = rows or np.minimum(np.arange(new_size), old_size)
        extended[name] = np.concatenate([tensor, row], axis).take(indices, axis)
    return extended
