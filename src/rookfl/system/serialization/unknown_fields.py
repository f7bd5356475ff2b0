"""Fields that a later release has added to a record, and that this release must write back."""

from collections.abc import Iterator
from functools import cache
from typing import Any, TypeVar

import msgspec
from msgspec import UNSET, Struct, UnsetType, inspect

Record = TypeVar("Record")
Fields = dict[str, Any]

UNKNOWN_FIELDS_KEY = "unknown_fields"


class ExtensibleRecord(Struct, frozen=True, kw_only=True):
    """Base class of the records that one release may write and another may rewrite.

    A record also keeps the unknown fields of the plain structs in its fields. A struct in a list
    or a dict keeps its unknown fields only if it is an `ExtensibleRecord` itself.
    """

    # A MessagePack list of (path, value).
    unknown_fields: bytes | UnsetType = UNSET


def convert_fields(fields: Fields, record_type: type[Record]) -> Record:
    """Like `msgspec.convert`, but unknown fields are kept. Modifies `fields`."""
    for table, info in _iterate_tables(fields, _get_type_info(record_type)):  # type: ignore[arg-type]
        unknown = list(_remove_unknown_fields(table, info))
        if unknown and issubclass(info.cls, ExtensibleRecord):
            table[UNKNOWN_FIELDS_KEY] = msgspec.msgpack.encode(unknown)
    return msgspec.convert(fields, record_type, str_keys=True)


def export_fields(record: Struct) -> Fields:
    """The inverse of `convert_fields`. The keys of dicts are sorted."""
    fields: Fields = msgspec.to_builtins(record, builtin_types=(bytes,), order="deterministic")
    for table, _ in _iterate_tables(fields, _get_type_info(type(record))):
        if (content := table.pop(UNKNOWN_FIELDS_KEY, None)) is not None:
            for (*parent_keys, key), value in msgspec.msgpack.decode(content):
                parent = table
                for parent_key in parent_keys:
                    # A table that has been removed takes its unknown fields with it.
                    parent = parent.get(parent_key) or {}
                parent[key] = value
    return fields


_get_type_info = cache(inspect.type_info)


def _iterate_tables(value: Any, info: inspect.Type) -> Iterator[tuple[Fields, inspect.StructType]]:
    """Yield the dicts in `value` that represent structs, each before those within it."""
    match info:
        case inspect.UnionType():
            for member in info.types:
                yield from _iterate_tables(value, member)
        case inspect.StructType() if _is_table_of(value, info):
            yield value, info
            for field in info.fields:
                if isinstance(child := value.get(field.encode_name), dict | list | tuple):
                    yield from _iterate_tables(child, field.type)
        case inspect.CollectionType(item_type=item_info) | inspect.DictType(value_type=item_info):
            if _can_have_unknown_fields(item_info) and isinstance(value, dict | list | tuple):
                for item in value.values() if isinstance(value, dict) else value:
                    yield from _iterate_tables(item, item_info)


def _can_have_unknown_fields(info: inspect.Type) -> bool:
    """msgspec drops those of other structs, such as the thousands of entries in a manifest."""
    return isinstance(info, inspect.StructType) and (
        info.forbid_unknown_fields or issubclass(info.cls, ExtensibleRecord)
    )


def _is_table_of(value: object, info: inspect.StructType) -> bool:
    return isinstance(value, dict) and (not info.tag_field or value.get(info.tag_field) == info.tag)


def _remove_unknown_fields(
    table: Fields, info: inspect.StructType
) -> Iterator[tuple[list[str], object]]:
    types = {field.encode_name: field.type for field in info.fields}
    for key in [key for key in table if key not in types and key != info.tag_field]:
        yield [key], table.pop(key)
    for key, field_info in types.items():
        members = field_info.types if isinstance(field_info, inspect.UnionType) else [field_info]
        for member in members:
            if (
                isinstance(member, inspect.StructType)
                and not issubclass(member.cls, ExtensibleRecord)
                and _is_table_of(table.get(key), member)
            ):
                for path, value in _remove_unknown_fields(table[key], member):
                    yield [key, *path], value
