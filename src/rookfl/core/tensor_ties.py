"""Weights that a model stores under several names (docs/models.md, "Tied weights").

Without privacy, equal deltas keep such copies equal. Privacy noise is independent for each copy,
and hides whether their deltas are equal, so a private job needs a declaration.
"""

import json
from collections import Counter
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from rookfl.core.config import JobConfig
from rookfl.tensors import InvalidModelError, Metadata, Tensors, matches_any_pattern
from rookfl.tensors.role_inference import Roles, decode_roles, encode_roles

# Each group has the names of one weight, in ascending order.
TiedGroups = tuple[tuple[str, ...], ...]

TIE_SETTINGS = ("tied_tensors", "distinct_tensors")

# The metadata key of a JSON object from a tensor's name to that of the tensor with its memory.
_ALIASES_KEY = "rookfl.aliases.v1"
_FINGERPRINT_STRIDE = 251
_MAX_LISTED_GROUP_COUNT = 20


def compute_fingerprint(tensor: NDArray[Any]) -> tuple[tuple[int, ...], bytes]:
    """Return a cheap key that the copies of a tensor share."""
    return tensor.shape, tensor.flat[::_FINGERPRINT_STRIDE].tobytes()


def list_tied_groups(config: JobConfig, roles: Roles, inferred: TiedGroups = ()) -> TiedGroups:
    """Return the trained ties. A declaration replaces each `inferred` group that it mentions."""
    patterns = *config.distinct_tensors, *(name for group in config.tied_tensors for name in group)
    kept = [
        group
        for group in inferred
        if not any(name in patterns or matches_any_pattern(name, patterns) for name in group)
    ]
    groups = (
        tuple(sorted(name for name in group if roles.get(name) == "trained"))
        for group in (*config.tied_tensors, *kept)
    )
    return tuple(group for group in groups if len(group) > 1)


def encode_aliases(owners: dict[str, str]) -> Metadata:
    """Return the metadata that records which tensors are views of which."""
    return {_ALIASES_KEY: json.dumps(owners, sort_keys=True)} if owners else {}


def decode_aliases(metadata: Metadata) -> dict[str, str]:
    """Return the argument of `encode_aliases`. Raises `InvalidModelError`."""
    try:
        return msgspec.json.decode(metadata.get(_ALIASES_KEY, "{}"), type=dict[str, str])
    except msgspec.DecodeError as error:
        raise InvalidModelError(
            f"the model's metadata {_ALIASES_KEY} is invalid: {error}"
        ) from None


def list_untied_aliases(config: JobConfig, metadata: Metadata, roles: Roles) -> list[str]:
    """Return the recorded views that a private job's noise would separate from their owners."""
    if not config.privacy:
        return []
    return [
        name
        for name, owner in decode_aliases(metadata).items()
        if roles.get(name) == roles.get(owner) == "trained"
        and not any(name in group and owner in group for group in config.tied_tensors)
    ]


def remove_untied_aliases(
    config: JobConfig, model: Tensors, metadata: Metadata, roles: Roles
) -> tuple[Tensors, Metadata]:
    """Return a model that has each shared weight once. An adapter loads it into every view."""
    if not (names := set(list_untied_aliases(config, metadata, roles))):
        return model, metadata
    recorded = {name: role for name, role in decode_roles(metadata).items() if name not in names}
    kept = {name: tensor for name, tensor in model.items() if name not in names}
    return kept, {**metadata, **encode_roles(recorded)}


def check_ties(config: JobConfig, model: Tensors, metadata: Metadata, roles: Roles) -> None:
    """Raise `InvalidModelError` for a tie that cannot hold, or that a private job must declare."""
    tied_counts = Counter(name for group in config.tied_tensors for name in group)
    for name, count in tied_counts.items():
        if name not in model:
            raise InvalidModelError(f"the model lacks the tensor {name!r} of tied_tensors")
        if count > 1:
            raise InvalidModelError(f"tied_tensors lists {name!r} {count} times; expected once")
    for first, *names in config.tied_tensors:
        for name in names:
            if roles[name] != roles[first] or not np.array_equal(model[name], model[first]):
                raise InvalidModelError(
                    f"tied_tensors groups {first!r} and {name!r}, whose values or roles differ"
                )
    if not config.privacy:
        return
    # `save_module` writes both keys, and stores a tied weight once or records its aliases.
    declared = {*tied_counts, *(decode_roles(metadata) if metadata.get("format") == "pt" else ())}
    declared.update(config.distinct_tensors)
    undeclared = [
        group
        for group in _find_equal_groups(model, roles)
        if not all(n in declared or matches_any_pattern(n, config.distinct_tensors) for n in group)
    ]
    if undeclared:
        raise InvalidModelError(
            f"{len(undeclared)} group(s) of trained tensors are equal, and the noise of a private "
            "job would separate the copies of a shared weight; list each shared weight's names in "
            "tied_tensors, and separate weights in distinct_tensors: "
            f"{json.dumps(undeclared[:_MAX_LISTED_GROUP_COUNT])}"
        )


def _find_equal_groups(model: Tensors, roles: Roles) -> list[list[str]]:
    """Omit constant tensors, because a value such as 0 initializes unrelated layers."""
    candidates: dict[object, list[list[str]]] = {}
    for name, tensor in sorted(model.items()):
        if roles[name] == "trained" and tensor.size and tensor.min() < tensor.max():
            groups = candidates.setdefault(compute_fingerprint(tensor), [])
            group = next((item for item in groups if np.array_equal(model[item[0]], tensor)), [])
            if not group:
                groups.append(group)
            group.append(name)
    return [group for groups in candidates.values() for group in groups if len(group) > 1]
