"""The state that follows a round's noised sum. It is only post-processing, and costs no budget."""

import math
from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec import structs

from rookfl.core.queries.spelling import SpelledSum, Values, find_words
from rookfl.core.records.queries import MAX_CANDIDATE_COUNT, QueryResult, QueryRow, QueryState
from rookfl.core.secure.answers import BUCKET_COUNT, compute_bucket
from rookfl.core.settings.query import QueryConfig
from rookfl.tensors import Tensors

# A round of the stage "spell" asks for the buckets above this many standard deviations of the
# noise, within these limits. Too many words of equal strength interfere, so that none is found.
_MIN_STRENGTH = 3.5
_MIN_SELECTED_COUNT, _MAX_SELECTED_COUNT = 100, 1500
# A reported word's count reaches one of these, in standard deviations of the noise. A wrong
# spelling reaches the last with a probability of 0.13%.
_COUNT_THRESHOLDS = 1.5, 2.0, 2.5, 3.0
_MAX_FALSE_DISCOVERY_RATE = 0.02
_CONFIDENCE_FACTOR = 1.96


class RoundSum(NamedTuple):
    """In the unit of a device's vector, where the largest weight is 1."""

    values: Values
    noise_deviation: float
    weights: list[float]


def estimate_share(
    label: str | None, share: float, noise: float, effective_count: float
) -> QueryRow:
    share = min(max(share, 0.0), 1.0)
    # A value from 0 to 1 with this mean has no larger variance.
    variance = noise * noise + share * (1 - share) / effective_count
    return QueryRow(label, share, _CONFIDENCE_FACTOR * math.sqrt(variance))


def _estimate_bin(
    label: str | None, share: float, shares: list[float], noise: float, effective_count: float
) -> QueryRow:
    """The share is among the devices that have a value, whose share is the sum of `shares`."""
    total = math.fsum(shares)
    min_total = min(1.0, total - _CONFIDENCE_FACTOR * noise * math.sqrt(len(shares)))
    if min_total <= 0:
        return QueryRow(label, min(max(share, 0.0), 1.0), 1.0)
    share = min(max(share / total, 0.0), 1.0)
    noise *= math.sqrt((1 - share) * (1 - share) + (len(shares) - 1) * share * share) / min_total
    row = estimate_share(label, share, noise, effective_count * min_total)
    return structs.replace(row, error_bound=min(row.error_bound, 1.0))


class QueryRules(NamedTuple):
    """The steps that depend on the stored format. The defaults are those of live rounds."""

    find_words: Callable[..., tuple[list[str], list[str]]] = find_words
    estimate_bin: Callable[..., QueryRow] = _estimate_bin


LIVE_RULES = QueryRules()


def advance_state(
    state: QueryState, evidence: Tensors, total: RoundSum, rules: QueryRules = LIVE_RULES
) -> tuple[QueryState, Tensors]:
    """`evidence` has what earlier rounds have returned with their states."""
    index, stages = state.round_index, state.query.stages
    following = structs.replace(state, round_index=index + 1)
    if index + 1 == len(stages):
        result = QueryResult(state.query, len(total.weights), _list_rows(state, total, rules))
        return structs.replace(following, words=[], result=result), {}
    if state.query.kind != "heavy-hitters":
        return following, {}
    evidence = evidence | {f"values.{index}": total.values / total.noise_deviation}
    strengths, words, candidates = evidence["values.0"], list[str](), list[str]()
    if state.stage == "spell":
        evidence[f"is_selected.{index}"] = np.isin(np.arange(BUCKET_COUNT), state.buckets or [])
        sums = [
            SpelledSum(number, evidence[f"values.{number}"], evidence[f"is_selected.{number}"])
            for number in range(1, index + 1)
        ]
        words, candidates = rules.find_words(state, sums, strengths)
    if following.stage == "count":
        buckets, words = None, words + candidates
    else:
        buckets = _select_buckets(
            strengths, {compute_bucket(state.seed, w.encode()) for w in words}
        )
    return structs.replace(following, buckets=buckets, words=words[:MAX_CANDIDATE_COUNT]), evidence


def _select_buckets(strengths: Values, solved_buckets: set[int]) -> list[int]:
    count = int(np.count_nonzero(strengths >= _MIN_STRENGTH))
    ranking = [b for b in np.argsort(-strengths, kind="stable").tolist() if b not in solved_buckets]
    return sorted(ranking[: min(max(count, _MIN_SELECTED_COUNT), _MAX_SELECTED_COUNT)])


def _list_rows(state: QueryState, total: RoundSum, rules: QueryRules) -> list[QueryRow]:
    query, weight = state.query, math.fsum(total.weights)
    shares, noise = (total.values / weight).tolist(), total.noise_deviation / weight
    # Kish's effective size is too large if the values differ most among the heaviest devices.
    effective_count = weight / max(total.weights)
    if query.kind == "mean":
        return [_estimate_mean(query, shares, noise, effective_count)]
    if query.kind == "histogram":
        edges = pairwise([-math.inf, *query.bounds, math.inf])
        bins = [f"[{low:.12g}, {high:.12g})" for low, high in edges]
        labels: list[str | None] = [*bins] if query.bounds else [*query.categories, None]
        shares = shares[: len(labels)]
        return [
            rules.estimate_bin(label, share, shares, noise, effective_count)
            for label, share in zip(labels, shares, strict=True)
        ]
    rows = [
        estimate_share(word, share, noise, effective_count)
        for word, share in zip(state.words, shares, strict=False)
    ]
    threshold = _choose_threshold(total.values[: len(state.words)] / total.noise_deviation)
    return sorted((r for r in rows if r.value >= threshold * noise), key=lambda r: -r.value)


def _choose_threshold(counts: Values) -> float:
    """A wrong spelling's count is only noise, so it is as often below -t as above t."""
    for threshold in _COUNT_THRESHOLDS:
        false_count = 1 + np.count_nonzero(counts <= -threshold)
        if false_count <= _MAX_FALSE_DISCOVERY_RATE * np.count_nonzero(counts >= threshold):
            break
    return threshold


def _estimate_mean(
    query: QueryConfig, shares: list[float], noise: float, effective_count: float
) -> QueryRow:
    """The mean is over the devices that have a value, whose share has noise too."""
    low, high = query.bounds
    radius, share = (high - low) / 2, shares[0] * math.sqrt(2)
    min_share = share - _CONFIDENCE_FACTOR * noise * math.sqrt(2)
    if min_share <= 0:
        return QueryRow("mean", low + radius, radius)
    mean = min(max(shares[1] / shares[0], -1.0), 1.0)
    variance = 2 * noise * noise * (1 + mean * mean) / (min_share * min_share)
    variance += (1 - mean * mean) / (effective_count * min(1.0, min_share))
    error_bound = min(_CONFIDENCE_FACTOR * math.sqrt(variance), 1 + abs(mean))
    return QueryRow("mean", low + radius * (1 + mean), radius * error_bound)
