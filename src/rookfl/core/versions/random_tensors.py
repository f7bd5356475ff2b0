"""The tensors of a private job that `fine_tune = false` has declared random in version 0.

The manifests store them, because a rollback or a new trained tensor discards the optimizer's state.
"""

from msgspec import UNSET, UnsetType

from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import Manifest
from rookfl.core.settings.optimizer import WhitenedConfig
from rookfl.core.tensor_roles import decode_model, select_tensors
from rookfl.tensors import view_tensors


def advance_random_tensors(
    config: JobConfig, parent: Manifest, model: bytes, optimizer_state: bytes | None
) -> tuple[str, ...] | UnsetType:
    """Return `Manifest.random_tensors` for a round that trains `model`, which is `parent`'s."""
    is_initial = parent.model_digest == get_initial_model_digest(config, parent)
    if not is_initial:
        return inherit_random_tensors(config, parent, model, optimizer_state)
    return _list_trained_tensors(config, model) if _get_fine_tune(config) is False else ()


def inherit_random_tensors(
    config: JobConfig, parent: Manifest, model: bytes, optimizer_state: bytes | None
) -> tuple[str, ...] | UnsetType:
    """Return those of `parent`, whose `optimizer_digest` has the blob `optimizer_state`."""
    if not config.privacy:
        return UNSET
    if _get_fine_tune(config):
        return ()
    if parent.random_tensors is not UNSET:
        return parent.random_tensors
    # In an earlier format, only the state shows whether `fine_tune = false` was in effect.
    state = view_tensors(optimizer_state) if optimizer_state else {}
    is_whitened = isinstance(parent.config.optimizer, WhitenedConfig)
    if is_whitened and "fine_tune" in state and not state["fine_tune"][0]:
        return _list_trained_tensors(parent.config, model)
    return ()


def restrict_random_tensors(
    inherited_names: tuple[str, ...] | UnsetType, restored_names: tuple[str, ...] | UnsetType
) -> tuple[str, ...] | UnsetType:
    """Remove the tensors that were declared random only in versions that a rollback discards."""
    if inherited_names is UNSET or restored_names is UNSET:
        return inherited_names
    return tuple(sorted({*inherited_names} & {*restored_names}))


def get_legacy_state_digest(config: JobConfig, parent: Manifest) -> str | None:
    """Return `parent.optimizer_digest` if `inherit_random_tensors` needs its blob."""
    is_needed = config.privacy and parent.random_tensors is UNSET
    return parent.optimizer_digest if is_needed and not _get_fine_tune(config) else None


def get_initial_model_digest(config: JobConfig, parent: Manifest) -> str | UnsetType:
    """Return `Manifest.initial_model_digest` for a child of `parent`."""
    if not config.privacy:
        return UNSET
    is_initial = 0 in (parent.version, parent.rollback_version)
    return parent.model_digest if is_initial else parent.initial_model_digest


def _get_fine_tune(config: JobConfig) -> bool | None:
    return config.optimizer.fine_tune if isinstance(config.optimizer, WhitenedConfig) else None


def _list_trained_tensors(config: JobConfig, model: bytes) -> tuple[str, ...]:
    _, roles = decode_model(config, model)
    return tuple(sorted(select_tensors(roles, "trained")))
