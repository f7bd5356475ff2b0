"""Records from which copy an adapter has loaded a tied weight that a model stores twice.

The record follows the model's arrays, so it also applies to a result that the app has built.
"""

import weakref
from collections.abc import Mapping

import numpy as np

from rookfl.tensors import Tensors

# By the `id` of an array that still exists.
_base_names: dict[int, str] = {}


def record_base_names(model: Tensors, base_names: Mapping[str, str]) -> None:
    """`TrainingResult` describes `base_names`."""
    for name, base_name in base_names.items():
        # A NumPy scalar has no weak references.
        if isinstance(array := model[name], np.ndarray):
            if id(array) not in _base_names:
                weakref.finalize(array, _base_names.pop, id(array), None)
            _base_names[id(array)] = base_name


def get_base_names(model: Tensors) -> dict[str, str]:
    return {name: _base_names[id(x)] for name, x in model.items() if id(x) in _base_names}
