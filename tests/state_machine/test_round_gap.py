"""What happens between two rounds, on the virtual clock. A message takes up to 20 ms."""

import asyncio
import functools
import math

import pytest
from msgspec import structs

from rookfl.aggregator.uploads.handler import Upload
from rookfl.coordinator.leader import opening, training_task
from rookfl.coordinator.leader.training_task import TrainingTask
from rookfl.coordinator.leader.writer import JobWriter
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.devices.readiness import MemberStatus, Readiness, ReadyReport
from rookfl.core.rounds import guard, pipeline
from rookfl.protocol.errors import RefusalError
from rookfl.storage.state import records
from tests.state_machine.devices import JOB_ID, SlowBody
from tests.state_machine.environment import NODE_TIMEOUT_SECONDS
from tests.state_machine.invited_fleet import run_fleet
from tests.state_machine.scenarios import get_leader_host, run_scenario
from tests.state_machine.schedule import CONFIG, PRIVATE_CONFIG
from tests.state_machine.single_round import BODY, open_round


async def upload_update(environment, index, assignment, delay_seconds=0):
    updates, base = get_update_service(environment, assignment), assignment.model
    ticket = await updates.check_ticket(JOB_ID, assignment.round_id, str(index), assignment.ticket)
    upload = Upload("0" * 32, base.version, base.digest, 1, 0, SlowBody(BODY, delay_seconds))
    return await updates.upload_update(ticket, upload)


def get_update_service(environment, assignment):
    return environment.hosts[assignment.update_url.split("/")[0]].service.updates


def test_devices_that_arrive_after_a_publication_wait_for_no_heartbeat():
    async def check_cluster(environment):
        aggregator = environment.get_hosts("aggregator")[0]
        assignments = await open_round(environment)
        await asyncio.gather(*(upload_update(environment, *i) for i in enumerate(assignments)))
        while aggregator.view.snapshot.jobs[JOB_ID].latest.version == 0:
            await aggregator.view.events.changed.wait()
        aggregator.view.events.listeners.append(
            lambda _: aggregator.view.status.jobs_with_candidates.clear()
        )
        await asyncio.sleep(0.5)

        assert {assignment.round_id for assignment in await open_round(environment)} == {2}

    run_scenario(check_cluster)


def test_upload_that_ends_after_the_deadline_is_not_counted_and_its_buffer_is_freed():
    async def check_cluster(environment):
        assignment, *_ = await open_round(environment)
        buffers = get_update_service(environment, assignment)._buffers

        with pytest.raises(RefusalError, match="abandoned"):
            await upload_update(environment, 0, assignment, CONFIG.deadline_seconds / 2 + 1)

        view = environment.get_hosts("aggregator")[0].view
        assert (await view.read_job(JOB_ID)).ended_rounds[0].update_count == 0
        assert buffers.reserved_size > 0
        await asyncio.sleep(4)
        assert buffers.reserved_size == 0

    run_scenario(check_cluster)


def delay_stores(monkeypatch, delay_seconds):
    """Return the list that gets the version of each store."""
    store_publication, versions = BlobReplicator.store_publication, []

    async def store_slowly(replicator, job, publication, *arguments):
        versions.append(publication.record.version)
        await asyncio.sleep(delay_seconds)
        return await store_publication(replicator, job, publication, *arguments)

    monkeypatch.setattr(BlobReplicator, "store_publication", store_slowly)
    return versions


def test_slow_store_is_not_repeated_and_its_version_has_a_recent_time(monkeypatch):
    async def check_fleet(fleet):
        versions = delay_stores(monkeypatch, 15)
        fleet.add_devices(CONFIG.cohort_size)
        job = await fleet.wait_for_version(1)
        assert versions == [1]
        assert asyncio.get_running_loop().time() - job.latest.published_unix_time < 1

    run_fleet(check_fleet)


@pytest.mark.parametrize("has_late_report", [False, True])
def test_plan_outlasts_a_slow_store_unless_a_member_reports_meanwhile(monkeypatch, has_late_report):
    plan_round, plans = TrainingTask.plan_round, []

    async def record_plan(task, job, latest, cohort):
        plans.append((job.latest.version, cohort))
        return await plan_round(task, job, latest, cohort)

    async def check_fleet(fleet):
        fleet.add_devices(4 * CONFIG.cohort_size)
        await fleet.wait_for_invited_round()
        delay_stores(monkeypatch, 3 * NODE_TIMEOUT_SECONDS)
        monkeypatch.setattr(TrainingTask, "plan_round", record_plan)
        await fleet.wait_until(lambda job: plans)
        [(version, cohort)] = plans
        if has_late_report:
            statuses = {next(iter(cohort.strata)): MemberStatus(ReadyReport(123.0), True)}
            cohort.add_reply("", Readiness(statuses=statuses), asyncio.get_running_loop().time())
        await fleet.wait_until(lambda job: job.latest.version == version and job.active_round)
        assert [version for version, _ in plans] == [version] * (1 + has_late_report)

    run_fleet(check_fleet)


@pytest.mark.parametrize("change", [None, "fewer shards", "pause", "interval"])
def test_publication_opens_the_next_round_unless_the_job_must_wait(monkeypatch, change):
    async def check_fleet(fleet):
        environment, jobs = fleet.environment, []
        fleet.add_devices(4 * CONFIG.cohort_size)
        previous = (await fleet.wait_for_invited_round()).active_round
        delay_stores(monkeypatch, 1)
        if change == "fewer shards":
            monkeypatch.setattr(opening, "choose_owners", lambda instances, *_: instances[:1])
        elif change == "pause":
            # The regression guard pauses a job in the publishing transaction.
            pause_job = functools.partial(structs.replace, requested_state="paused")
            monkeypatch.setattr(guard, "observe_round", lambda job, _: pause_job(job))
        elif change == "interval":
            monkeypatch.setattr(training_task, "get_interval_end", lambda *_: math.inf)
        environment.write_listeners.append(lambda *_: jobs.append(fleet.job))
        await fleet.wait_for_version(previous.base_version + 1)

        published = next(job for job in jobs if job.latest.round_id == previous.round_id)
        if change in ("pause", "interval"):
            assert published.active_round is None
            return
        active = published.active_round
        assert active.base_version == published.latest.version
        assert active.shard_count == (1 if change else previous.shard_count)
        prefixes = records.format_shard_prefix(published.job_id), f"invitations/{published.job_id}/"
        assert {key for key in environment.values if key.startswith(prefixes)} == {
            records.format_plan_key(published.job_id, active.round_id),
            *(records.format_shard_key(published.job_id, n) for n in range(active.shard_count)),
        }
        job = await fleet.wait_for_version(published.latest.version + 1)
        assert job.latest.round_id == active.round_id

    monkeypatch.setattr(pipeline, "_LEAD_MARGIN_SECONDS", 10.0)
    run_fleet(check_fleet)


def test_change_returns_without_waiting_for_the_next_commit_of_its_job():
    async def check_cluster(environment):
        view = get_leader_host(environment).view
        writer = JobWriter(view, None, None)

        def add_change(job):
            return None if job.prefetch_seconds == 7 else structs.replace(job, prefetch_seconds=7.0)

        async def hold_lock():
            async with view.lock_job(JOB_ID):
                await asyncio.sleep(5)

        change = asyncio.create_task(writer.commit_change(view.snapshot, JOB_ID, add_change))
        holder = asyncio.create_task(hold_lock())
        await change
        assert view.snapshot.jobs[JOB_ID].prefetch_seconds == 7
        assert not holder.done()

    run_scenario(check_cluster)


def test_private_job_sends_no_plan_before_its_base_is_published(monkeypatch):
    open_round, active_rounds = JobWriter.open_round, []

    async def record_opening(writer, snapshot, opening, *arguments):
        active_rounds.append(writer._view.snapshot.jobs[opening.heads[0].job_id].active_round)
        await open_round(writer, snapshot, opening, *arguments)

    async def check_fleet(fleet):
        delay_stores(monkeypatch, 1)
        fleet.add_devices(4 * CONFIG.cohort_size)
        await fleet.wait_for_version(3)
        assert len(active_rounds) >= 3
        assert not any(active_rounds)

    monkeypatch.setattr(JobWriter, "open_round", record_opening)
    monkeypatch.setattr(pipeline, "_LEAD_MARGIN_SECONDS", 10.0)
    run_fleet(check_fleet, PRIVATE_CONFIG, deadline_seconds=100)
