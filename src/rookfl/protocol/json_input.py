"""Decoding of values as common JSON libraries and users write them."""

import codecs
from collections.abc import Container
from typing import Any, TypeVar

import msgspec

from rookfl.protocol.errors import ErrorCode, RefusalError

T = TypeVar("T")

MAX_NESTING_DEPTH = 32


def decode_message(content: bytes | bytearray | memoryview, message_type: type[T], name: str) -> T:
    """In a struct, a null field has its default and `3.0` is an integer."""
    try:
        value = msgspec.json.decode(bytes(content).removeprefix(codecs.BOM_UTF8))
        check_nesting_depth(value)
        if isinstance(value, dict) and hasattr(message_type, "__struct_fields__"):
            fields = {key: item for key, item in value.items() if item is not None}
            value = convert_whole_floats(fields)
        return msgspec.convert(value, message_type)
    except (ValueError, RecursionError) as error:
        raise RefusalError(ErrorCode.INVALID_REQUEST, f"{name} is invalid: {error}") from error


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
