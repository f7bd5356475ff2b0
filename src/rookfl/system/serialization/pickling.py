"""Pickles after which a struct encodes to the same bytes as before.

`omit_defaults` compares by identity. An ordinary pickle copies a default float or string, and
the copy's field is then written, which changes a manifest's digest.
"""

import functools
import pickle
from typing import Any

from msgspec import Struct, structs


class StructPickler(pickle.Pickler):
    def reducer_override(self, value: object) -> Any:
        if not isinstance(value, Struct):
            return NotImplemented
        pairs = zip(_list_defaults(type(value)), structs.astuple(value), strict=True)
        fields = {name: item for (name, default), item in pairs if item is not default}
        return _create_struct, (type(value), fields)


@functools.cache
def _list_defaults(struct_type: type[Struct]) -> list[tuple[str, object]]:
    return [(field.name, field.default) for field in structs.fields(struct_type)]


def _create_struct(struct_type: type[Struct], fields: dict[str, object]) -> Struct:
    return struct_type(**fields)
