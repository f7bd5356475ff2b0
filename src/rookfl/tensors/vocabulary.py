"""A model's word list, and the change of its rows to another vocabulary."""

import json
import math
import re
import unicodedata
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

# Of the shorter list.
_MIN_COMMON_FRACTION = 0.5
# Of the old length. An axis that differs by less may be the vocabulary's, with special tokens.
_MAX_PADDING_FRACTION = 1 / 8
_MAX_LISTED_NAME_COUNT = 20


def parse_vocabulary(content: bytes, name: str) -> list[str]:
    """Return the lines of a UTF-8 file, one per row of the model. Raises `InvalidModelError`."""
    words = _decode_words(content, name)
    for number, word in enumerate(words, 1):
        if "\t" in word:
            raise InvalidModelError(
                f"line {number} of {name} is {word[:80]!r}, with a second column; "
                "expected only the word, as `cut -f1` prints it"
            )
    return words


def _decode_words(content: bytes, name: str) -> list[str]:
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
    return None if text is None else _decode_words(text.encode(), VOCABULARY_KEY)


def remap_vocabulary(
    model: Tensors, old_words: Sequence[str], new_words: Sequence[str], patterns: Sequence[str]
) -> Tensors:
    """Like `extend_vocabulary`. Each old word keeps its values, at its new index."""
    _check_common_words(old_words, new_words)
    _check_added_words(old_words, new_words)
    indices = {word: index for index, word in enumerate(old_words)}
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
                f"no tensor that matches {pattern!r} has an axis of "
                f"{'the old word count' if rows else 'old_vocabulary_size'} ({old_size}); "
                f"the model's longest axes are {lengths[-5:]}"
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
    if "*" in patterns:
        _check_default_selection(model, selected, old_size)
    return extended


def _check_common_words(old_words: Sequence[str], new_words: Sequence[str]) -> None:
    common_words = set(old_words) & set(new_words)
    if len(common_words) < _MIN_COMMON_FRACTION * min(len(old_words), len(new_words)):
        old_word, new_word = (
            next(word[:80] for word in words if word not in common_words)
            for words in (old_words, new_words)
        )
        raise InvalidModelError(
            f"the old and the new vocabulary have only {len(common_words)} common words, of "
            f"{len(old_words)} and {len(new_words)}: {old_word!r} would lose its row, and "
            f"{new_word!r} would get a new one; expected one word per line, in the old spelling. "
            "To replace most words, add the new ones in one job, and remove the old in the next"
        )


def _check_added_words(old_words: Sequence[str], new_words: Sequence[str]) -> None:
    """Refuse an added word that is a damaged form of another, whose row it would not get."""

    def normalize_word(word: str) -> str:
        return unicodedata.normalize("NFC", word).strip()

    old_set, new_set = set(old_words), set(new_words)
    removed = {normalize_word(word): word for word in old_words if word not in new_set}
    for number, word in enumerate(new_words, 1):
        if word in old_set:
            continue
        if word.startswith("\ufeff"):
            cause = "starts with the byte order mark of a concatenated file"
        elif old_word := removed.get(normalize_word(word)):
            cause = f"differs from the removed word {old_word[:80]!a} only in its form or spaces"
        elif old_words[-1] not in new_set and _is_merged(old_words, new_words, number - 1):
            cause = (
                f"starts with the removed last word {old_words[-1][:80]!a}, as after `cat` of a "
                "file without a final newline; separate the words, or move the new one"
            )
        else:
            continue
        raise InvalidModelError(f"line {number} of vocabulary_file, {word[:80]!a}, {cause}")


def _is_merged(old_words: Sequence[str], new_words: Sequence[str], index: int) -> bool:
    """Return whether the word at `index` extends the last old word, in that word's position."""
    is_in_position = [*new_words[max(0, index - 1) : index]] == [*old_words[-2:-1]]
    return is_in_position and new_words[index].startswith(old_words[-1])


def _check_default_selection(model: Tensors, selected: Tensors, old_size: int) -> None:
    """A length is no evidence for more than one embedding, and one bias with its layer's matrix."""
    tensors = {name: tensor for name, tensor in selected.items() if is_float_tensor(tensor)}
    layers = {name: re.sub(r"[^./]*$", "", name[-256:]) for name in tensors}
    biased_layers = {layers[name] for name in tensors if tensors[name].size == old_size} - {""}
    first_names: dict[str, str] = {}
    for name, tensor in tensors.items():
        is_output = layers[name] in biased_layers
        kind = "bias" if tensor.size == old_size else "output" if is_output else "embedding"
        # The copies of a tied weight are equal.
        if not np.array_equal(tensors[first_names.setdefault(kind, name)], tensor):
            raise InvalidModelError(
                f"{len(selected)} tensors have an axis of length {old_size}, so the vocabulary's "
                "are ambiguous; list those with a row per word in vocabulary_tensors: "
                f"{json.dumps(sorted(selected)[:_MAX_LISTED_NAME_COUNT])}"
            )
    # Without both an embedding and a bias, any longer axis may be the vocabulary's instead.
    padding = _MAX_PADDING_FRACTION * old_size
    max_length = old_size + padding if {"embedding", "bias"} <= first_names.keys() else math.inf
    for name, tensor in model.items():
        is_similar = any(old_size - padding < length < max_length for length in tensor.shape)
        if is_similar and name not in selected:
            raise InvalidModelError(
                f"tensor {name!r} has shape {list(tensor.shape)}, and would not change although "
                f"it may have a row for each of the {old_size} words. If so, give it exactly one "
                "row per word; otherwise list the tensors that have them in vocabulary_tensors: "
                f"{json.dumps(sorted(selected)[:_MAX_LISTED_NAME_COUNT])}"
            )
