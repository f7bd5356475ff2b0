"""Tied embeddings that a model stores under several names (docs/models.md, "Tied weights").

In a plain job, equal deltas keep such copies equal. Privacy noise and the rounding of a secure sum
are independent for each copy. The verifier repeats this inference, so a change needs a new format.
"""

import re
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rookfl.core.config import JobConfig
from rookfl.tensors import Metadata, Tensors
from rookfl.tensors.role_inference import Roles, decode_roles, normalize_name

# Each group has the names of one weight, in ascending order.
TiedGroups = tuple[tuple[str, ...], ...]

# It matches the result of `normalize_name`, and only the last layer in it.
_EMBEDDING = re.compile(
    r"(emb(d|ed|eds|edder|eddings?)?( (tokens?|in|table|layer|matrix))?|\bwte|^shared|^encoder)"
    r"( ?\d+)?( weights?)?$"
)
_FINGERPRINT_STRIDE = 251


def compute_fingerprint(tensor: NDArray[Any]) -> tuple[tuple[int, ...], bytes]:
    """Return a cheap key that the copies of a tensor share."""
    return tensor.shape, tensor.flat[::_FINGERPRINT_STRIDE].tobytes()


def find_tied_groups(
    config: JobConfig, model: Tensors, metadata: Metadata, roles: Roles
) -> TiedGroups:
    """Return the groups of equal trained matrices that have an embedding and another layer.

    Equal values alone are no evidence, because the deep copies of a layer start equal too.
    """
    if not (config.rules.ties_embeddings and (config.privacy or config.secure_aggregation)):
        return ()
    # `save_module` writes both keys, and stores a tied weight once.
    distinct_names = decode_roles(metadata) if metadata.get("format") == "pt" else {}
    candidates: dict[object, list[str]] = {}
    for name in sorted(model.keys() - distinct_names.keys()):
        if roles[name] == "trained" and model[name].ndim == 2:
            candidates.setdefault(compute_fingerprint(model[name]), []).append(name)
    groups = []
    for names in candidates.values():
        embeddings = {name for name in names if _EMBEDDING.search(normalize_name(name))}
        while embeddings and len(names) > 1:
            table = model[min(embeddings)]
            group = tuple(name for name in names if np.array_equal(model[name], table))
            # A constant, such as 0, initializes unrelated layers.
            if not embeddings.issuperset(group) and (table.ravel() != table.flat[:1]).any():
                groups.append(group)
            embeddings -= {min(embeddings), *group}
    return tuple(groups)
