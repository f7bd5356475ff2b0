"""The models and changes that a private job refuses."""

from rookfl import tensors
from rookfl.core.config import JobConfig, WhitenedConfig
from rookfl.tensors import InvalidModelError, Tensors

# The state holds 8 bytes per value, and must fit in one request between coordinators.
_MAX_PARAMETER_COUNT = 48_000_000


def check_model(model: Tensors) -> None:
    """Raises `InvalidModelError`."""
    if (count := tensors.count_parameters(tensors.get_schema(model))) > _MAX_PARAMETER_COUNT:
        raise InvalidModelError(
            f"the model has {count} values; the limit with privacy is {_MAX_PARAMETER_COUNT}"
        )


def find_undeclared_start(config: JobConfig) -> str | None:
    """Return why a new job is ambiguous. Either guess would lose many points of accuracy."""
    optimizer = None if config.query else config.optimizer
    if config.privacy and isinstance(optimizer, WhitenedConfig) and optimizer.fine_tune is None:
        return (
            "a private job must declare its start in [optimizer]: fine_tune = false if every "
            "trained tensor is random, or fine_tune = true for a pretrained model or its adapters"
        )
    return None


def find_forbidden_change(previous: JobConfig, config: JobConfig) -> str | None:
    """Return why `config` must not follow `previous` in one job, if it must not."""
    if config.query != previous.query:
        return "query is fixed at creation, because it has one budget; create another query"
    if config.privacy != previous.privacy:
        return (
            "privacy is fixed at creation, because the noise of every version is calibrated to "
            "it; create another job"
        )
    if (config.secure_aggregation is None) != (previous.secure_aggregation is None):
        return (
            "secure_aggregation cannot be added or removed after creation, because it describes "
            "every version of the job; create another job"
        )
    if config.privacy and config.max_example_count != previous.max_example_count:
        return (
            "max_example_count is fixed at creation with privacy, because the noise of earlier "
            "rounds, which later rounds cancel, is calibrated to it"
        )
    return None
