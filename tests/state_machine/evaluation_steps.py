"""Runs evaluations and gates across restarts."""

import asyncio
import contextlib
import itertools
import math
import random
import re
import secrets
import statistics
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import UNSET

from rookfl.coordinator.api.restore import RestoreRoutes
from rookfl.coordinator.leader.fleet_collector import COLLECTION_INTERVAL_SECONDS
from rookfl.core.config import SecureAggregationConfig, TargetingConfig
from rookfl.core.quality import fleet_sample
from rookfl.core.records.releases import get_gate_baseline, get_last_release
from rookfl.protocol.administration import JobBackup, Restore
from rookfl.protocol.device import MASKED_ENCODING, MASKED_EXACT_ENCODING
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.evaluations import EvaluationRequest, VersionReference
from rookfl.protocol.operator import NewRelease, Withdrawal
from rookfl.storage.state.evaluations import read_evaluation
from rookfl.storage.state.records import encode_record
from tests.state_machine.deletion_steps import run_command
from tests.state_machine.devices import PARAMETER_COUNT
from tests.state_machine.evaluating_fleet import ENTRY_ID
from tests.state_machine.round_steps import restart_hosts, wait_until
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG
from tests.state_machine.scoring_fleet import DEVICE_COUNTS, ScoringFleet


def run_scoring_fleet(check_fleet):
    async def check_cluster(environment):
        await check_fleet(ScoringFleet(environment, random.Random(0)))

    run_scenario(check_cluster, 3000)


def add_devices(fleet, count, locale):
    fleet.add_group(count, locale, encodings=(MASKED_ENCODING, MASKED_EXACT_ENCODING))
    fleet.base_losses[locale] = {f"{locale}/{index}": 1 for index in range(count)}


async def create_paused_entry(fleet, **settings):
    await fleet.create_job(ENTRY_ID, 20, **settings)
    await fleet.commands.set_state(ENTRY_ID, "pause", "paused")


async def restart_aggregators(fleet, count=None):
    for host in fleet.environment.get_hosts("aggregator")[:count]:
        await restart_hosts(fleet.environment, [host])


async def run_evaluation(fleet, number=1, expected_state="completed"):
    await fleet.start_evaluation(ENTRY_ID, str(number))
    view = fleet.environment.get_hosts("coordinator")[0].view
    await wait_until(lambda: not view.snapshot.jobs[ENTRY_ID].pending_evaluations)
    evaluation = await read_evaluation(view.store, await view.read_job(ENTRY_ID), number)
    assert evaluation.state == expected_state
    return evaluation


COHORT_SIZE, MIN_GROUP_SIZE, GATE_COUNT = 60, 3, 4
# In standard deviations of a uniform sample.
MAX_DEVIATION = 4


class GateOperator:
    """Runs the commands, and knows which devices and which release they imply."""

    def __init__(self, environment, rng):
        self.rng, self.fleet = rng, ScoringFleet(environment, rng)
        self.service = environment.get_hosts("coordinator")[0].service
        # By locale: the routed job that is not stopped.
        self.routed_ids = {}
        self.secure_locales = set()
        self.has_finished = False
        self._numbers = itertools.count(1)

    async def run_command(self, component, name, job_id, *arguments):
        key = str(next(self._numbers))
        return await run_command(self.fleet.environment, component, name, job_id, key, *arguments)

    async def read_job(self, job_id=ENTRY_ID):
        return await self.service.view.read_job(job_id)

    async def draw_job(self):
        return await self.read_job(self.rng.choice([ENTRY_ID, *self.routed_ids.values()]))

    def draw_settings(self):
        return {
            "check_in_period_seconds": self.rng.choice([UNSET, UNSET, 0, 3, 8]),
            "round_interval_seconds": self.rng.choice([0, 8, 20, 60]),
            "stratum_attributes": self.rng.choice([(), ("tier",)]),
        }

    async def run_actions(self, count, *further_actions):
        actions = [self.update_settings, self.toggle_pause, self.toggle_finish, self.roll_back]
        actions += [self.toggle_route, self.toggle_route, *further_actions]
        for _ in range(count):
            await self.rng.choice(actions)()
            await asyncio.sleep(self.rng.choice([0, 1, 5, 20]))

    async def update_settings(self):
        name, value = self.rng.choice(list(self.draw_settings().items()))
        job = await self.draw_job()
        if getattr(job.next_config or job.config, name) != value:
            changes = {name: None if value is UNSET else value}
            await self.run_command("commands", "update_config", job.job_id, changes)

    async def toggle_pause(self):
        job = await self.draw_job()
        if job.config.max_version is None and not (job.is_secure or job.next_config):
            state = "paused" if job.requested_state == "running" else "running"
            await self.run_command("commands", "set_state", job.job_id, state)

    async def toggle_finish(self):
        job = await self.draw_job()
        self.has_finished |= job.job_id == ENTRY_ID
        changes = {"max_version": None if job.is_finished else max(1, job.latest.version)}
        await self.run_command("commands", "update_config", job.job_id, changes)

    async def roll_back(self):
        version = self.rng.choice((await self.read_job()).recent_versions).version
        await self.run_command("commands", "roll_back", ENTRY_ID, version)

    async def toggle_route(self, locale=None):
        locale = locale or self.rng.choice(["es", "hi"])
        if job_id := self.routed_ids.pop(locale, None):
            self.secure_locales.discard(locale)
            return await self.run_command("commands", "set_state", job_id, "stopped")
        job_id = self.routed_ids[locale] = f"routed-{next(self._numbers)}"
        self.fleet.work_seconds[job_id] = self.rng.choice([2, 25])
        settings = self.draw_settings()
        settings["targeting"] = TargetingConfig(entry_job=ENTRY_ID, locales=(locale,))
        if self.rng.random() < 0.75:
            return await self.fleet.create_job(job_id, self.rng.choice([10, 40]), **settings)
        # It never has a quorum, so it needs no key holders.
        self.secure_locales.add(locale)
        settings |= {"secure_aggregation": SecureAggregationConfig(), "max_example_count": 8}
        return await self.fleet.create_job(job_id, 200, **settings)

    async def restore_job(self):
        """Delete the entry job, and restore its record from before the steps of the deletion."""
        for locale in list(self.routed_ids):
            await self.toggle_route(locale)
        if not (await self.read_job()).is_finished:
            with contextlib.suppress(RefusalError):
                await self.run_command("commands", "set_state", ENTRY_ID, "paused")
        while (job := await self.read_job()).live_rounds:  # noqa: ASYNC110
            await asyncio.sleep(0.5)
        replicator = self.service.replicator
        versions = await replicator.versions.read_all_versions(job)
        blobs = {
            (item.version, digest): await replicator.read_blob(
                job.create_blob_id(item.version, digest)
            )
            for item in versions
            for digest in job.get_retained_digests(item)
        }
        while (release := get_last_release((await self.read_job()).releases)).model:
            await self.run_command(
                "releases", "withdraw_release", ENTRY_ID, Withdrawal(release.number)
            )
        await self.run_command("commands", "set_state", ENTRY_ID, "stopped")
        await self.run_command("retention", "delete_job", ENTRY_ID)
        runtime = SimpleNamespace(view=self.service.view, check_readiness=lambda: None)
        routes = RestoreRoutes(runtime, replicator)
        for (version, digest), content in blobs.items():
            await routes._store_restored_blob(ENTRY_ID, version, digest, content)
        backup, served = JobBackup(encode_record(job), versions), get_last_release(job.releases)
        restore = Restore(
            backup, secrets.token_hex(16), served_release=served.number, withdrawn_releases=[]
        )
        await routes._restore_job(ENTRY_ID, restore)
        assert get_last_release((await self.read_job()).releases).model == served.model

    async def restore_and_wait(self):
        """A gate refuses until the sample of the restored job's fleet covers a window."""
        await self.restore_job()
        await asyncio.sleep(fleet_sample.WINDOW_SECONDS + 2 * COLLECTION_INTERVAL_SECONDS)

    async def draw_candidate(self):
        job = await self.read_job()
        served = get_last_release(job.releases).model
        if self.rng.random() < 0.5 and not (served and served.digest == job.latest.model_digest):
            return VersionReference(job.latest.version, ENTRY_ID)
        number = next(self._numbers)
        model = {"weights": np.full(PARAMETER_COUNT, -number, np.float32)}
        await self.service.commands.create_job(f"file-{number}", CONFIG, model, is_stopped=True)
        return VersionReference(0, f"file-{number}")

    async def run_gate(self):
        """Return whether the gate had a completed evaluation."""
        release = get_last_release((await self.read_job()).releases)
        candidate = await self.draw_candidate()
        request = EvaluationRequest(
            candidate, VersionReference(*get_gate_baseline(ENTRY_ID, release))
        )
        self.fleet.abort_count = self.rng.choice([0, 0, 1])
        started = [
            await self.run_command("evaluations", "start_evaluation", ENTRY_ID, request)
            for _ in range(self.rng.choice([1, 1, 2]))
        ]
        secure_locales = set(self.secure_locales)
        await asyncio.sleep(self.rng.choice([0, 3, 10]))
        await self.run_actions(self.rng.choice([0, 1]))
        while (job := await self.read_job()).pending_evaluations:  # noqa: ASYNC110
            await asyncio.sleep(1)
        retry_seconds = 0
        for item in started:
            evaluation = await read_evaluation(self.service.view.store, job, item.evaluation_id)
            if evaluation.state != "completed":
                # Devices with a long period are asleep, or barely fill a quorum.
                match = re.search(r"returns in (\d+) s|were abandoned", evaluation.failure_reason)
                assert match, evaluation.failure_reason
                assert match[1] or self.has_finished
                retry_seconds = int(match[1] or 0)
            elif secure_locales == self.secure_locales:
                self.check_evaluation(evaluation)
        await self.check_verdict(evaluation, secure_locales == self.secure_locales)
        await asyncio.sleep(retry_seconds)
        return evaluation.state == "completed"

    def check_evaluation(self, evaluation):
        scores, fleet = evaluation.metrics["loss"], self.fleet
        locales = DEVICE_COUNTS.keys() - self.secure_locales
        assigned_ids = fleet.assigned_ids[evaluation.round_id]
        invited_count = scores.counts["all"].invited_count
        assert not any(assigned_ids[locale] for locale in self.secure_locales)
        for locale in locales:
            values = [other == locale for other in locales for _ in range(DEVICE_COUNTS[other])]
            share = len(assigned_ids[locale]) / invited_count
            assert share == approximate_sample_mean(values, invited_count), locale
        for name, model in zip(("candidate", "baseline"), evaluation.models, strict=True):
            factors = fleet.factors[model.model_digest]
            losses = {
                locale: [factors[locale] * loss for loss in fleet.base_losses[locale].values()]
                for locale in locales
            }
            for locale in locales & scores.locales.keys():
                group = scores.locales[locale]
                expected = approximate_sample_mean(losses[locale], group.device_count)
                assert getattr(group, name).mean == expected, locale
            expected = approximate_sample_mean(
                [*itertools.chain(*losses.values())], evaluation.device_count
            )
            assert getattr(scores.overall, name).mean == expected

    async def check_verdict(self, evaluation, has_constant_fleet):
        model, number = evaluation.candidate, evaluation.evaluation_id
        request, refusal = NewRelease(model.version, model.job_id, evaluation_id=number), None
        try:
            await self.run_command("releases", "release_version", ENTRY_ID, request)
        except RefusalError as error:
            refusal = error
        assert refusal is None or refusal.code == ErrorCode.GATE_FAILED
        release = get_last_release((await self.read_job()).releases)
        assert (release.evaluation_id == number) == (refusal is None)
        candidate, baseline = (self.fleet.factors[item.model_digest] for item in evaluation.models)
        is_worse = any(candidate[locale] > baseline[locale] for locale in DEVICE_COUNTS)
        scores = evaluation.metrics.get("loss")
        if is_worse or not scores or scores.locales.keys() != DEVICE_COUNTS.keys():
            assert refusal
        elif has_constant_fleet and not scores.max_omitted_group_size:
            has_all_means = all(
                item.scored_count >= MIN_GROUP_SIZE for item in scores.counts.values()
            )
            assert (refusal is None) == has_all_means


def approximate_sample_mean(values, sample_size):
    """Return the range of the mean of a uniform sample of `values`, without replacement."""
    deviation = statistics.stdev(values) * math.sqrt(1 / sample_size - 1 / len(values))
    return pytest.approx(statistics.fmean(values), abs=MAX_DEVIATION * deviation + 1e-9)
