"""The tensors of a private job that `fine_tune = false` has declared random in version 0.

The manifests store them, because a rollback or a new trained tensor discards the optimizer's state.
"""

from msgspec import UNSET, UnsetType

from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import Manifest
from rookfl.core.settings.optimizer import WhitenedConfig
from rookfl.core.tensor_roles import decode_model, select_tensors
from rookfl.tensors import Tensors


def advance_random_tensors(
    config: JobConfig, parent: Manifest, model: bytes, state: Tensors | None = None
) -> tuple[str, ...] | UnsetType:
    """Return `Manifest.random_tensors` for a child of `parent`, whose optimizer left `state`."""
    if not (config.privacy and config.rules.stores_random_tensors):
        return UNSET
    if _get_fine_tune(config):
        return ()
    if 0 in (parent.version, parent.rollback_version):
        return _list_trained_tensors(config, model) if _get_fine_tune(config) is False else ()
    if parent.random_tensors is not UNSET:
        return parent.random_tensors
    # `parent` has an earlier format.
    if state and "fine_tune" in state:
        return () if state["fine_tune"][0] else _list_trained_tensors(config, model)
    # An earlier restart of the optimizer may have added a pretrained tensor.
    if _get_fine_tune(parent.config) is False and parent.optimizer_step_count == parent.version:
        return _list_trained_tensors(parent.config, model)
    return ()


def _get_fine_tune(config: JobConfig) -> bool | None:
    return config.optimizer.fine_tune if isinstance(config.optimizer, WhitenedConfig) else None


def _list_trained_tensors(config: JobConfig, model: bytes) -> tuple[str, ...]:
    _, roles = decode_model(config, model)
    return tuple(sorted(select_tensors(roles, "trained")))
