"""What a model file reveals of its tensors' roles: recorded ones, names and values.

The verifier repeats this inference, so a change to it needs a new stored format.
"""

import re
from collections.abc import Container, Mapping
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

# The patterns match the result of `_normalize_name`.
_STATISTIC = re.compile(
    r"\b(running|moving|ema) (mean|var|variance|std|stddev)$"  # PyTorch, Keras, MXNet
    r"|\bbatch stats\b"  # Flax
    r"|  (mean|variance)$|\bbatch norm(\dd)? \d+ w [12]$"  # Paddle's `._mean` and `.w_1`
    r"|\b(mean|var) ema (average|hidden)$"  # Haiku
    r"|\bbatch normalization( \d+)? vars [23]$"  # Keras 3's weight files
    r"|\b(cluster size|embed avg|ema w)$"  # The moving averages of a vector quantizer
    r"|\b(min val|max val|amax)$"  # Quantization observers
)
_POSSIBLE_STATISTIC = re.compile(r"(?<!log )\b(mean|var|variance|std|stddev)$")
_VARIANCE = re.compile(
    r"(?<!log )\b(var|variance|std|stddev)( ema (average|hidden))?$|\bbatch norm(\dd)? \d+ w 2$"
    r"|\bbatch normalization( \d+)? vars 3$|\bcluster size$"
)
_QUANTIZATION_SCALE = re.compile(
    r"\b(weight|kernel|input|output|act|activation) scale( inv)?$|quant.*\bscales?$|\babsmax$"
)
# Flax and Haiku call the gain of a normalization layer `scale`.
_POSSIBLE_SCALE = re.compile(
    r"^(?!.*(norm|\b([bgl]n\d*|params)\b|(logit|layer) scale)).*\bscales?$"
)
_POSSIBLE_CONSTANT = re.compile(
    r"\b(mask|masked bias|pe|pos(itional)? (encoding|table)|position ids"
    r"|inv freq|(cos|sin) cached)$"
)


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
    """An unclear tensor is averaged, which keeps a constant exact and still trains a parameter."""
    if not is_float_tensor(model[name]):
        return Inference("averaged")
    if is_mask(name, model[name]):
        return Inference("frozen", "a constant mask")
    words = _normalize_name(name)
    if _STATISTIC.search(words) or _is_quantization_scale(name, model):
        return Inference("averaged")
    for pattern, hint in (
        (_POSSIBLE_STATISTIC, "a statistic"),
        (_POSSIBLE_SCALE, "a quantization scale"),
        (_POSSIBLE_CONSTANT, "a constant"),
    ):
        if pattern.search(words):
            return Inference("averaged", hint)
    return Inference("trained")


def infer_buffer_role(name: str, tensor: NDArray[Any]) -> TensorRole:
    """Return the role of a tensor that is known to have no gradient."""
    is_constant = _POSSIBLE_CONSTANT.search(_normalize_name(name)) or is_mask(name, tensor)
    return "frozen" if is_constant or not np.isfinite(tensor).all() else "averaged"


def get_lower_bound(name: str, role: TensorRole, names: Container[str]) -> float | None:
    """Return the smallest valid value of a variance or a quantization scale."""
    words = _normalize_name(name)
    # A trained tensor with an unclear name is a parameter, which may have any sign.
    is_averaged = role == "averaged"
    if _is_quantization_scale(name, names) or (is_averaged and _POSSIBLE_SCALE.search(words)):
        return float(np.finfo(np.float32).tiny)
    return 0.0 if _VARIANCE.search(words) and (is_averaged or _STATISTIC.search(words)) else None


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


def _is_quantization_scale(name: str, names: Container[str]) -> bool:
    prefix, separator, suffix = name.rpartition("scale")
    has_zero_point = bool(separator) and f"{prefix}zero_point{suffix}" in names
    return has_zero_point or _QUANTIZATION_SCALE.search(_normalize_name(name)) is not None


def _normalize_name(name: str) -> str:
    """Return the lowercase name with spaces for separators, and without a variable's suffix."""
    # Only the end of a name matters, and the limit bounds the time of every pattern.
    stem = re.sub(r":\d+$|[./]value$|/\.attributes/variable_value$", "", name[-256:].lower())
    return re.sub(r"[^a-z0-9]", " ", stem)
