"""The checks of a new job's settings, and of a change to them."""

from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec import structs

from rookfl.core.aggregation.precision import find_precision_violation
from rookfl.core.config import JobConfig
from rookfl.core.privacy.floor import PrivacyFloor, find_floor_violation
from rookfl.core.privacy.rules import (
    find_forbidden_change,
    find_undeclared_start,
)
from rookfl.core.records.evaluation import find_unresolved_range
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.release_routes import list_release_routes
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.job_config import change_job_config, compute_changes
from rookfl.storage.state.snapshot import Snapshot
from rookfl.system.serialization.config_files import ConfigError

# Every transition of a round writes the configuration.
MAX_CONFIG_SIZE = 16 * 1024


def change_settings(job: Job, changes: Mapping[str, Any], floor: PrivacyFloor) -> Job:
    """Return `job` with the JSON merge patch `changes` pending. Raises `RefusalError`."""
    refuse_stopped_job(job)
    try:
        config = change_job_config(job.next_config or job.config, changes)
    except (ConfigError, ValueError) as error:
        raise RefusalError(ErrorCode.INVALID_CONFIG, str(error)) from error
    _check_config(config, floor)
    if "metrics" in changes and (reason := find_unresolved_range(config)):
        raise RefusalError(ErrorCode.INVALID_CONFIG, reason)
    if reason := find_forbidden_change(job.config, config):
        raise RefusalError(ErrorCode.INVALID_CONFIG, reason)
    # An earlier release may have accepted the job with such settings.
    for find_violation in (find_undeclared_start, find_precision_violation):
        if (reason := find_violation(config)) and not find_violation(job.config):
            raise RefusalError(ErrorCode.INVALID_CONFIG, reason)
    if config.max_version and job.numbering.is_skipped(config.max_version):
        message = (
            f"max_version is {config.max_version}, which a restore has skipped; "
            f"add the number of further rounds to the latest version, {job.latest.version}"
        )
        raise RefusalError(ErrorCode.INVALID_CONFIG, message)
    if config.targeting != job.targeting and not job.is_upgraded:
        rerouted = structs.replace(job, next_config=config)
        if list_release_routes(rerouted) != list_release_routes(job):
            message = (
                "targeting also decides who gets this job's releases, so it cannot change until "
                "every node is upgraded and the active round has ended"
            )
            raise RefusalError(ErrorCode.INVALID_CONFIG, message)
    if config.source != job.config.source:
        message = "source is fixed at creation, because it describes version 0"
        raise RefusalError(ErrorCode.INVALID_CONFIG, message)
    if config.control_variates != job.config.control_variates:
        message = "control_variates is fixed at creation, because it adds tensors"
        raise RefusalError(ErrorCode.INVALID_CONFIG, message)
    return structs.replace(job, next_config=config if compute_changes(job.config, config) else None)


def check_cluster_support(
    snapshot: Snapshot, config: JobConfig, *, has_rounds: bool = True
) -> None:
    _check_config(config, snapshot.privacy_floor if has_rounds else PrivacyFloor(1, False))
    heartbeats = snapshot.heartbeats.values()
    if config.secure_aggregation and not any(item.has_key_holders for item in heartbeats):
        raise RefusalError(
            ErrorCode.INVALID_CONFIG,
            f"{'a query' if config.query else '[secure_aggregation]'} needs key holders, and the "
            "coordinators' node files list none; see `rookfl cluster init --key-holders` or "
            "key_holders in the inventory",
        )


def check_new_job(config: JobConfig) -> None:
    """These checks omit a repeated request, whose job an earlier release may have accepted."""
    for find_violation in (find_undeclared_start, find_precision_violation, find_unresolved_range):
        if reason := find_violation(config):
            raise RefusalError(ErrorCode.INVALID_CONFIG, reason)


def refuse_query(job: Job) -> None:
    if job.config.query:
        message = f"job {job.job_id!r} is a query, and has no model"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message)


def refuse_stopped_job(job: Job) -> None:
    if job.state == "stopped":
        raise RefusalError(ErrorCode.JOB_FINISHED, f"job {job.job_id!r} is stopped")


def _check_config(config: JobConfig, floor: PrivacyFloor) -> None:
    if reason := find_floor_violation(config, *floor):
        raise RefusalError(ErrorCode.INVALID_CONFIG, reason)
    if (size := len(msgspec.json.encode(config))) > MAX_CONFIG_SIZE:
        message = f"config has {size} bytes; the limit is {MAX_CONFIG_SIZE}"
        raise RefusalError(ErrorCode.OVERSIZED_BODY, message)
