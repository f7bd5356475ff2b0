"""Adds the user's keys and the allowed values to msgspec's validation errors."""

import bisect
import copy
import json
import re
from typing import Any

import msgspec
from msgspec import inspect

from rookfl.system.serialization.unknown_fields import UNKNOWN_FIELDS_KEY


def explain_validation_error(table: object, config_type: type, message: str, **options: Any) -> str:
    """`message` is the error of `msgspec.convert(table, config_type, **options)`."""
    table = copy.deepcopy(table)

    def find_invalid_key(mapping: dict[str, Any]) -> str:
        """Return the last key of the shortest prefix of `mapping` that reproduces `message`."""
        items = list(mapping.items())

        def reproduces_error(last_index: int) -> bool:
            mapping.clear()
            mapping.update(items[: last_index + 1])
            try:
                msgspec.convert(table, config_type, **options)
            except msgspec.ValidationError as error:
                return str(error) == message
            return False

        key, value = items[bisect.bisect_left(range(len(items) - 1), True, key=reproduces_error)]
        mapping.clear()
        mapping[key] = value
        return key

    choices = _format_choices(config_type, message)
    location = re.fullmatch(r"(.*) - at (`key` in )?`\$([^`]*)`", message, re.DOTALL)
    if location is None:
        return message + choices
    cause, is_key_error, path = location.groups()
    value: Any = table
    steps = []
    for name, index in re.findall(r"\.(\w+)|\[(\d+|\.\.\.)\]", path):
        key: Any = name or (find_invalid_key(value) if index == "..." else int(index))
        steps.append(_format_step(key))
        value = value[key] if isinstance(value, dict | list | tuple) else None
    if is_key_error:
        cause = f"the key {find_invalid_key(value)!r} is invalid: {cause}"
    return f"{cause} - at `${''.join(steps)}`{choices}"


def _format_step(key: str | int) -> str:
    if isinstance(key, int):
        return f"[{key}]"
    return f".{key}" if re.fullmatch(r"[\w-]+", key) else f".{json.dumps(key)}"


def _format_choices(config_type: type, message: str) -> str:
    """Return the keys or values that are allowed where msgspec's `message` reports a wrong one."""
    types = [inspect.type_info(config_type)]
    for key in re.findall(r"\.(\w+)", message.partition(" - at `$")[2]):
        tables = [table for parent in types for table in _list_tables(parent)]
        types = [field.type for table in tables for field in table.fields if field.name == key]
        if tags := [str(table.tag) for table in tables if table.tag_field == key]:
            types = [inspect.LiteralType(tuple(tags))]
    choices: list[object] = []
    for candidate in types:
        if isinstance(candidate, inspect.LiteralType):
            choices += candidate.values
        elif isinstance(candidate, inspect.EnumType):
            choices += [member.value for member in candidate.cls]
        elif "unknown field" in message:
            choices += [field.name for table in _list_tables(candidate) for field in table.fields]
    choices = [choice for choice in choices if choice != UNKNOWN_FIELDS_KEY]
    return f"; allowed: {', '.join(map(str, dict.fromkeys(choices)))}" if choices else ""


def _list_tables(info: inspect.Type) -> list[inspect.StructType]:
    if isinstance(info, inspect.UnionType):
        return [table for member in info.types for table in _list_tables(member)]
    if isinstance(info, inspect.CollectionType):
        return _list_tables(info.item_type)
    if isinstance(info, inspect.DictType):
        return _list_tables(info.value_type)
    return [info] if isinstance(info, inspect.StructType) else []
