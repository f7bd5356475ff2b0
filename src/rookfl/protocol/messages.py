"""Decoding of the JSON body of a request."""

import codecs
from typing import TypeVar

import msgspec

from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.system.serialization.json_input import check_nesting_depth, convert_whole_floats

T = TypeVar("T")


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
