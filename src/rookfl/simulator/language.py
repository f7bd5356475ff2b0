"""A synthetic language: dialects that disagree on the word that follows a two-word context."""

from bisect import bisect
from itertools import accumulate
from random import Random

import numpy as np
from numpy.typing import NDArray

DIALECT_COUNT = 24
SHARED_WORD_COUNT = 128
OWN_WORD_COUNT = 16
VOCABULARY_SIZE = SHARED_WORD_COUNT + DIALECT_COUNT * OWN_WORD_COUNT

_SUCCESSOR_COUNT = 3
_SLANG_WORD_COUNT = 3
_DISCARDED_WORD_COUNT = 8
_OWN_WORD_PROBABILITY = 0.7
_DIALECT_ROW_PROBABILITY = 0.1
_CONTESTED_ROW_PROBABILITY = 0.8
# The next word is a row's first, second or third successor, a slang word, or else a unigram draw.
_SOURCE_BOUNDS = list(accumulate([0.85 * 0.80, 0.85 * 0.15, 0.85 * 0.05, 0.05]))

# One row per example: two context words, then the next word.
Examples = NDArray[np.int64]


class Categorical:
    """A distribution over `range(len(weights))`."""

    def __init__(self, weights: list[float]) -> None:
        total = sum(weights)
        self.probabilities = [weight / total for weight in weights]
        self._bounds = [bound / total for bound in accumulate(weights[:-1])]

    def draw_index(self, random: Random) -> int:
        return bisect(self._bounds, random.random())

    def draw_distinct_indices(self, random: Random, count: int) -> list[int]:
        indices: list[int] = []
        while len(indices) < count:
            if (index := self.draw_index(random)) not in indices:
                indices.append(index)
        return indices


_SHARED_ZIPF = Categorical([1 / (rank + 3) for rank in range(SHARED_WORD_COUNT)])
_OWN_ZIPF = Categorical([1 / (rank + 3) for rank in range(OWN_WORD_COUNT)])


def get_dialect_position(dialect: int) -> float:
    """Return the position in (0, 1) on the dialect continuum. Near positions share more rows."""
    return (dialect + 0.5) / DIALECT_COUNT


def get_own_words(dialect: int) -> range:
    start = SHARED_WORD_COUNT + dialect * OWN_WORD_COUNT
    return range(start, start + OWN_WORD_COUNT)


class Language:
    """Per dialect, a table from (parity of the first word, second word) to a row of successors."""

    def __init__(self, seed: int) -> None:
        random = Random(f"language/{seed}")
        ranks = random.sample(range(1, DIALECT_COUNT + 1), DIALECT_COUNT)
        self.dialect_weights: list[float] = [rank**-0.5 for rank in ranks]
        self._seed = seed
        self._tables: list[dict[tuple[int, int], list[int]]] = [{} for _ in ranks]
        for parity in (0, 1):
            for word in range(SHARED_WORD_COUNT):
                for table, row in zip(self._tables, _draw_shared_word_rows(random), strict=True):
                    table[parity, word] = row
            for dialect, table in enumerate(self._tables):
                for word in get_own_words(dialect):
                    table[parity, word] = _draw_dialect_row(random, dialect)

    def generate_examples(self, user: str, dialect: int, example_count: int) -> Examples:
        """Return the first `example_count` examples of the text that `user` seeds."""
        random = Random(f"text/{self._seed}/{user}")
        table = self._tables[dialect]
        vocabulary = [*range(SHARED_WORD_COUNT), *get_own_words(dialect)]
        slang_words = random.choices(vocabulary, k=_SLANG_WORD_COUNT)
        words = [_draw_unigram(random, dialect), _draw_unigram(random, dialect)]
        for _ in range(_DISCARDED_WORD_COUNT + example_count):
            source = bisect(_SOURCE_BOUNDS, random.random())
            if source < _SUCCESSOR_COUNT:
                words.append(table[words[-2] % 2, words[-1]][source])
            elif source == _SUCCESSOR_COUNT:
                words.append(random.choice(slang_words))
            else:
                words.append(_draw_unigram(random, dialect))
        text = np.array(words[_DISCARDED_WORD_COUNT:], np.int64)
        return np.stack([text[:-2], text[1:-1], text[2:]], axis=1)

    def compute_successor_probabilities(self, dialect: int) -> NDArray[np.float64]:
        """Return P(next word | parity of the first word, second word), averaged over users."""
        own_words = get_own_words(dialect)
        source_probabilities = np.diff([0, *_SOURCE_BOUNDS, 1])
        *row_probabilities, slang_probability, unigram_probability = source_probabilities
        unigram = np.zeros(VOCABULARY_SIZE)
        unigram[:SHARED_WORD_COUNT] = _SHARED_ZIPF.probabilities
        unigram *= 1 - _OWN_WORD_PROBABILITY
        unigram[own_words] = _OWN_WORD_PROBABILITY * np.array(_OWN_ZIPF.probabilities)
        slang = (unigram > 0) / np.count_nonzero(unigram)
        background = slang_probability * slang + unigram_probability * unigram
        probabilities = np.zeros((2, VOCABULARY_SIZE, VOCABULARY_SIZE))
        for context, row in self._tables[dialect].items():
            probabilities[context] = background
            probabilities[context][row] += row_probabilities
        return probabilities

    def generate_held_out_set(self, split: str = "test") -> list[Examples]:
        """Return, per dialect, 8 examples from each of 256 users who own no phone.

        Each value of `split` selects different users.
        """
        return [
            np.concatenate(
                [
                    self.generate_examples(f"held-out/{split}/{dialect}/{user_index}", dialect, 8)
                    for user_index in range(256)
                ]
            )
            for dialect in range(DIALECT_COUNT)
        ]


def _draw_unigram(random: Random, dialect: int) -> int:
    if random.random() < _OWN_WORD_PROBABILITY:
        return get_own_words(dialect)[_OWN_ZIPF.draw_index(random)]
    return _SHARED_ZIPF.draw_index(random)


def _draw_shared_row(random: Random) -> list[int]:
    return _SHARED_ZIPF.draw_distinct_indices(random, _SUCCESSOR_COUNT)


def _draw_dialect_row(random: Random, dialect: int) -> list[int]:
    own_indices = _OWN_ZIPF.draw_distinct_indices(random, _SUCCESSOR_COUNT)
    return [
        get_own_words(dialect)[own_index] if random.random() < _OWN_WORD_PROBABILITY else word
        for own_index, word in zip(own_indices, _draw_shared_row(random), strict=True)
    ]


def _draw_shared_word_rows(random: Random) -> list[list[int]]:
    """Return each dialect's row for one context that ends in a shared word."""
    lower_row, upper_row = _draw_shared_row(random), _draw_shared_row(random)
    is_contested = random.random() < _CONTESTED_ROW_PROBABILITY
    boundary = random.uniform(0.2, 0.8) if is_contested else 1.0
    rows = []
    for dialect in range(DIALECT_COUNT):
        if random.random() < _DIALECT_ROW_PROBABILITY:
            rows.append(_draw_dialect_row(random, dialect))
        else:
            rows.append(upper_row if get_dialect_position(dialect) > boundary else lower_row)
    return rows
