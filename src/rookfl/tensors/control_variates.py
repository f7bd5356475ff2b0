"""Control variates as extra tensors of the model (docs/learning.md, "Drift correction").

A device's delta for a control is its own gradient minus that control. Controls bypass the
optimizer, so each version's control is the mean gradient of the round that published it.
"""

from collections.abc import Iterable

import numpy as np

from rookfl import tensors
from rookfl.tensors import InvalidModelError, Tensors

CONTROL_PREFIX = "rookfl.control/"


def is_control(tensor_name: str) -> bool:
    return tensor_name.startswith(CONTROL_PREFIX)


def check_tensor_names(model: Tensors) -> None:
    for name in filter(is_control, model):
        raise InvalidModelError(f"tensor {name!r} has the reserved prefix {CONTROL_PREFIX!r}")


def add_controls(model: Tensors, trained_tensors: Iterable[str]) -> Tensors:
    """Return `model` with a control of zeros for each of `trained_tensors`."""
    controls = {CONTROL_PREFIX + name: np.zeros_like(model[name]) for name in trained_tensors}
    extended = model | controls
    byte_count = 4 * tensors.count_parameters(tensors.get_schema(extended))
    if byte_count > tensors.MAX_MODEL_BYTES:
        raise InvalidModelError(
            f"with control_variates the model has {byte_count} bytes; "
            f"the limit is {tensors.MAX_MODEL_BYTES}"
        )
    return extended


def split_controls(extended: Tensors) -> tuple[Tensors, Tensors]:
    """Return the model, and its controls under the names of the model's tensors.

    A user's function gets them, so they are in ascending order of name whatever their source.
    """
    names = sorted(extended)
    model = {name: extended[name] for name in names if not is_control(name)}
    controls = {
        name.removeprefix(CONTROL_PREFIX): extended[name] for name in filter(is_control, names)
    }
    return model, controls


def remove_controls(content: bytes) -> bytes:
    """Return the safetensors file `content` with only the model's tensors."""
    model, _ = split_controls(tensors.decode_tensors(content))
    return tensors.encode_tensors(model, tensors.get_metadata(content))


def compute_tensor_digest(content: bytes) -> str:
    """Return the digest of a model without its controls and metadata, or "" if it has neither."""
    model, controls = split_controls(tensors.view_tensors(content))
    if not (controls or tensors.get_metadata(content)):
        return ""
    return tensors.compute_file_digest(model)
