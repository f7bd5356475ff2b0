"""Tokenized text, split by author into training, validation and test sets."""

import functools
import hashlib
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from rookfl.simulator.text.records import CorpusError, Record, read_records
from rookfl.simulator.text.sources import read_packaged_records
from rookfl.simulator.text.words import split_words
from rookfl.tensors import Metadata
from rookfl.tensors.vocabulary import get_vocabulary

BUILT_IN_CORPUS = "built-in"
# No word of a corpus's training users is then unknown.
FULL_VOCABULARY_SIZE = 2**31
WINDOW_SIZE = 16
PADDING, BOUNDARY, UNKNOWN, FIRST_WORD = -1, 0, 1, 2

_SPECIAL_WORDS = (".", "<unknown>")
_MIN_AUTHOR_COUNT = 3
_MAX_SOURCE_COUNT = 24
# Without a limit, a few prolific authors would supply most phones.
_MAX_AUTHOR_TOKEN_COUNT = 25_000
_HELD_OUT_FRACTION = 0.1
_HELD_OUT_WINDOW_COUNT = 4608
_STYLE_WORD_COUNT = 128
_STYLE_GROUP_COUNT = 3
_PREFIX_COUNT = 6

# The words, or how many of the most common ones to take.
Vocabulary = int | tuple[str, ...]
Tokens = NDArray[np.int32]
# One row per window: WINDOW_SIZE + 1 consecutive tokens, the last of which may be PADDING.
Windows = NDArray[np.int32]


@dataclass(frozen=True)
class Corpus:
    """`tokens` has the training authors' text, ordered by source and then by word use.

    Author i has `tokens[author_bounds[i] : author_bounds[i + 1]]`. `held_out_sets` maps
    "validation" and "test" to the windows of each source or, with one source, of each cluster.
    `unknown_words` has the word of each `UNKNOWN` in `tokens`, whose index is in `unknown_indices`.
    """

    vocabulary: list[str]
    tokens: Tokens
    author_bounds: NDArray[np.int64]
    held_out_sets: dict[str, dict[str, Windows]]
    unknown_indices: NDArray[np.int64]
    unknown_words: list[str]

    def get_phone_windows(self, position: float, example_count: int) -> Windows:
        """Return up to `example_count` predictions by the author at `position`, in [0, 1)."""
        return create_windows(self.tokens[self._find_passage(position, example_count)])

    def get_phone_words(self, position: float, example_count: int) -> tuple[list[str], list[str]]:
        """Return the words of `get_phone_windows` that the vocabulary has, and the others."""
        span = self._find_passage(position, example_count)
        first, last = self.unknown_indices.searchsorted([span.start, span.stop]).tolist()
        tokens = self.tokens[span].tolist()
        return [self.vocabulary[t] for t in tokens if t >= FIRST_WORD], self.unknown_words[
            first:last
        ]

    def _find_passage(self, position: float, example_count: int) -> slice:
        center = min(int(position * len(self.tokens)), len(self.tokens) - 1)
        author = self.author_bounds.searchsorted(center, "right")
        first, last = self.author_bounds[author - 1 : author + 1].tolist()
        start = max(first, min(center - example_count // 2, last - example_count - 1))
        return slice(start, min(last, start + example_count + 1))

    def find_common_prefixes(self) -> list[str]:
        """Return the most common two-word starts of a sentence in each part of the corpus."""
        prefixes: dict[str, None] = {}
        for part in np.array_split(self.tokens, _PREFIX_COUNT):
            pairs = part[np.flatnonzero(part[:-2] == BOUNDARY)[:, None] + np.arange(1, 3)]
            counts = Counter(
                " ".join(self.vocabulary[token] for token in pair)
                for pair in pairs[(pairs >= FIRST_WORD).all(axis=1)].tolist()
            )
            unused = (prefix for prefix, _ in counts.most_common() if prefix not in prefixes)
            prefixes |= dict.fromkeys(itertools.islice(unused, 1))
        return list(prefixes)


def encode_words(words: Iterable[str], word_indices: dict[str, int]) -> Tokens:
    return np.fromiter(map(word_indices.get, words, itertools.repeat(UNKNOWN)), np.int32)


def create_windows(tokens: Tokens) -> Windows:
    """Make each token but the first a target once. Window lengths differ by at most 1."""
    target_count = len(tokens) - 1
    window_count = -(-target_count // WINDOW_SIZE)
    windows = np.full((window_count, WINDOW_SIZE + 1), PADDING, np.int32)
    for index in range(window_count):
        start = index * target_count // window_count
        stop = (index + 1) * target_count // window_count + 1
        windows[index, : stop - start] = tokens[start:stop]
    return windows


def count_targets(windows: Windows) -> int:
    return int(np.count_nonzero(windows != PADDING)) - len(windows)


@functools.cache
def load_corpus(name: str, vocabulary: Vocabulary) -> Corpus:
    """`name` is `BUILT_IN_CORPUS` or the path of a corpus file."""
    records = read_packaged_records() if name == BUILT_IN_CORPUS else read_records(Path(name))
    return create_corpus(records, vocabulary)


def find_recorded_vocabulary(metadata: Metadata) -> Vocabulary:
    """Return the words that a user's model records if they fit a corpus, or else all words."""
    words = tuple(get_vocabulary(metadata) or ())
    return words if words[:FIRST_WORD] == _SPECIAL_WORDS else FULL_VOCABULARY_SIZE


def create_corpus(records: Iterable[Record], selection: Vocabulary) -> Corpus:
    if not isinstance(selection, int) and selection[:FIRST_WORD] != _SPECIAL_WORDS:
        raise CorpusError(
            f"the vocabulary starts with {selection[:FIRST_WORD]}; expected {_SPECIAL_WORDS}"
        )
    texts, sources = _collect_texts(records)
    splits = _split_authors(sources)
    counts = Counter(itertools.chain.from_iterable(texts[user] for user in splits["training"]))
    del counts["."]
    words = sorted(counts, key=lambda word: (-counts[word], word))
    vocabulary = (
        [*_SPECIAL_WORDS, *words][:selection] if isinstance(selection, int) else [*selection]
    )
    word_indices = {word: index for index, word in enumerate(vocabulary)}
    tokens = {user: encode_words(text, word_indices) for user, text in sorted(texts.items())}

    styles = dict(zip(tokens, _compute_styles(list(tokens.values())), strict=True))
    for users in splits.values():
        users.sort(key=lambda user: (sources[user], styles[user], user))
    training_users = splits.pop("training")
    training = [tokens[user] for user in training_users]
    held_out_sets = {}
    for split, users in splits.items():
        groups = _group_authors(users, sources)
        held_out_sets[split] = {
            name: _sample_windows([tokens[user] for user in group], len(groups))
            for name, group in groups.items()
        }
        for name, windows in held_out_sets[split].items():
            if windows[:, 1:].max() < FIRST_WORD:
                raise CorpusError(
                    f"the {split} users of {name!r} wrote none of the training users' "
                    f"{len(vocabulary) - FIRST_WORD} most common words; add more of their text"
                )
    bounds = np.cumsum([0, *map(len, training)])
    unknown_words = [w for user in training_users for w in texts[user] if w not in word_indices]
    joined = np.concatenate(training)
    return Corpus(
        vocabulary, joined, bounds, held_out_sets, np.flatnonzero(joined == UNKNOWN), unknown_words
    )


def _collect_texts(records: Iterable[Record]) -> tuple[dict[str, list[str]], dict[str, str]]:
    """Return each user's words and source, which is that of the user's first record."""
    texts: dict[str, list[str]] = {}
    sources: dict[str, str] = {}
    for record in records:
        if len(texts.get(record.user, ())) >= _MAX_AUTHOR_TOKEN_COUNT:
            continue
        if words := split_words(record.text + " ."):
            sources.setdefault(record.user, record.source)
            text = texts.setdefault(record.user, ["."])
            text += words[: _MAX_AUTHOR_TOKEN_COUNT - len(text)]
    return texts, sources


def _split_authors(sources: dict[str, str]) -> dict[str, list[str]]:
    users_by_source = defaultdict(list)
    for user in sorted(sources, key=lambda user: hashlib.sha256(ascii(user).encode()).digest()):
        users_by_source[sources[user]].append(user)
    if not users_by_source:
        raise CorpusError("the corpus has no words")
    if len(users_by_source) > _MAX_SOURCE_COUNT:
        raise CorpusError(
            f"the corpus has {len(users_by_source)} sources; the limit is {_MAX_SOURCE_COUNT}"
        )
    splits: dict[str, list[str]] = {"training": [], "validation": [], "test": []}
    for source, users in users_by_source.items():
        if len(users) < _MIN_AUTHOR_COUNT:
            raise CorpusError(
                f"source {source!r} has text by {len(users)} users; {_MIN_AUTHOR_COUNT} are "
                "required, so that the training, validation and test users differ"
            )
        count = max(1, round(_HELD_OUT_FRACTION * len(users)))
        splits["test"] += users[:count]
        splits["validation"] += users[count : 2 * count]
        splits["training"] += users[2 * count :]
    return splits


def _compute_styles(texts: list[Tokens]) -> list[float]:
    """Return each text's first principal component of the frequencies of common words."""
    features = np.empty((len(texts), _STYLE_WORD_COUNT))
    for row, text in zip(features, texts, strict=True):
        counts = np.bincount(text, minlength=_STYLE_WORD_COUNT)
        row[:] = counts[:_STYLE_WORD_COUNT] / len(text)
    # On a loaded machine, BLAS threads spin for seconds while they wait for each other.
    with threadpool_limits(1):
        covariance = np.cov(features.T, fweights=list(map(len, texts)))
        direction = np.linalg.eigh(covariance).eigenvectors[:, -1]
    # The sign and the last bits of an eigenvector depend on the machine.
    direction *= np.sign(direction[np.abs(direction).argmax()])
    return list((features @ direction).round(6))


def _group_authors(users: list[str], sources: dict[str, str]) -> dict[str, list[str]]:
    has_sources = len(set(sources.values())) > 1
    groups = defaultdict(list)
    for index, user in enumerate(users):
        cluster = f"cluster-{_STYLE_GROUP_COUNT * index // len(users)}"
        groups[sources[user] if has_sources else cluster].append(user)
    return groups


def _sample_windows(texts: list[Tokens], group_count: int) -> Windows:
    windows = np.concatenate(list(map(create_windows, texts)))
    count = min(len(windows), _HELD_OUT_WINDOW_COUNT // group_count)
    return windows[np.arange(count) * len(windows) // count]
