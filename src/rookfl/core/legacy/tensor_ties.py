"""The ties that format 5 inferred from the names of equal matrices."""

import re

import numpy as np
from msgspec import UNSET, UnsetType

from rookfl.core.config import JobConfig
from rookfl.core.legacy.rules import get_rules
from rookfl.core.records.manifest import Manifest
from rookfl.core.tensor_ties import TiedGroups, compute_fingerprint
from rookfl.tensors import Metadata, Tensors
from rookfl.tensors.role_inference import Roles, decode_roles, normalize_name

# It matches the result of `normalize_name`, and only the last layer in it.
_EMBEDDING = re.compile(
    r"(emb(d|ed|eds|edder|eddings?)?( (tokens?|in|table|layer|matrix))?|\bwte|^shared|^encoder)"
    r"( ?\d+)?( weights?)?$"
)


def convert_ties(
    config: JobConfig, parent: Manifest, model: Tensors, metadata: Metadata, roles: Roles
) -> TiedGroups | UnsetType:
    """Return `Manifest.inferred_ties` for a child of `parent`, whose model is `model`."""
    if parent.inferred_ties is not UNSET or config.initial_format_version is None:
        return parent.inferred_ties
    return _infer_ties(config, model, metadata, roles)


def find_tied_groups(
    config: JobConfig, model: Tensors, metadata: Metadata, roles: Roles
) -> TiedGroups:
    return _infer_ties(config, model, metadata, roles) if get_rules(config).ties_embeddings else ()


def _infer_ties(config: JobConfig, model: Tensors, metadata: Metadata, roles: Roles) -> TiedGroups:
    """Return the groups of equal trained matrices that have an embedding and another layer."""
    if not (config.privacy or config.secure_aggregation):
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
