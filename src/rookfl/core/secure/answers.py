"""A device's values as the words of a query's sum (journal/queries.md)."""

import bisect
import math
from collections.abc import Iterable, Iterator
from functools import lru_cache
from numbers import Real
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from rookfl.core.config import PositiveInt
from rookfl.core.masking.descriptor import Descriptor, MaskingError
from rookfl.core.records.queries import MAX_CANDIDATE_COUNT, QueryState
from rookfl.core.secure.encoding import EncodedUpdate
from rookfl.core.secure.plans import TaskPlan
from rookfl.core.settings.query import MAX_BIN_COUNT, QueryConfig, Stage
from rookfl.tensors import Tensors, decode_tensors

# With 24 bits each, a report stays below 100 KB.
BUCKET_COUNT = 31_744
# The value count and the bits of a report.
STAGE_SIZES: dict[Stage, tuple[int, int]] = {
    "locate": (BUCKET_COUNT, 24),
    "spell": (BUCKET_COUNT, 24),
    "count": (MAX_CANDIDATE_COUNT, 32),
    "histogram": (MAX_BIN_COUNT, 32),
    "mean": (64, 32),
}
# A device with more distinct words uses a sample, whose values do not round to 0.
MAX_WORD_COUNT = 128

_STATE_TENSOR_NAME = "query_state"

Values = Iterable[str] | Iterable[float]


class AnswerPlan(TaskPlan, frozen=True, kw_only=True, forbid_unknown_fields=True):
    task: Literal["query"]
    # The word for 1. A device's vector has a norm of at most 1.
    unit: Annotated[int, Meta(ge=1, lt=2**31)]
    max_weight: PositiveInt


def encode_query_state(state: QueryState) -> Tensors:
    return {_STATE_TENSOR_NAME: np.frombuffer(msgspec.json.encode(state), np.uint8)}


def decode_query_state(model: Tensors) -> QueryState:
    """Raises `MaskingError` unless `model` is that of a query."""
    try:
        return _decode_state(model[_STATE_TENSOR_NAME].tobytes())
    except (KeyError, msgspec.DecodeError) as error:
        raise MaskingError(f"the model has no valid {_STATE_TENSOR_NAME}: {error}") from error


def read_query_state(model_content: bytes) -> QueryState:
    return decode_query_state(decode_tensors(model_content))


def decode_answer_plan(descriptor: Descriptor) -> AnswerPlan:
    """Raises `MaskingError` unless `descriptor` is that of a query."""
    try:
        plan = msgspec.json.decode(descriptor.plan, type=AnswerPlan)
    except msgspec.DecodeError as error:
        raise MaskingError(f"the descriptor's plan is invalid: {error}") from error
    # The key holders' noise is calibrated to it.
    if plan.max_norm < plan.unit + 1:
        raise MaskingError(f"max_norm is {plan.max_norm:g}, which the plan's words can exceed")
    return plan


def encode_answer(
    descriptor: Descriptor,
    weight: int,
    state: QueryState,
    values: Values,
    generator: np.random.Generator,
) -> EncodedUpdate:
    """Raises `MaskingError` for an unsafe round. No error depends on `values`."""
    plan = decode_answer_plan(descriptor)
    if weight > plan.max_weight:
        raise MaskingError(f"correction is {weight}; max_weight is {plan.max_weight}")
    sizes = descriptor.value_count, descriptor.bits
    if state.round_index not in range(len(state.query.stages)) or sizes != STAGE_SIZES[state.stage]:
        raise MaskingError(f"value_count and bits are {sizes}, which do not fit the query's state")
    vector = create_vector(state, values, generator)
    # Weights could only lower the signal of the stages that search for words.
    factor = 1.0 if state.stage in ("locate", "spell") else weight / plan.max_weight
    # The conversion rounds toward 0, so it lengthens no vector.
    words = (vector * (plan.unit * factor)).astype(np.int32)
    return EncodedUpdate(weight, words, np.zeros(0, np.int64))


def create_vector(
    state: QueryState, values: Values, generator: np.random.Generator
) -> NDArray[np.float64]:
    """Return a vector whose norm is at most 1, whatever `state` and `values` are."""
    query, vector = state.query, np.zeros(STAGE_SIZES[state.stage][0])
    checked, _ = filter_values(query, values)
    if state.stage == "mean":
        if not checked:
            return vector
        low, high = query.bounds
        mean = math.fsum(min(max(value, low), high) for value in checked) / len(checked)
        # Rounding can put the mean outside narrow bounds, above all that of float32 values.
        vector[:2] = 1, 2 * (min(max(mean, low), high) - low) / (high - low) - 1
        return vector / math.sqrt(2)
    if state.stage == "histogram":
        indices = {name: index for index, name in enumerate(query.categories)}
        for value in checked:
            is_text = isinstance(value, str)
            vector[
                indices.get(value, len(indices)) if is_text else bisect.bisect(query.bounds, value)
            ] += 1
        return vector / max(1, len(checked))
    for index, sign in _iterate_word_entries(state, checked, generator):
        vector[index] += sign
    return vector / max(1.0, math.sqrt(np.square(vector).sum()))


def is_collection(values: object) -> bool:
    is_scalar = isinstance(values, str | bytes) or getattr(values, "ndim", None) == 0
    return not is_scalar and isinstance(values, Iterable)


def filter_values(query: QueryConfig, values: Values) -> tuple[list[Any], int]:
    """Return the values that `query` can count, and the number of others, such as NaN.

    Servers choose their type and would see an error, which would reveal that the device has values.
    """
    if not is_collection(values):
        return [], 1
    # NumPy would round a bound to the value's type, so a float16 infinity would not be clipped.
    items = list(map(_convert_scalar, values))
    expected_type = Real if query.bounds else str
    valid_items: list[Any] = [
        item for item in items if isinstance(item, expected_type) and item == item
    ]
    if query.kind == "heavy-hitters":
        valid_items = [item for item in valid_items if _is_valid_word(query, item)]
    return valid_items, len(items) - len(valid_items)


def _convert_scalar(value: Any) -> Any:
    """Return the Python value of a NumPy scalar, or of an array or tensor without dimensions."""
    is_scalar = getattr(value, "ndim", None) == 0 and hasattr(value, "item")
    # The value of a date can be its nanoseconds, and that of a masked element is 0.
    is_number = is_scalar and not isinstance(value, np.datetime64) and value is not np.ma.masked
    return value.item() if is_number else value


def _is_valid_word(query: QueryConfig, word: str) -> bool:
    content = word.encode(errors="ignore")
    # A lone surrogate has no UTF-8 encoding.
    return 0 < len(content) <= query.max_word_size and content.decode() == word


def mix_bits(state: Any, value: Any) -> Any:
    """Return the hash of two 32-bit integers. It works on NumPy arrays and in Numba too."""
    mixed = ((state ^ value) + 0x9E3779B9) & 0xFFFFFFFF
    mixed = ((mixed ^ (mixed >> 16)) * 0x21F0AAAD) & 0xFFFFFFFF
    mixed = ((mixed ^ (mixed >> 15)) * 0x735A2D97) & 0xFFFFFFFF
    return mixed ^ (mixed >> 15)


def compute_bucket(seed: int, word: bytes) -> int:
    for byte in word:
        seed = mix_bits(seed, byte)
    return seed % BUCKET_COUNT


def iterate_spelling(seed: int, round_index: int, word: bytes) -> Iterator[tuple[int, int]]:
    """Yield an index and a sign for each byte. They depend on the bucket and the earlier bytes."""
    bucket, prefix_hash = compute_bucket(seed, word), seed
    for byte in word:
        code = mix_bits(mix_bits(prefix_hash, bucket), round_index)
        yield ((code >> 1) + byte) % BUCKET_COUNT, 1 - 2 * (code & 1)
        prefix_hash = mix_bits(prefix_hash, byte)


def _iterate_word_entries(
    state: QueryState, values: list[str], generator: np.random.Generator
) -> Iterator[tuple[int, int]]:
    seed, words = state.seed, sorted(set(values))
    if state.stage == "count":
        listed = {word: index for index, word in enumerate(state.words)}
        words = [word for word in words if word in listed]
    else:
        buckets = range(BUCKET_COUNT) if state.buckets is None else set(state.buckets)
        words = [word for word in words if compute_bucket(seed, word.encode()) in buckets]
    for index in generator.permutation(len(words))[:MAX_WORD_COUNT]:
        if state.stage == "count":
            yield listed[words[index]], 1
        elif state.stage == "locate":
            yield compute_bucket(seed, words[index].encode()), 1
        else:
            yield from iterate_spelling(seed, state.round_index, words[index].encode())


# The devices of a simulator process share it.
@lru_cache(maxsize=2)
def _decode_state(content: bytes) -> QueryState:
    return msgspec.json.decode(content, type=QueryState)
