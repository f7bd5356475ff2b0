"""Fields that a later release has added to a record, and that this release must write back."""

from collections.abc import Iterator
from functools import cache
from typing import Any, NamedTuple, TypeVar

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
    for table, layout in _iterate_tables(fields, _get_layouts(record_type)):  # type: ignore[arg-type]
        unknown = list(_remove_unknown_fields(table, layout))
        if unknown and layout.is_extensible:
            table[UNKNOWN_FIELDS_KEY] = msgspec.msgpack.encode(unknown)
    return msgspec.convert(fields, record_type, str_keys=True)


def export_fields(record: Struct) -> Fields:
    """The inverse of `convert_fields`. The keys of dicts are sorted."""
    fields: Fields = msgspec.to_builtins(record, builtin_types=(bytes,), order="deterministic")
    for table, _ in _iterate_tables(fields, _get_layouts(type(record))):
        if (content := table.pop(UNKNOWN_FIELDS_KEY, None)) is not None:
            for (*parent_keys, key), value in msgspec.msgpack.decode(content):
                parent = table
                for parent_key in parent_keys:
                    # A table that has been removed takes its unknown fields with it.
                    parent = parent.get(parent_key) or {}
                parent[key] = value
    return fields


class _Layout(NamedTuple):
    """A struct that a value can hold. Derived once, since every node decodes every job's change."""

    # The value is a list or a dict of such structs.
    is_collection: bool
    is_extensible: bool
    tag_field: str | None
    tag: object
    names: frozenset[str | None]
    # By name, for only the fields that can hold a struct.
    children: dict[str, list["_Layout"]]


@cache
def _get_layouts(record_type: type) -> list[_Layout]:
    return _list_layouts(inspect.type_info(record_type))


def _list_layouts(info: inspect.Type) -> list[_Layout]:
    match info:
        case inspect.UnionType():
            return [layout for member in info.types for layout in _list_layouts(member)]
        case inspect.StructType():
            children = {field.encode_name: _list_layouts(field.type) for field in info.fields}
            names = frozenset([*children, info.tag_field])
            children = {name: layouts for name, layouts in children.items() if layouts}
            is_extensible = issubclass(info.cls, ExtensibleRecord)
            return [_Layout(False, is_extensible, info.tag_field, info.tag, names, children)]
        case inspect.CollectionType(item_type=item_info) | inspect.DictType(value_type=item_info):
            if _can_have_unknown_fields(item_info):
                return [layout._replace(is_collection=True) for layout in _list_layouts(item_info)]
    return []


def _can_have_unknown_fields(info: inspect.Type) -> bool:
    """msgspec drops those of other structs, such as the thousands of entries in a manifest."""
    return isinstance(info, inspect.StructType) and (
        info.forbid_unknown_fields or issubclass(info.cls, ExtensibleRecord)
    )


def _iterate_tables(value: Any, layouts: list[_Layout]) -> Iterator[tuple[Fields, _Layout]]:
    """Yield the dicts in `value` that represent structs, each before those within it."""
    for layout in layouts:
        items: Any = [value]
        if layout.is_collection:
            items = value.values() if isinstance(value, dict) else value
        for table in items:
            if _is_table_of(table, layout):
                yield table, layout
                for name, children in layout.children.items():
                    if isinstance(child := table.get(name), (dict, list, tuple)):
                        yield from _iterate_tables(child, children)


def _is_table_of(value: object, layout: _Layout) -> bool:
    tag_field = layout.tag_field
    return isinstance(value, dict) and (not tag_field or value.get(tag_field) == layout.tag)


def _remove_unknown_fields(table: Fields, layout: _Layout) -> Iterator[tuple[list[str], object]]:
    if not layout.names.issuperset(table):
        for key in [key for key in table if key not in layout.names]:
            yield [key], table.pop(key)
    for key, children in layout.children.items():
        for child in children:
            is_plain = not (child.is_collection or child.is_extensible)
            if is_plain and _is_table_of(table.get(key), child):
                for path, value in _remove_unknown_fields(table[key], child):
                    yield [key, *path], value
