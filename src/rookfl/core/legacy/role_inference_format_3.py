"""The inference of format 3. Its versions must verify, and its jobs keep their roles."""

import re
from collections.abc import Container

import numpy as np
from numpy.typing import NDArray

from rookfl.tensors import Tensors, is_float_tensor
from rookfl.tensors.role_inference import TensorRole, is_mask, normalize_name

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


def infer_role(name: str, model: Tensors) -> TensorRole:
    if is_mask(name, model[name]):
        return "frozen"
    words = normalize_name(name)
    patterns = _STATISTIC, _POSSIBLE_STATISTIC, _POSSIBLE_SCALE, _POSSIBLE_CONSTANT
    is_averaged = any(p.search(words) for p in patterns) or _is_quantization_scale(name, model)
    return "averaged" if is_averaged or not is_float_tensor(model[name]) else "trained"


def restrict_step(
    name: str, role: TensorRole, model: Tensors, step: NDArray[np.float64]
) -> NDArray[np.float64]:
    if (bound := _get_lower_bound(name, role, model)) is None:
        return step
    tensor = model[name]
    is_invalid = tensor + step < bound
    if _get_lower_bound(name, "trained", model) is None:
        # The name is unclear, so a negative value is no variance or scale.
        is_invalid &= tensor >= 0
    # The value keeps its magnitude. That repairs one that format 2 has made negative.
    return np.where(is_invalid, np.abs(tensor) - tensor, step)


def _get_lower_bound(name: str, role: TensorRole, names: Container[str]) -> float | None:
    """Return the smallest valid value of a variance or a quantization scale."""
    words = normalize_name(name)
    # A trained tensor with an unclear name is a parameter, which may have any sign.
    is_averaged = role == "averaged"
    if _is_quantization_scale(name, names) or (is_averaged and _POSSIBLE_SCALE.search(words)):
        return float(np.finfo(np.float32).tiny)
    return 0.0 if _VARIANCE.search(words) and (is_averaged or _STATISTIC.search(words)) else None


def _is_quantization_scale(name: str, names: Container[str]) -> bool:
    prefix, separator, suffix = name.rpartition("scale")
    has_zero_point = bool(separator) and f"{prefix}zero_point{suffix}" in names
    return has_zero_point or _QUANTIZATION_SCALE.search(normalize_name(name)) is not None
