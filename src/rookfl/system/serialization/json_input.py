"""Decoding of values as common JSON libraries and users write them."""

from collections.abc import Container
from typing import Any

MAX_NESTING_DEPTH = 32


def check_nesting_depth(value: object, depth: int = 1) -> None:
    if isinstance(value, dict | list | tuple):
        if depth > MAX_NESTING_DEPTH:
            raise ValueError(f"values are nested over {MAX_NESTING_DEPTH} levels deep")
        for item in value.values() if isinstance(value, dict) else value:
            check_nesting_depth(item, depth + 1)


def convert_whole_floats(value: Any, exempt_keys: Container[str] = ()) -> Any:
    """Return a copy of `value` in which `1e3` is an integer, which a float field accepts too."""
    if isinstance(value, float) and value.is_integer() and abs(value) < 2**53:
        return int(value)
    if isinstance(value, list):
        return [convert_whole_floats(item, exempt_keys) for item in value]
    if isinstance(value, dict):
        return {
            key: item if key in exempt_keys else convert_whole_floats(item, exempt_keys)
            for key, item in value.items()
        }
    return value
