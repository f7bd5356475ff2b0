"""The metadata that identifies the layers of a Keras model whose tensor names are only numbered.

An app gets a model's tensors without its file, so the record follows the decoded arrays.
"""

import weakref

from rookfl.tensors import Metadata, Tensors

# The metadata key of a JSON object from tensor name to a name that is independent of any order.
LAYER_NAMES_KEY = "rookfl.layer_names.v1"

# By the `id` of an array that still exists.
_texts: dict[int, str] = {}


def record_layer_names(model: Tensors, metadata: Metadata) -> None:
    """An empty value means that the file of the arrays is unknown, and so they get no record."""
    if text := metadata.get(LAYER_NAMES_KEY, "{}"):
        for array in model.values():
            _texts[id(array)] = text
            weakref.finalize(array, _texts.pop, id(array), None)


def get_layer_names(model: Tensors) -> str | None:
    """Return the JSON object of the file that `model` was decoded from, if that is known."""
    return next((_texts[id(array)] for array in model.values() if id(array) in _texts), None)
