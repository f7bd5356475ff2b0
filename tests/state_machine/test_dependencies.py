"""No command and no policy removes what a release, an evaluation or a routed job depends on."""

import asyncio
import contextlib

import pytest
from msgspec import structs

from rookfl.core.config import RetentionConfig
from rookfl.core.rounds import gate_candidates
from rookfl.core.settings.targeting import TargetingConfig
from rookfl.protocol.errors import RefusalError
from rookfl.protocol.evaluations import EvaluationRequest, VersionReference
from rookfl.protocol.operator import NewRelease, Withdrawal
from rookfl.storage.state import records
from tests.state_machine.deletion_steps import run_command, run_device
from tests.state_machine.dependent_jobs import create_job, delete_job, read_jobs, stop_job
from tests.state_machine.devices import JOB_ID, History
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG, PRIVATE_CONFIG

ROUTED_CONFIG = structs.replace(CONFIG, targeting=TargetingConfig(entry_job=JOB_ID))
OTHER_ID = "other"


@pytest.mark.parametrize("source_id", [JOB_ID, OTHER_ID])
def test_job_that_serves_a_release_is_deleted_only_after_the_withdrawal(source_id):
    async def check_cluster(environment):
        await create_job(environment, OTHER_ID)
        request = NewRelease(0, source_id, skip_gate=True)
        await run_command(environment, "releases", "release_version", JOB_ID, "release", request)
        await stop_job(environment, JOB_ID)
        with pytest.raises(RefusalError, match=f"serves version 0 of job '{source_id}'"):
            await delete_job(environment, JOB_ID)
        await run_command(environment, "releases", "withdraw_release", JOB_ID, "w", Withdrawal(1))
        await delete_job(environment, JOB_ID)
        assert list(await read_jobs(environment)) == [OTHER_ID]

    run_scenario(check_cluster)


def test_job_is_not_deleted_while_a_withdrawal_would_serve_its_version():
    async def check_cluster(environment):
        await create_job(environment, OTHER_ID)
        for key, request in [
            ("first", NewRelease(0, OTHER_ID, skip_gate=True)),
            ("second", NewRelease(0, skip_gate=True)),
        ]:
            await run_command(environment, "releases", "release_version", JOB_ID, key, request)
        await stop_job(environment, OTHER_ID)
        with pytest.raises(RefusalError, match="version 0 of job 'other' after a withdrawal"):
            await delete_job(environment, OTHER_ID)
        await run_command(environment, "releases", "withdraw_release", JOB_ID, "w", Withdrawal(2))
        await delete_job(environment, OTHER_ID)

    run_scenario(check_cluster)


def test_pin_of_a_gates_candidate_expires(monkeypatch):
    monkeypatch.setattr(gate_candidates, "CANDIDATE_LIFETIME_SECONDS", 30)

    async def check_cluster(environment):
        await create_job(environment, OTHER_ID)
        request = EvaluationRequest(VersionReference(version=0, job_id=OTHER_ID))
        await run_command(environment, "evaluations", "start_evaluation", JOB_ID, "start", request)
        view = environment.get_hosts("coordinator")[0].view
        job = await view.read_job(JOB_ID)
        model, now = job.pending_evaluations[0].candidate, view.clock.get_time()
        job = gate_candidates.add_candidate(
            structs.replace(job, pending_evaluations=()), model, now
        )
        await view.commit({}, {records.JOB_PREFIX + JOB_ID: job})
        for expected_pins in ({JOB_ID: (0,)}, {}):
            await asyncio.sleep(20)
            assert (await read_jobs(environment))[OTHER_ID].release_pins == expected_pins

    run_scenario(check_cluster)


def test_entry_job_is_deleted_only_after_its_routed_jobs_have_stopped():
    async def check_cluster(environment):
        await create_job(environment, OTHER_ID, ROUTED_CONFIG)
        await run_command(environment, "commands", "set_state", OTHER_ID, "pause", "paused")
        await stop_job(environment, JOB_ID)
        with pytest.raises(RefusalError, match=r"job 'other' has .* targeting\.entry_job"):
            await delete_job(environment, JOB_ID)
        await stop_job(environment, OTHER_ID)
        await delete_job(environment, JOB_ID)
        assert list(await read_jobs(environment)) == [OTHER_ID]

    run_scenario(check_cluster)


def test_private_job_cannot_take_the_id_of_a_plain_jobs_missing_entry_job():
    async def check_cluster(environment):
        await create_job(environment, OTHER_ID, ROUTED_CONFIG)
        # Release 0.4.0 deleted entry jobs, and a routed job can be restored without its own.
        del environment.values[records.JOB_PREFIX + JOB_ID]
        await asyncio.sleep(30)
        with pytest.raises(RefusalError, match="job 'other', which is routed from it"):
            await create_job(environment, JOB_ID, PRIVATE_CONFIG)

    run_scenario(check_cluster)


@pytest.mark.parametrize("seed", range(20))
def test_only_one_of_a_deletion_and_a_concurrent_dependency_takes_effect(seed):
    async def check_cluster(environment):
        await stop_job(environment, JOB_ID)
        environment.rng.seed(seed)

        async def run_delayed(coroutine):
            await asyncio.sleep(environment.rng.uniform(0, 0.3))
            with contextlib.suppress(RefusalError):
                await coroutine

        await asyncio.gather(
            run_delayed(delete_job(environment, JOB_ID)),
            run_delayed(create_job(environment, OTHER_ID, ROUTED_CONFIG)),
        )
        assert set(await read_jobs(environment)) in (set(), {JOB_ID, OTHER_ID})

    run_scenario(check_cluster)


def test_pending_evaluation_keeps_the_model_of_another_job():
    async def check_cluster(environment):
        config = structs.replace(CONFIG, retention=RetentionConfig(4, 0))
        await create_job(environment, OTHER_ID, config)
        request = EvaluationRequest(VersionReference(version=0, job_id=OTHER_ID))
        await run_command(environment, "evaluations", "start_evaluation", JOB_ID, "start", request)
        for index in range(5):
            await run_command(environment, "commands", "roll_back", OTHER_ID, str(index), index)
        await stop_job(environment, OTHER_ID)
        source = (await read_jobs(environment))[OTHER_ID]
        assert (source.first_model_version, source.kept_versions) == (2, (0,))
        with pytest.raises(RefusalError, match="pending evaluation of version 0 of job 'other'"):
            await delete_job(environment, OTHER_ID)

        # These devices cannot evaluate, so the leader ends the evaluation.
        history = History()
        tasks = [asyncio.create_task(run_device(environment, history, str(n))) for n in range(8)]
        while (await read_jobs(environment))[JOB_ID].pending_evaluations:  # noqa: ASYNC110
            await asyncio.sleep(1)
        for task in tasks:
            task.cancel()
        await asyncio.sleep(5)
        assert (await read_jobs(environment))[OTHER_ID].release_pins == {}
        await delete_job(environment, OTHER_ID)

    run_scenario(check_cluster)


def test_job_that_many_jobs_have_released_is_deleted_within_the_limits_of_etcd():
    async def check_cluster(environment):
        job_ids = [f"locale-{index}" for index in range(65)]
        for job_id in job_ids:
            await create_job(environment, job_id)
            await run_command(environment, "commands", "set_state", job_id, "pause", "paused")
            for key, request in [
                ("first", NewRelease(0, JOB_ID, 10, skip_gate=True)),
                ("second", NewRelease(0, skip_gate=True)),
            ]:
                await run_command(environment, "releases", "release_version", job_id, key, request)
        await stop_job(environment, JOB_ID)
        await delete_job(environment, JOB_ID)
        jobs = await read_jobs(environment)
        assert jobs.keys() == set(job_ids)
        assert {tuple(item.number for item in job.releases) for job in jobs.values()} == {(2,)}

    run_scenario(check_cluster)
