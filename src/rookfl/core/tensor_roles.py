"""The role of each tensor in a job (docs/models.md, "Roles").

Roles follow from the configuration and the base model alone. Every node derives them for each
round, so etcd holds nothing per tensor, and a changed setting applies in full to the next round.
"""

from collections import defaultdict
from fnmatch import fnmatchcase

import numpy as np

from rookfl.core.config import JobConfig
from rookfl.core.legacy.upgraded_jobs import has_stored_default_patterns, select_role_inference
from rookfl.core.tensor_ties import check_ties, list_untied_aliases
from rookfl.tensors import (
    InvalidModelError,
    Metadata,
    Tensors,
    decode_tensors,
    get_metadata,
    is_float_tensor,
    matches_any_pattern,
)
from rookfl.tensors.control_variates import CONTROL_PREFIX, is_control
from rookfl.tensors.role_inference import (
    ROLES_KEY,
    Inference,
    Roles,
    TensorRole,
    decode_roles,
    encode_roles,
)

ROLE_SETTINGS = ("trained_tensors", "averaged_tensors", "frozen_tensors")

_MAX_LISTED_NAME_COUNT = 50
_FROZEN_WARNING_SIZE = 2**22


def resolve_roles(config: JobConfig, model: Tensors, metadata: Metadata) -> Roles:
    """Return the roles in ascending order of name. A control is averaged or frozen."""
    roles = _request_roles(config, model, metadata)
    for name, role in roles.items():
        # Noise would corrupt a counter or a statistic.
        if (config.privacy and role == "averaged") or not np.isfinite(model[name]).all():
            roles[name] = "frozen"
    for name in filter(is_control, model):
        is_used = roles[name.removeprefix(CONTROL_PREFIX)] == "trained"
        roles[name] = "averaged" if is_used else "frozen"
    return dict(sorted(roles.items()))


def preserve_roles(config: JobConfig, model: Tensors, metadata: Metadata, roles: Roles) -> Metadata:
    """Record each of `roles` that the new values of `model` would change, as a mask's fill does."""
    inferred = resolve_roles(config, model, metadata)
    changed = {n: role for n, role in roles.items() if inferred[n] != role and not is_control(n)}
    return {**metadata, **encode_roles(decode_roles(metadata) | changed)} if changed else metadata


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
        ("distinct_tensors", config.distinct_tensors),
        ("privacy.frozen_tensors", config.privacy.frozen_tensors if config.privacy else ()),
    ):
        for pattern in _find_unused_patterns(patterns, model):
            raise InvalidModelError(f"no tensor matches {pattern!r} of {key}")
    for name, role in _request_roles(config, model, metadata).items():
        tensor = model[name]
        if role != "frozen" and not np.isfinite(tensor).all():
            raise InvalidModelError(
                f"tensor {name!r} has a value that is not finite in float32; "
                "list it in frozen_tensors if it is a constant, or run one batch before saving "
                "if it is an observer"
            )
        if config.privacy and role == "averaged" and is_float_tensor(tensor):
            raise InvalidModelError(
                f"tensor {name!r} is averaged, and with privacy a clipped and noised mean cannot "
                "track a statistic; use layer or group normalization, or name it in "
                "frozen_tensors or trained_tensors"
            )
    for name, (role, hint) in _find_guessed_roles(config, model, metadata).items():
        if config.privacy and role == "trained":
            raise InvalidModelError(
                f"tensor {name!r} is possibly {hint}, which the noise of a private job would "
                "corrupt; name it in frozen_tensors or trained_tensors"
            )
    roles = resolve_roles(config, model, metadata)
    if not any(model[name].size for name in roles if roles[name] != "frozen"):
        raise InvalidModelError("the model has only frozen tensors; name some in trained_tensors")
    check_ties(config, model, metadata, roles)


def check_changed_roles(config: JobConfig, model: Tensors, metadata: Metadata) -> None:
    """Like `check_roles`. `averaged_tensors` may list the spellings of several frameworks."""
    check_roles(config, model, metadata)
    for name in list_untied_aliases(config, metadata, resolve_roles(config, model, metadata)):
        raise InvalidModelError(
            f"tensor {name!r} shares the memory of another, and the noise of a private job would "
            "separate them; list both in tied_tensors, or create a new job, which stores them once"
        )
    patterns = config.averaged_tensors
    if (
        not has_stored_default_patterns(config)
        and patterns
        and not any(matches_any_pattern(name, patterns) for name in model)
    ):
        raise InvalidModelError(f"no tensor matches {patterns[0]!r} of averaged_tensors")


def list_role_warnings(config: JobConfig, model: Tensors, metadata: Metadata) -> list[str]:
    """Describe guessed roles, patterns that have no effect, and costly frozen tensors."""
    warnings = [
        f"no tensor matches {pattern!r} of averaged_tensors"
        for pattern in _find_unused_patterns(config.averaged_tensors, model)
    ]
    guesses = defaultdict(list)
    for name, inference in _find_guessed_roles(config, model, metadata).items():
        guesses[inference].append(name)
    for (role, hint), names in guesses.items():
        warnings.append(
            f"{_format_names(names)}: possibly {hint}, and will be {role}; "
            f"set the role with one of {', '.join(ROLE_SETTINGS)}"
        )
    roles = resolve_roles(config, model, metadata)
    frozen_tensors = select_tensors(roles, "frozen")
    if (size := sum(model[name].nbytes for name in frozen_tensors)) > _FROZEN_WARNING_SIZE:
        warnings.append(
            f"every download has {size / 1e6:.0f} MB of frozen tensors, which are not quantized; "
            "if devices have their own copy, save the model without them"
        )
    return warnings


def list_unlisted_average_warnings(
    config: JobConfig, model: Tensors, metadata: Metadata
) -> list[str]:
    """For a job file that sets `averaged_tensors`, which up to 0.3.0 was the complete list."""
    names = [
        name
        for name in select_tensors(resolve_roles(config, model, metadata), "averaged")
        if is_float_tensor(model[name]) and _find_configured_role(config, name) != "averaged"
    ]
    message = (
        f"{_format_names(names)}: averaged although averaged_tensors omits them; "
        "name a parameter in trained_tensors"
    )
    return [message] if names else []


def _format_names(names: list[str]) -> str:
    listed = ", ".join(map(repr, names[:_MAX_LISTED_NAME_COUNT]))
    omitted_count = len(names) - _MAX_LISTED_NAME_COUNT
    return f"{listed}, and {omitted_count} more" if omitted_count > 0 else listed


def _find_guessed_roles(
    config: JobConfig, model: Tensors, metadata: Metadata
) -> dict[str, Inference]:
    """Return the unclear tensors whose role neither the job nor the file sets."""
    names = sorted(model.keys() - decode_roles(metadata).keys())
    inferences = {n: select_role_inference(config)(n, model) for n in names if not is_control(n)}
    return {
        name: inference
        for name, inference in inferences.items()
        if inference.hint and not _find_configured_role(config, name)
    }


def _request_roles(config: JobConfig, model: Tensors, metadata: Metadata) -> Roles:
    """Apply the job's settings, else the file's record, else the inference. Omits the controls."""
    recorded, roles = decode_roles(metadata), Roles()
    for name in sorted(name for name in model if not is_control(name)):
        inferred = select_role_inference(config)(name, model).role
        role = recorded.get(name, inferred)
        configured = _find_configured_role(config, name)
        if configured == "trained" and name not in config.trained_tensors:
            # A wildcard unfreezes a layer, and does not turn its statistics into parameters.
            configured = inferred if role == "frozen" else role
        role = configured or role
        roles[name] = "averaged" if role == "trained" and not is_float_tensor(model[name]) else role
    return roles


def _find_configured_role(config: JobConfig, name: str) -> TensorRole | None:
    """Return the role of the longest matching pattern, and the later role in a tie."""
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
        if pattern == name or fnmatchcase(name, pattern)
    }
    return matches[max(matches)] if matches else None


def _find_unused_patterns(patterns: tuple[str, ...], model: Tensors) -> list[str]:
    return [
        pattern
        for pattern in patterns
        if pattern not in model and not any(fnmatchcase(name, pattern) for name in model)
    ]
