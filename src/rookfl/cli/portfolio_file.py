"""Reading of a portfolio file (docs/portfolios.md)."""

import re
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from rookfl.core.config import JobConfig, merge_tables
from rookfl.core.settings.base import Settings
from rookfl.core.settings.targeting import JOB_ID_PATTERN
from rookfl.protocol.evaluations import FILE_JOB_PATTERN
from rookfl.protocol.job_config import convert_job_config, infer_optimizer_kind
from rookfl.protocol.portfolio import MAX_JOB_COUNT
from rookfl.system.serialization.config_files import (
    ConfigError,
    convert_config,
    decode_path,
    read_table,
)

_MODEL_KEY = "initial_model"
# Each decides a job's version 0, so a job has one of them.
_START_KEYS = {_MODEL_KEY, "source", "query"}


class _PortfolioFile(Settings, frozen=True):
    jobs: dict[str, dict[str, Any]]
    defaults: dict[str, Any] = msgspec.field(default_factory=dict)


class PortfolioJob(NamedTuple):
    config: JobConfig
    model_file: Path | None
    lists_averaged_tensors: bool


def read_portfolio(path: Path) -> dict[str, PortfolioJob]:
    """Return the jobs by ID. Raises `ConfigError`."""
    content = convert_config(read_table(path), _PortfolioFile, str(path))
    if not 0 < len(content.jobs) <= MAX_JOB_COUNT:
        count = len(content.jobs)
        raise ConfigError(f"{path}: jobs has {count} tables; expected 1 to {MAX_JOB_COUNT}")
    jobs = {}
    for job_id, table in content.jobs.items():
        if not re.fullmatch(JOB_ID_PATTERN, job_id) or re.fullmatch(FILE_JOB_PATTERN, job_id):
            raise ConfigError(
                f"{path}: the key {job_id[:80]!r} of jobs is no job ID; expected up to 63 lower-"
                "case letters, digits, _ and -, and not the ID of an evaluated file"
            )
        jobs[job_id] = _convert_job(path, job_id, _merge_defaults(content.defaults, job_id, table))
    return jobs


def _merge_defaults(defaults: dict[str, Any], job_id: str, table: dict[str, Any]) -> dict[str, Any]:
    omitted: dict[str, Any] = {}
    if table.keys() & _START_KEYS:
        omitted |= dict.fromkeys(_START_KEYS - table.keys())
    if _get_value(defaults, "targeting", "entry_job") == job_id:
        has_other_keys = len(defaults["targeting"]) > 1
        omitted["targeting"] = {"entry_job": None} if has_other_keys else None
    kind, optimizer = _get_value(table, "optimizer", "kind"), defaults.get("optimizer")
    is_private = "privacy" in defaults | table
    if kind and isinstance(optimizer, dict) and kind != infer_optimizer_kind(optimizer, is_private):
        # The keys of one optimizer mean nothing to another.
        omitted["optimizer"] = None
    return merge_tables(merge_tables(defaults, omitted), table)


def _get_value(table: dict[str, Any], name: str, key: str) -> object:
    return table[name].get(key) if isinstance(table.get(name), dict) else None


def _convert_job(path: Path, job_id: str, table: dict[str, Any]) -> PortfolioJob:
    source, model_file = f"{path}: jobs.{job_id} with its defaults", None
    if _MODEL_KEY in table:
        try:
            model_file = path.parent / decode_path(Path, table.pop(_MODEL_KEY)).expanduser()
        except (TypeError, ValueError, RuntimeError) as error:
            raise ConfigError(f"{source}: {_MODEL_KEY}: {error}") from error
    config = convert_job_config(table, source)
    if model_file and (config.source or config.query):
        key = "source" if config.source else "query"
        raise ConfigError(f"{source}: expected either {_MODEL_KEY} or {key}, but not both")
    return PortfolioJob(config, model_file, "averaged_tensors" in table)
