"""The limits that a deployment's `min_quorum` sets on every job (journal/privacy-floor.md)."""

from rookfl.core.config import JobConfig

DEPLOYMENT_MIN_QUORUM = 1000

_MIN_METRIC_GROUP_SIZE = 10


def find_floor_violation(config: JobConfig, min_quorum: int) -> str | None:
    """Return why a round with `config` would reveal too much about single devices."""
    minimums = {
        "quorum": min_quorum,
        "min_metric_group_size": min(min_quorum, _MIN_METRIC_GROUP_SIZE),
    }
    for key, minimum in minimums.items():
        if (value := getattr(config, key)) < minimum:
            return (
                f"{key} is {value}; this deployment requires at least {minimum}, because the "
                f"coordinators' node files set min_quorum = {min_quorum}"
            )
    return None
