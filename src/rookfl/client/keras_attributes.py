"""Identifies the children of a subclassed Keras layer by their attributes."""

from collections.abc import Iterator

import keras

# In these, Keras and PyTorch list a layer's children in the order of their assignment.
_TRACKING_ATTRIBUTES = frozenset(
    ("_layers", "_modules", "_torch_params", "_trainable_variables", "_non_trainable_variables")
)


def identify_attributes(layer: keras.Layer) -> dict[int, str]:
    """Return a path, such as `.heads.0`, by the `id` of each child layer and variable.

    It is the shortest one, so a backend's container of the layer's attributes never names a child.
    """
    if type(layer).__module__.startswith("keras.") or isinstance(layer, keras.Sequential):
        # No app's assignments decide the order in these.
        return {}
    fields = vars(layer) | vars(layer).get("_modules", {})
    fields = {name: value for name, value in fields.items() if name not in _TRACKING_ATTRIBUTES}
    children = sorted(_iterate_children(fields), reverse=True)
    return {child_id: path for _, path, child_id in children}


def _iterate_children(
    value: object, path: str = "", parent_ids: tuple[int, ...] = ()
) -> Iterator[tuple[int, str, int]]:
    """Yield the depth, the path and the `id` of each layer and variable in `value`."""
    if isinstance(value, keras.Layer | keras.Variable):
        yield len(parent_ids), path.replace("/", "."), id(value)
    elif isinstance(value, list | tuple | dict) and id(value) not in parent_ids:
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            # An app's layer can hold a long list of words.
            if not isinstance(item, str | int | float):
                yield from _iterate_children(item, f"{path}.{key}", (*parent_ids, id(value)))
