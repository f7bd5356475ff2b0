"""What a model file reveals of its tensors' roles: recorded ones, names and values.

The verifier repeats this inference, so a change to it needs a new stored format.
"""

import re
from collections.abc import Mapping
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from rookfl.tensors import InvalidModelError, Metadata, Tensors, is_float_tensor

TensorRole = Literal["trained", "averaged", "frozen"]
Roles = dict[str, TensorRole]

# The metadata key of a JSON object from tensor name to role.
ROLES_KEY = "rookfl.roles"

# -10,000 in bfloat16. No conventional mask fill is closer to 0.
_MAX_MASK_FILL = -9984
_MIN_MASKED_FRACTION = 1 / 8

# The patterns match the result of `normalize_name`.
_STATISTIC = re.compile(
    r"\b(running|moving|ema) (mean|var|variance|std|stddev)$"  # PyTorch, Keras, MXNet
    r"|\bbatch stats\b"  # Flax
    r"|\bbatch norm(\dd)? \d+ w [12]$"  # Paddle
    r"|\b(mean|var) ema (average|hidden)$"  # Haiku
    r"|\bbatch normalization( \d+)? vars [23]$"  # Keras 3's weight files
    r"|\b(cluster size|embed avg|ema w)$"  # The moving averages of a vector quantizer
    r"|(observer|post process|fake quant|quantizer) +(min val|max val|amax)$"
    # Flax NNX, Paddle and Keras's `Normalization`
    r"|(\bbn\d*|norm(alization)?\d*)( \d+)? +(mean|var|variance)$|  (mean|variance)$"
)
_VARIANCE = re.compile(
    r"(?<!log )\b(var|variance|std|stddev)( ema (average|hidden))?$|\bbatch norm(\dd)? \d+ w 2$"
    r"|\bbatch normalization( \d+)? vars 3$|\bcluster size$"
)
_QUANTIZATION_SCALE = re.compile(r"\bfake ?quant(ize)? scale$|\babsmax$")
_CONSTANT = re.compile(r"\b(masked bias|position ids|inv freq|(cos|sin) cached)$")
_POSSIBLE_CONSTANT = re.compile(r"\b(mask|pe|pos(itional)? (encoding|table))$")
# Models also give these names to parameters.
_UNCLEAR_NAMES = {
    "a statistic": re.compile(r"(?<!log )\b(mean|var|variance|std|stddev|min val|max val|amax)$"),
    # Flax and Haiku call the gain of a normalization layer `scale`.
    "a quantization scale": re.compile(
        r"^(?!.*(norm|\b([bgl]n\d*|params)\b|(log|logit|layer) scale)).*\bscales?( inv)?$"
    ),
    "a constant": _POSSIBLE_CONSTANT,
}


class Inference(NamedTuple):
    role: TensorRole
    # What the tensor may be, if its role is unclear.
    hint: str | None = None


def encode_roles(roles: Mapping[str, TensorRole]) -> dict[str, str]:
    """Return the safetensors metadata that records `roles`."""
    return {ROLES_KEY: msgspec.json.encode(dict(roles), order="sorted").decode()}


def decode_roles(metadata: Metadata) -> Roles:
    try:
        return msgspec.json.decode(metadata.get(ROLES_KEY, "{}"), type=Roles)
    except msgspec.DecodeError as error:
        raise InvalidModelError(
            f"the model's metadata {ROLES_KEY} is invalid ({error}); expected a JSON object from "
            "tensor name to trained, averaged or frozen"
        ) from error


def infer_role(name: str, model: Tensors) -> Inference:
    """A tensor whose name is unclear is trained like any other, and has a hint."""
    if not is_float_tensor(model[name]):
        return Inference("averaged")
    if is_mask(name, model[name]):
        return Inference("frozen", "a constant mask")
    words = normalize_name(name)
    if _STATISTIC.search(words) or _CONSTANT.search(words) or _is_quantization_scale(name, model):
        return Inference("averaged")
    hints = (hint for hint, pattern in _UNCLEAR_NAMES.items() if pattern.search(words))
    return Inference("trained", next(hints, None))


def infer_buffer_role(name: str, tensor: NDArray[Any]) -> TensorRole:
    """Return the role of a tensor that is known to have no gradient."""
    words = normalize_name(name)
    is_constant = _CONSTANT.search(words) or _POSSIBLE_CONSTANT.search(words)
    is_frozen = is_constant or is_mask(name, tensor) or not np.isfinite(tensor).all()
    return "frozen" if is_frozen else "averaged"


def is_statistic(name: str) -> bool:
    return _STATISTIC.search(normalize_name(name)) is not None


def get_lower_bound(name: str, role: TensorRole, model: Tensors) -> float | None:
    """Return the smallest valid value of an averaged variance or quantization scale."""
    # A negative value shows that the tensor is neither, whatever its name.
    if role != "averaged" or (model[name] < 0).any():
        return None
    if _is_quantization_scale(name, model):
        return float(np.finfo(np.float32).tiny)
    return 0.0 if _VARIANCE.search(normalize_name(name)) else None


def is_mask(name: str, tensor: NDArray[Any]) -> bool:
    """Detect an additive attention mask, and a triangular matrix of ones."""
    if tensor.size == 0 or not is_float_tensor(tensor):
        return False
    minimum = tensor.min()
    if minimum <= _MAX_MASK_FILL:
        is_filled = np.count_nonzero(tensor == minimum) >= _MIN_MASKED_FRACTION * tensor.size
        return "mask" in name.lower() or bool(is_filled and tensor.ndim > 1)
    if minimum != 0 or tensor.ndim < 2 or min(tensor.shape[-2:]) < 3 or tensor.flat[0] > 1:
        return False
    lower = np.tri(tensor.shape[-2], tensor.shape[-1], dtype=bool)
    return bool((tensor == lower).all() or (tensor == ~lower).all())


def _is_quantization_scale(name: str, model: Tensors) -> bool:
    """The word `scale` alone is no evidence. A zero point or an integer weight beside it is."""
    prefix, separator, suffix = name.rpartition("scale")
    weight = model.get(prefix[:-1]) if prefix.endswith("_") else None
    has_integer_weight = weight is not None and not is_float_tensor(weight)
    if separator and (has_integer_weight or f"{prefix}zero_point{suffix}" in model):
        return True
    return _QUANTIZATION_SCALE.search(normalize_name(name)) is not None


def normalize_name(name: str) -> str:
    """Return the lowercase name with spaces for separators, and without a variable's suffix."""
    # Only the end of a name matters, and the limit bounds the time of every pattern.
    stem = re.sub(r":\d+$|[./]value$|/\.attributes/variable_value$", "", name[-256:].lower())
    return re.sub(r"[^a-z0-9]", " ", stem)
