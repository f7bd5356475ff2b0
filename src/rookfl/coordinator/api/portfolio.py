"""Checks and orders the commands that give several jobs their settings (journal/portfolios.md)."""

import asyncio
import contextlib
from collections.abc import Iterator, Mapping
from typing import Any

from aiohttp import web
from msgspec import structs

from rookfl.coordinator.api.routes import read_message
from rookfl.coordinator.api.settings_checks import (
    MAX_CONFIG_SIZE,
    change_settings,
    check_cluster_support,
    check_new_job,
)
from rookfl.coordinator.api.sources import load_source_model
from rookfl.coordinator.api.targeting import (
    check_entry_job,
    check_reservation,
    check_routed_privacy,
)
from rookfl.coordinator.rolling_upgrade import check_upgraded
from rookfl.coordinator.service import Coordinator
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds import transitions
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.source import remove_provenance
from rookfl.core.versions.publication import create_initial_version
from rookfl.node.http import create_json_response
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.job_config import compute_changes, convert_job_config, export_table
from rookfl.protocol.operator import parse_job_id
from rookfl.protocol.portfolio import MAX_FILE_BYTES, MAX_JOB_COUNT, PLAN_PATH, JobChange, Portfolio
from rookfl.storage.state.snapshot import Snapshot
from rookfl.system.serialization.config_files import ConfigError
from rookfl.tensors import InvalidModelError

# JSON has the files in Base64.
_MAX_BODY_SIZE = MAX_JOB_COUNT * MAX_CONFIG_SIZE + MAX_FILE_BYTES * 4 // 3
# No check of a job's targeting reads its version 0.
_PLACEHOLDER_VERSION = VersionRecord(0, 0, "", "", 0, None, None)


class PortfolioPlanner:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator

    def create_routes(self) -> list[web.RouteDef]:
        return [web.post(PLAN_PATH, self._post_plan)]

    async def _post_plan(self, request: web.Request) -> web.Response:
        portfolio = await read_message(request, Portfolio, _MAX_BODY_SIZE)
        if len(portfolio.jobs) > MAX_JOB_COUNT:
            message = f"jobs has {len(portfolio.jobs)} entries; the limit is {MAX_JOB_COUNT}"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)
        self._coordinator.view.check_readiness()
        snapshot = await self._coordinator.view.read()
        snapshot.check_readable_jobs("a portfolio")
        steps, changed_jobs = {}, {}
        for job_id, table in portfolio.jobs.items():
            with _name_job(parse_job_id(job_id)):
                config = convert_job_config(table)
                if job := snapshot.jobs.get(job_id):
                    steps[job_id], changed = await self._plan_update(snapshot, job, config)
                else:
                    await self._check_creation(snapshot, job_id, config, portfolio.files)
                    steps[job_id] = JobChange(job_id, is_new=True)
                    changed = transitions.create_job(job_id, "", config, _PLACEHOLDER_VERSION, 0.0)
            if changed is not job:
                changed_jobs[job_id] = changed
        job_ids = await asyncio.to_thread(order_writes, snapshot.jobs, changed_jobs)
        job_ids += [job_id for job_id in steps if job_id not in changed_jobs]
        return create_json_response([steps[job_id] for job_id in job_ids])

    async def _plan_update(
        self, snapshot: Snapshot, job: Job, config: JobConfig
    ) -> tuple[JobChange, Job]:
        live = job.next_config or job.config
        if live.source and config.source == remove_provenance(live.source):
            config = structs.replace(config, source=live.source)
        if not (changes := compute_changes(live, config)):
            return JobChange(job.job_id, is_new=False), job
        changed = change_settings(job, changes, snapshot.privacy_floor)
        await self._coordinator.commands.check_update(changed, changes)
        previous = _select_values(export_table(live), changes)
        return JobChange(job.job_id, False, changes, previous), changed

    async def _check_creation(
        self, snapshot: Snapshot, job_id: str, config: JobConfig, files: Mapping[str, bytes]
    ) -> None:
        check_upgraded(snapshot)
        check_cluster_support(snapshot, config)
        check_new_job(config)
        await self._coordinator.commands.check_optimizer(config)
        if source := config.source:
            view, replicator = self._coordinator.view, self._coordinator.replicator
            parts = {name: files[path] for name, path in source.files.items() if path in files}
            arguments = view, replicator, config, source, parts
            _, model, metadata, *_ = await load_source_model(*arguments)
            await asyncio.to_thread(create_initial_version, job_id, config, model, metadata)


def order_writes(jobs: Mapping[str, Job], changed_jobs: Mapping[str, Job]) -> list[str]:
    """Return the keys of `changed_jobs` in an order in which no write conflicts with a job."""
    for job in changed_jobs.values():
        _check_relations({**jobs, **changed_jobs}, job)
    current, pending, job_ids = dict(jobs), dict(changed_jobs), []
    while pending:
        count = len(pending)
        for job_id, job in list(pending.items()):
            with contextlib.suppress(RefusalError):
                _check_relations(current, job)
                current[job_id] = pending.pop(job_id)
                job_ids.append(job_id)
        if len(pending) == count:
            raise RefusalError(
                ErrorCode.INVALID_CONFIG,
                f"the targeting of the jobs {', '.join(pending)} needs what another of them has "
                "now; first apply a file in which one of them gives that up",
            )
    return job_ids


def _check_relations(jobs: Mapping[str, Job], job: Job) -> None:
    with _name_job(job.job_id):
        if job.targeting and job.targeting.entry_job:
            check_entry_job(jobs, job, job.targeting.entry_job)
        check_routed_privacy(jobs, job)
        check_reservation(jobs, job)


def _select_values(table: Mapping[str, Any], changes: Mapping[str, Any]) -> dict[str, Any]:
    return {
        key: _select_values(table[key], change)
        if isinstance(change, dict) and isinstance(table[key], dict)
        else table[key]
        for key, change in changes.items()
        if key in table
    }


@contextlib.contextmanager
def _name_job(job_id: str) -> Iterator[None]:
    try:
        yield
    except RefusalError as error:
        raise RefusalError(error.code, f"jobs.{job_id}: {error.message}") from error
    except (ConfigError, InvalidModelError) as error:
        raise RefusalError(ErrorCode.INVALID_CONFIG, f"jobs.{job_id}: {error}") from error
