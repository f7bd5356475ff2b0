"""A device's part in a query's round: the app supplies values, which leave it only masked."""

import asyncio
import inspect
from collections.abc import Awaitable, Callable
from typing import Any

import numpy as np

from rookfl.client.results import UNSAFE_ASSIGNMENT, DeviceRefusalError
from rookfl.client.training import Update
from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.records.queries import QueryState
from rookfl.core.secure.answers import (
    Values,
    encode_answer,
    filter_values,
    is_collection,
    read_query_state,
)
from rookfl.core.settings.query import QueryConfig
from rookfl.protocol.device import Assignment

# None declines, which the servers see. A device without values should return an empty list.
QueryFunction = Callable[[QueryConfig], Values | Awaitable[Values | None] | None]


def collect_values(get_values: QueryFunction, query: QueryConfig) -> Any:
    """Call `get_values`, and iterate a generator or a cursor on the thread that created it."""
    result: Any = get_values(query)
    return list(result) if is_collection(result) and not inspect.isawaitable(result) else result


async def compute_answer(
    get_values: QueryFunction, model_content: bytes, assignment: Assignment
) -> tuple[Update | None, int]:
    """Return the answer, or None if `get_values` declines, and the number of invalid values."""
    try:
        state = read_query_state(model_content)
    except MaskingError as error:
        raise DeviceRefusalError(UNSAFE_ASSIGNMENT, str(error)) from error
    returned = await asyncio.to_thread(collect_values, get_values, state.query)
    values = await returned if inspect.isawaitable(returned) else returned
    if values is None:
        return None, 0
    valid_values, invalid_value_count = filter_values(state.query, values)
    return create_answer(state, valid_values, assignment), invalid_value_count


def create_answer(state: QueryState, values: Values, assignment: Assignment) -> Update:
    try:
        if not (secure := assignment.secure):
            raise MaskingError(f"job {assignment.job_id!r} has no secure aggregation")
        arguments = secure.descriptor, secure.correction, state, values
        # The example count would reveal how many values the device has.
        return Update(b"", 1, words=encode_answer(*arguments, np.random.default_rng()))
    except MaskingError as error:
        raise DeviceRefusalError(UNSAFE_ASSIGNMENT, str(error)) from error
