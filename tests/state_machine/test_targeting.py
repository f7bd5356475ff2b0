"""Check-ins at targeted jobs, in virtual time."""

import asyncio

import msgspec
import numpy as np
import pytest

from rookfl.core.config import JobConfig, TargetingConfig
from rookfl.core.rounds.pipeline import SelectionPurpose
from rookfl.node.peers.selection import GetCandidates
from rookfl.protocol.device import Assignment, CheckIn, Pending, Rejection
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.records import JOB_PREFIX
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG

JOB_ID = "targeted"


async def create_targeted_job(environment):
    targeting = TargetingConfig(locales=("en",))
    config = msgspec.structs.replace(CONFIG, check_in_period_seconds=0, targeting=targeting)
    commands = environment.get_hosts("coordinator")[0].service.commands
    await commands.create_job(JOB_ID, config, {"weights": np.zeros(4, np.float32)})
    await asyncio.sleep(1)
    return commands


def test_untargeted_device_is_rejected_without_waiting_for_etcd():
    async def check_cluster(environment):
        await create_targeted_job(environment)
        # For a targeted device, this `highest_version` would cause a linearizable read.
        request, started_at = CheckIn("hi", highest_version=9), asyncio.get_running_loop().time()
        for host in environment.get_hosts("aggregator"):
            snapshot = host.view.snapshot
            assert isinstance(
                await host.service.check_ins.check_in(JOB_ID, "a", request), Rejection
            )
            assert host.view.snapshot is snapshot
        assert asyncio.get_running_loop().time() == started_at

    run_scenario(check_cluster)


def test_changed_targeting_releases_the_waiting_candidates():
    async def check_cluster(environment):
        commands = await create_targeted_job(environment)
        check_ins = environment.get_hosts("aggregator")[0].service.check_ins
        task = asyncio.create_task(check_ins.check_in(JOB_ID, "a", CheckIn("en")))
        await asyncio.sleep(0.1)
        assert len(check_ins.candidates.report_candidates(GetCandidates(JOB_ID, 1))) == 1
        # The leader has read a change that the aggregator has not.
        request = GetCandidates(JOB_ID, 1, purpose=SelectionPurpose(None, ("tier",), None))
        assert check_ins.candidates.report_candidates(request) == {}
        await commands.update_config(JOB_ID, "key", {"targeting": {"locales": ["hi"]}})
        assert isinstance(await task, Rejection)
        assert check_ins.candidates.report_candidates(GetCandidates(JOB_ID, 1)) == {}

    run_scenario(check_cluster)


def test_device_that_waits_at_the_entry_job_does_not_train_it_after_an_arm_is_created():
    async def check_cluster(environment):
        commands = environment.get_hosts("coordinator")[0].service.commands
        check_ins = environment.get_hosts("aggregator")[0].service.check_ins
        model = {"weights": np.zeros(4, np.float32)}
        config = JobConfig(2, quorum=2, check_in_period_seconds=0, selection_window_seconds=0.1)
        await commands.create_job("entry", config, model)
        await asyncio.sleep(1)
        request = CheckIn("en", routed_round_ids={})
        task = asyncio.create_task(check_ins.check_in("entry", "a", request))
        await asyncio.sleep(0.1)
        targeting = TargetingConfig(entry_job="entry", locales=("en",))
        await commands.create_job(
            "arm", msgspec.structs.replace(config, targeting=targeting), model
        )
        assert not task.done()
        assert isinstance(await check_ins.check_in("entry", "b", CheckIn("hi")), Assignment)
        assert await task == Pending()

    run_scenario(check_cluster)


@pytest.mark.parametrize("is_of_earlier_release", [False, True])
def test_unreadable_job_keeps_only_its_own_devices_from_the_entry_job(is_of_earlier_release):
    async def check_cluster(environment):
        coordinator = environment.get_hosts("coordinator")[0]
        commands, view = coordinator.service.commands, coordinator.view
        aggregator = environment.get_hosts("aggregator")[0].service
        model, config = {"weights": np.zeros(4, np.float32)}, JobConfig(2, quorum=2)
        targeting = TargetingConfig(entry_job="entry", locales=("en",))
        for job_id in ("entry", "other"):
            await commands.create_job(job_id, config, model)
        await commands.create_job(
            "arm", msgspec.structs.replace(config, targeting=targeting), model
        )
        assert view.snapshot.jobs["entry"].routes == {"arm": targeting}
        if is_of_earlier_release:
            entry = msgspec.structs.replace(view.snapshot.jobs["entry"], routes=msgspec.UNSET)
            await view.commit({}, {JOB_PREFIX + "entry": entry})
            await asyncio.sleep(10)
        arm = view.snapshot.jobs["arm"]
        await view.commit({}, {JOB_PREFIX + "arm": "undecodable"})
        await asyncio.sleep(1)

        request = CheckIn("en", routed_round_ids={})
        for check_in in (aggregator.check_ins.check_in, aggregator.multi_job.check_in):
            with pytest.raises(UnavailableError, match="job 'arm' is blocked"):
                await check_in("entry", "a", request)
            assert await check_in("entry", "b", msgspec.structs.replace(request, locale="hi"))
        request = msgspec.structs.replace(request, other_job_ids=("other",))
        states = await aggregator.multi_job._list_states("entry", "a", request)
        assert [state.job.job_id for state in states] == ["other"]

        await view.commit({}, {JOB_PREFIX + "arm": arm})
        await commands.set_state("arm", "key", "stopped")
        assert view.snapshot.jobs["entry"].routes is msgspec.UNSET

    run_scenario(check_cluster)
