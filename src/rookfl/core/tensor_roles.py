"""The role of each tensor in a job (docs/models.md, "Roles").

Roles follow from the configuration and the base model alone. Every node derives them for each
round, so etcd holds nothing per tensor, and a changed setting applies in full to the next round.
"""

from fnmatch import fnmatchcase

import numpy as np

from rookfl.core.config import JobConfig
from rookfl.core.control_variates import CONTROL_PREFIX, is_control
from rookfl.core.role_inference import ROLES_KEY, Roles, TensorRole, decode_roles, infer_role
from rookfl.core.tensors import (
    InvalidModelError,
    Metadata,
    Tensors,
    decode_tensors,
    get_metadata,
    is_float_tensor,
    matches_any_pattern,
)

ROLE_SETTINGS = ("trained_tensors", "averaged_tensors", "frozen_tensors")


def resolve_roles(config: JobConfig, model: Tensors, metadata: Metadata) -> Roles:
    """Return the roles in ascending order of name. A control is averaged or frozen."""
    if config.format_version < 3:
        return {name: _get_format_2_role(config, name, model) for name in sorted(model)}
    roles = _request_roles(config, model, metadata)
    for name, role in roles.items():
        # Noise would corrupt a counter or a statistic.
        if (config.privacy and role == "averaged") or not np.isfinite(model[name]).all():
            roles[name] = "frozen"
    for name in filter(is_control, model):
        is_used = roles[name.removeprefix(CONTROL_PREFIX)] == "trained"
        roles[name] = "averaged" if is_used else "frozen"
    return dict(sorted(roles.items()))


def decode_model(config: JobConfig, content: bytes) -> tuple[Tensors, Roles]:
    """Return the tensors of a published model, and their roles."""
    model = decode_tensors(content)
    return model, resolve_roles(config, model, get_metadata(content))


def select_tensors(roles: Roles, role: TensorRole) -> tuple[str, ...]:
    return tuple(name for name in roles if roles[name] == role)


def check_roles(config: JobConfig, model: Tensors, metadata: Metadata) -> None:
    """Raise `InvalidModelError` if the file or `config` asks for a role that cannot apply."""
    recorded = decode_roles(metadata)
    for name in sorted(recorded.keys() - model.keys()):
        raise InvalidModelError(f"the model lacks the tensor {name!r} of its metadata {ROLES_KEY}")
    for key, patterns in (
        ("trained_tensors", config.trained_tensors),
        ("frozen_tensors", config.frozen_tensors),
        ("privacy.frozen_tensors", config.privacy.frozen_tensors if config.privacy else ()),
    ):
        for pattern in _find_unused_patterns(patterns, model):
            raise InvalidModelError(f"no tensor matches {pattern!r} of {key}")
    for name, role in _request_roles(config, model, metadata).items():
        tensor = model[name]
        if role != "frozen" and not np.isfinite(tensor).all():
            raise InvalidModelError(
                f"tensor {name!r} has a value that is not finite in float32; "
                "list it in frozen_tensors if it is a constant"
            )
        if config.privacy and role == "averaged" and is_float_tensor(tensor):
            raise InvalidModelError(
                f"tensor {name!r} is averaged, and with privacy a clipped and noised mean cannot "
                "track a statistic; use layer or group normalization, or name it in "
                "frozen_tensors or trained_tensors"
            )
        if config.format_version < 3 and role == "frozen" != _get_format_2_role(
            config, name, model
        ):
            raise InvalidModelError(
                f"tensor {name!r} cannot be frozen until every node is upgraded"
            )
    roles = resolve_roles(config, model, metadata)
    if not any(model[name].size for name in roles if roles[name] != "frozen"):
        raise InvalidModelError("the model has only frozen tensors; name some in trained_tensors")


def list_role_warnings(config: JobConfig, model: Tensors, metadata: Metadata) -> list[str]:
    """Name each tensor whose role is a guess, and each pattern that has no effect."""
    recorded = decode_roles(metadata)
    warnings = [
        f"no tensor matches {pattern!r} of averaged_tensors"
        for pattern in _find_unused_patterns(config.averaged_tensors, model)
    ]
    for name in sorted(model.keys() - recorded.keys()):
        role, hint = infer_role(name, model)
        if hint and not _find_configured_role(config, name, is_parameter=False):
            warnings.append(
                f"tensor {name!r} seems to be {hint}, so it is {role}; "
                f"name it in one of {', '.join(ROLE_SETTINGS)}"
            )
    return warnings


def _request_roles(config: JobConfig, model: Tensors, metadata: Metadata) -> Roles:
    """Apply the job's settings, else the file's record, else the inference. Omits the controls."""
    recorded, roles = decode_roles(metadata), Roles()
    for name in sorted(name for name in model if not is_control(name)):
        inferred = infer_role(name, model).role
        role = recorded.get(name, inferred)
        unfrozen_role = inferred if role == "frozen" else role
        if _find_configured_role(config, name, is_parameter=True) == "trained":
            role = unfrozen_role
        role = _find_configured_role(config, name, unfrozen_role == "trained") or role
        roles[name] = "averaged" if role == "trained" and not is_float_tensor(model[name]) else role
    return roles


def _find_configured_role(config: JobConfig, name: str, is_parameter: bool) -> TensorRole | None:
    """Return the role of the longest matching pattern, and the later role in a tie.

    A wildcard in `trained_tensors` matches only parameters, and not a layer's statistics or masks.
    """
    if config.privacy and matches_any_pattern(name, config.privacy.frozen_tensors):
        return "frozen"
    patterns: dict[TensorRole, tuple[str, ...]] = {
        "trained": config.trained_tensors,
        "averaged": config.averaged_tensors,
        "frozen": config.frozen_tensors,
    }
    matches = {
        (pattern == name, len(pattern.replace("*", ""))): role
        for role in patterns
        for pattern in patterns[role]
        if pattern == name or (fnmatchcase(name, pattern) and (is_parameter or role != "trained"))
    }
    return matches[max(matches)] if matches else None


def _find_unused_patterns(patterns: tuple[str, ...], model: Tensors) -> list[str]:
    return [
        pattern
        for pattern in patterns
        if pattern not in model and not any(fnmatchcase(name, pattern) for name in model)
    ]


def _get_format_2_role(config: JobConfig, name: str, model: Tensors) -> TensorRole:
    is_float, privacy = is_float_tensor(model[name]), config.privacy
    if privacy and (not is_float or matches_any_pattern(name, privacy.frozen_tensors)):
        return "frozen"
    is_averaged = is_control(name) or matches_any_pattern(name, config.averaged_tensors)
    return "averaged" if is_averaged or not is_float else "trained"
