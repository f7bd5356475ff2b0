"""Recovers the words of given buckets from the noised sums of the stage "spell".

A beam search extends each bucket's prefixes by one byte at a time, and the bucket's hash confirms a
complete word. Only exactly rounded operations are used, so every machine finds the same words.
"""

from collections.abc import Collection, Sequence
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from rookfl.core.optimizers.threads import map_in_threads
from rookfl.core.records.queries import QueryState
from rookfl.core.secure import answers
from rookfl.core.secure.answers import BUCKET_COUNT, compute_bucket, iterate_spelling
from rookfl.system.jit import lazy_numba as numba

Values = NDArray[np.float64]

# In the deviations of a level: no bucket exceeds the first at the first level, and only the last
# level searches the buckets below the second.
_MAX_FIRST_STRENGTH, _MIN_LEVEL_STRENGTH = 30.0, 6.0
# Each pass subtracts the words that earlier ones have found, and learns their spelling.
_MAX_PASS_COUNT = 10
_BEAM_WIDTH = 16
# Scores are log-likelihood ratios. A word above the first is subtracted and not asked for again.
_CONFIDENT_SCORE, _CANDIDATE_SCORE = 15.0, -10.0
# The search of a bucket ends once every prefix scores this much below the best earlier one.
_MAX_SCORE_LOSS = 9.0
# The logarithm of `BUCKET_COUNT`, which a word gains by having its bucket's hash.
_HASH_SCORE = 10.375
# A true prefix with a wrong end can have a high score and that hash, but another end scores higher.
_RANK_PENALTY = 2.0
# A byte counts at most this many standard deviations plus this share of its bucket's strength, so
# that a far more common word at the same index attracts no search.
_LIMIT_DEVIATION_COUNT, _LIMIT_STRENGTH_SHARE = 2.5, 0.4
# The median magnitude of a standard normal value.
_MEDIAN_MAGNITUDE = 0.6745
# In the table of byte pairs, it is the start and the end of a word. UTF-8 has no such byte.
_BOUNDARY = 255
# The weights, in bytes, of the uniform distribution and of that of single bytes.
_UNIFORM_COUNT, _UNIGRAM_COUNT = 32.0, 16.0

_mix_bits = numba.njit(inline="always")(answers.mix_bits)


class SpelledSum(NamedTuple):
    round_index: int
    # In standard deviations of the noise.
    values: Values
    # By bucket: whether the round asked for its words.
    is_selected: NDArray[np.bool_]


def find_words(
    state: QueryState, sums: Sequence[SpelledSum], strengths: Values
) -> tuple[list[str], list[str]]:
    """Return `state.words` with the further confident words, and the other candidates by score.

    `strengths` has each bucket's value in the stage "locate". Far above the noise, the other words
    are the noise. So the search first assumes a larger deviation, which hides all but the most
    common words, and halves it after it has subtracted those.
    """
    deviations = [1.0]
    while deviations[-1] * _MAX_FIRST_STRENGTH < strengths.max():
        deviations.append(2 * deviations[-1])
    for deviation in reversed(deviations[1:]):
        scaled_sums = [item._replace(values=item.values / deviation) for item in sums]
        words, _ = search_level(state, scaled_sums, strengths / deviation, _MIN_LEVEL_STRENGTH)
        state = structs.replace(state, words=words)
    return search_level(state, sums, strengths)


def search_level(
    state: QueryState, sums: Sequence[SpelledSum], strengths: Values, min_strength: float = -np.inf
) -> tuple[list[str], list[str]]:
    """Like `find_words`, for one deviation of the noise."""
    words, candidates = list(state.words), dict[str, float]()
    is_selected = np.any([item.is_selected for item in sums], axis=0)
    buckets = np.flatnonzero(is_selected & (strengths >= min_strength)).tolist()
    solved = {compute_bucket(state.seed, word.encode()) for word in words}
    for _ in range(_MAX_PASS_COUNT):
        residuals = np.array([_compute_residual(state.seed, item, words) for item in sums])
        search = partial(_find_word, state, sums, strengths, residuals, _learn_byte_pairs(words))
        known, searched = set(words), [bucket for bucket in buckets if bucket not in solved]
        found = filter(None, map_in_threads(search, searched, len(searched) * _BEAM_WIDTH * 256))
        candidates = {word: score for word, score in found if word not in known}
        confident = [word for word, score in candidates.items() if score >= _CONFIDENT_SCORE]
        words += sorted(confident, key=lambda word: -candidates[word])
        if not confident:
            break
        # A bucket can have several words.
        solved = {compute_bucket(state.seed, word.encode()) for word in known}
        solved -= {compute_bucket(state.seed, word.encode()) for word in confident}
    others = [word for word, score in candidates.items() if score < _CONFIDENT_SCORE]
    return words, sorted(others, key=lambda word: -candidates[word])


def _find_word(
    state: QueryState,
    sums: Sequence[SpelledSum],
    strengths: Values,
    residuals: Values,
    prior: Values,
    bucket: int,
) -> tuple[str, float] | None:
    limit = _LIMIT_DEVIATION_COUNT + _LIMIT_STRENGTH_SHARE * max(0.0, strengths[bucket])
    rows = np.flatnonzero([item.is_selected[bucket] for item in sums])
    round_indices = np.array([item.round_index for item in sums])
    word = np.zeros(state.query.max_word_size, np.uint8)
    arguments = residuals, rows, round_indices, limit, prior, word
    score, size = _search_bucket(state.seed, bucket, *arguments)
    try:
        return (word[:size].tobytes().decode(), score) if size else None
    except UnicodeDecodeError:
        return None


def _compute_residual(seed: int, spelled: SpelledSum, words: Collection[str]) -> Values:
    """Return the sum without `words`, in standard deviations of what remains.

    The first 256 values are repeated at the end, so that the bytes of a prefix are one slice.
    """
    values = spelled.values.copy()
    for word in map(str.encode, words):
        if spelled.is_selected[compute_bucket(seed, word)]:
            indices, signs = np.array(list(iterate_spelling(seed, spelled.round_index, word))).T
            values[indices] -= signs * np.median(signs * values[indices])
    values /= max(1.0, float(np.median(np.abs(values))) / _MEDIAN_MAGNITUDE)
    return np.concatenate([values, values[:256]])


def _learn_byte_pairs(words: Collection[str]) -> Values:
    """Return the logarithm of each byte's probability, by the preceding byte."""
    counts = np.zeros((256, 256), np.int64)
    for word in words:
        for pair in pairwise([_BOUNDARY, *word.encode(), _BOUNDARY]):
            counts[pair] += 1
    unigram = (counts.sum(axis=0) + _UNIFORM_COUNT / 256) / (counts.sum() + _UNIFORM_COUNT)
    totals = counts.sum(axis=1, keepdims=True) + _UNIGRAM_COUNT
    # The logarithm is linear between powers of two, because `np.log` depends on the processor.
    mantissas, exponents = np.frexp((counts + _UNIGRAM_COUNT * unigram) / totals)
    prior: Values = (exponents + 2 * mantissas - 1.94) * 0.693
    return prior


@numba.njit(nogil=True, cache=True)
def _search_bucket(
    seed: int,
    bucket: int,
    residuals: Values,
    rows: NDArray[np.int64],
    round_indices: NDArray[np.int64],
    limit: float,
    prior: Values,
    best_word: NDArray[np.uint8],
) -> tuple[float, int]:
    """Write the best word to `best_word`, and return its score and size, which is 0 without one."""
    best_score, best_size, min_score = _CANDIDATE_SCORE, 0, -_MAX_SCORE_LOSS
    # Of each prefix: its bytes, hash, sum of values and logarithm of its probability.
    prefixes = np.full((1, best_word.size + 1), _BOUNDARY, np.uint8)
    hashes, totals, logarithms = np.full(1, seed), np.zeros(1), np.zeros(1)
    for size in range(1, best_word.size + 1):
        child_totals = np.repeat(totals, _BOUNDARY)
        child_logarithms, scores = np.repeat(logarithms, _BOUNDARY), np.empty(child_totals.size)
        divisor = 2.0 * size * rows.size
        for parent in range(len(prefixes)):
            start = parent * _BOUNDARY
            for row in rows:
                code = _mix_bits(_mix_bits(hashes[parent], bucket), round_indices[row])
                values, sign = residuals[row, (code >> 1) % BUCKET_COUNT :], 1 - 2 * (code & 1)
                for byte in range(_BOUNDARY):
                    child_totals[start + byte] += min(max(sign * values[byte], -limit), limit)
            for byte in range(_BOUNDARY):
                index = start + byte
                child_logarithms[index] += prior[prefixes[parent, size - 1], byte]
                total = child_totals[index]
                scores[index] = total * abs(total) / divisor + child_logarithms[index]
        top_score = scores.max()
        min_score = max(min_score, top_score - _MAX_SCORE_LOSS)
        kept = np.flatnonzero(scores >= min_score)
        for child in kept:
            parent, byte = divmod(int(child), _BOUNDARY)
            score = scores[child] + prior[byte, _BOUNDARY] + _HASH_SCORE
            score -= _RANK_PENALTY * (top_score - scores[child])
            if score > best_score and _mix_bits(hashes[parent], byte) % BUCKET_COUNT == bucket:
                best_score, best_size = score, size
                best_word[: size - 1], best_word[size - 1] = prefixes[parent, 1:size], byte
        kept = kept[np.argsort(-scores[kept], kind="mergesort")[:_BEAM_WIDTH]]
        if not kept.size:
            break
        prefixes, hashes = prefixes[kept // _BOUNDARY], hashes[kept // _BOUNDARY]
        for index in range(kept.size):
            prefixes[index, size] = kept[index] % _BOUNDARY
            hashes[index] = _mix_bits(hashes[index], kept[index] % _BOUNDARY)
        totals, logarithms = child_totals[kept], child_logarithms[kept]
    return best_score, best_size
