"""Checks and orders the commands that give several jobs their settings (journal/portfolios.md)."""

import asyncio
import contextlib
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from aiohttp import web
from msgspec import structs

from rookfl.coordinator.api.dependencies import simulate_job_write
from rookfl.coordinator.api.routes import read_message
from rookfl.coordinator.api.settings_checks import (
    MAX_CONFIG_SIZE,
    change_settings,
    check_cluster_support,
)
from rookfl.coordinator.api.sources import load_source_model
from rookfl.coordinator.api.targeting import (
    check_entry_job,
    check_reservation,
    check_routed_privacy,
)
from rookfl.coordinator.service import Coordinator
from rookfl.core.config import JobConfig
from rookfl.core.privacy.floor import PrivacyFloor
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
        configs = {}
        for job_id, table in portfolio.jobs.items():
            with _name_job(parse_job_id(job_id)):
                configs[job_id] = convert_job_config(table)
        new_configs = [config for key, config in configs.items() if key not in snapshot.jobs]
        source_ids = {config.source.job_id for config in new_configs if config.source}
        writes, last_steps, stored_size = {}, [], 0
        for job_id, config in configs.items():
            step = JobChange(job_id, is_new=True)
            with _name_job(job_id):
                if job := snapshot.jobs.get(job_id):
                    step = await self._plan_update(snapshot, job, config)
                else:
                    stored_size += await self._check_creation(
                        job_id, config, portfolio, stored_size
                    )
            if job_id in source_ids and "retention" in step.changes:
                # The new policy could delete the source's model, at once or with a later version.
                step, retention_step = _split_retention(step)
                last_steps.append(retention_step)
            elif not (step.is_new or step.changes):
                last_steps.append(step)
            if step.is_new or step.changes:
                writes[job_id] = _Write(step, config)
        now = self._coordinator.view.clock.get_time()
        job_ids = await asyncio.to_thread(_order_writes, snapshot, writes, now)
        return create_json_response([*(writes[job_id].step for job_id in job_ids), *last_steps])

    async def _plan_update(self, snapshot: Snapshot, job: Job, config: JobConfig) -> JobChange:
        live = job.next_config or job.config
        if live.source and config.source == remove_provenance(live.source):
            config = structs.replace(config, source=live.source)
        if not (changes := compute_changes(live, config)):
            return JobChange(job.job_id, is_new=False)
        changed = change_settings(job, changes, snapshot.privacy_floor)
        await self._coordinator.commands.check_update(changed, changes)
        previous = _select_values(export_table(live), changes)
        return JobChange(job.job_id, False, changes, previous)

    async def _check_creation(
        self, job_id: str, config: JobConfig, portfolio: Portfolio, stored_size: int
    ) -> int:
        """Return the size of the job's model. `stored_size` is that of the earlier new jobs."""
        commands, model_size = self._coordinator.commands, portfolio.model_sizes.get(job_id, 0)
        if source := config.source:
            view, replicator = self._coordinator.view, self._coordinator.replicator
            files = portfolio.files
            parts = {name: files[path] for name, path in source.files.items() if path in files}
            config, model, metadata, *_ = await load_source_model(
                view, replicator, config, source, parts
            )
            version = await asyncio.to_thread(
                create_initial_version, job_id, config, model, metadata
            )
            model_size = version.record.model_size
        check_cluster_support(self._coordinator.view.snapshot, config)
        await commands.check_optimizer(config)
        await commands.check_creation(job_id, config, model_size, stored_size)
        return model_size


class _Write(NamedTuple):
    step: JobChange
    config: JobConfig

    def derive_job(self, before: Job | None, floor: PrivacyFloor, now: float) -> Job:
        if before is None:
            return transitions.create_job(
                self.step.job_id, "", self.config, _PLACEHOLDER_VERSION, now
            )
        return transitions.apply_requests(change_settings(before, self.step.changes, floor), now)


def _order_writes(snapshot: Snapshot, writes: Mapping[str, _Write], now: float) -> list[str]:
    """Return the keys of `writes` in an order in which each passes its command's checks."""
    jobs, floor = dict(snapshot.jobs), snapshot.privacy_floor
    final_jobs = {key: write.derive_job(jobs.get(key), floor, now) for key, write in writes.items()}
    for job in final_jobs.values():
        _check_relations(jobs | final_jobs, job)
    # A source's present policy keeps deleting models, so the jobs that have one come first.
    pending = dict(sorted(writes.items(), key=lambda item: not item[1].config.source))
    job_ids = []
    while pending:
        errors, pending_count = [], len(pending)
        for job_id, write in list(pending.items()):
            try:
                with _name_job(job_id):
                    job = write.derive_job(jobs.get(job_id), floor, now)
                    changed_jobs = simulate_job_write(jobs, job)
            except RefusalError as error:
                errors.append(error)
            else:
                jobs |= {item.job_id: item for item in changed_jobs}
                job_ids.append(job_id)
                del pending[job_id]
        if len(errors) == pending_count:
            raise _explain_deadlock(list(pending), errors)
    return job_ids


def _split_retention(step: JobChange) -> tuple[JobChange, JobChange]:
    """Return the change of every other key, and that of `retention`."""

    def select_keys(is_retention: bool) -> JobChange:
        changes, previous = (
            {key: value for key, value in table.items() if (key == "retention") == is_retention}
            for table in (step.changes, step.previous)
        )
        return JobChange(step.job_id, False, changes, previous)

    return select_keys(False), select_keys(True)


def _explain_deadlock(job_ids: list[str], errors: list[RefusalError]) -> RefusalError:
    if oversized := [error for error in errors if error.code is ErrorCode.OVERSIZED_BODY]:
        return oversized[0]
    if len(errors) == 1:
        return errors[0]
    return RefusalError(
        ErrorCode.INVALID_CONFIG,
        f"the change of each of the jobs {', '.join(job_ids)} needs what another of them has now, "
        f"so first apply a file in which one of them gives that up; {errors[-1].message}",
    )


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
