"""Cohorts that are invited while earlier rounds run, on the virtual clock."""

import asyncio
import itertools

import pytest

from rookfl.coordinator.leader.candidates import CandidateCollector
from rookfl.coordinator.leader.derivation import VersionDeriver
from rookfl.coordinator.leader.opening import RoundOpener
from rookfl.core.config import AverageConfig
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.nodes import get_node_name
from rookfl.core.rounds.pipeline import MAX_INVITED_ROUND_COUNT
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.device import Assignment, CheckIn, Invitation, Rejection
from rookfl.protocol.evaluations import EvaluationRequest, VersionReference
from rookfl.storage.state import records
from tests.state_machine.invited_fleet import (
    JOB_ID,
    WORK_SECONDS,
    run_fleet,
)
from tests.state_machine.schedule import CONFIG


@pytest.fixture
def planned_members(monkeypatch):
    """The members from which each round was planned, in the order of the plans."""
    plan_round, members = RoundOpener._plan_round, []

    def record_members(opener, job, cohort, *arguments):
        members.append(cohort.list_members())
        return plan_round(opener, job, cohort, *arguments)

    monkeypatch.setattr(RoundOpener, "_plan_round", record_members)
    return members


def list_gaps(job):
    """Return the time from the end of each round to the opening of the next."""
    return [b.opened_at - a.phase_started_at for a, b in itertools.pairwise(job.ended_rounds)]


def list_cohort_keys(fleet):
    prefix = records.format_cohort_prefix(JOB_ID)
    return [key for key in fleet.environment.values if key.startswith(prefix)]


@pytest.mark.parametrize(("prefetch_seconds", "depth"), [(0.5, 1), (7, 3)])
def test_rounds_follow_at_once_and_are_planned_with_every_report(
    planned_members, prefetch_seconds, depth
):
    async def check_fleet(fleet):
        fleet.prefetch_seconds.default_factory, depths = lambda: prefetch_seconds, []
        fleet.add_devices(8 * CONFIG.cohort_size)
        await fleet.wait_for_version(5)
        job = await fleet.wait_until(
            lambda job: depths.append(len(job.invited_rounds)) or job.latest.version == 12
        )

        assert max(list_gaps(job)[5:]) < 0.1
        assert list_gaps(job)[0] < 0.1
        assert depth <= max(depths) <= min(depth + 1, MAX_INVITED_ROUND_COUNT)
        assert all(member.report for members in planned_members for member in members)
        for replies in fleet.replies[10].values():
            assert [type(reply) for reply in replies[:2]] == [Invitation, Invitation]
            assert replies[0].prefetch.version < replies[-1].model.version == 9

    run_fleet(check_fleet)


def test_one_straggler_does_not_delay_the_opening(planned_members):
    async def check_fleet(fleet):
        fleet.prefetch_seconds["0"] = 60
        fleet.add_devices(CONFIG.cohort_size)
        job = await fleet.wait_until(lambda job: job.active_round)
        assert 1 < job.active_round.opened_at - job.active_round.invited_at < 2
        assert all(member.report for member in planned_members[0])

    run_fleet(check_fleet)


def test_old_clients_are_invited_ahead_without_an_invitation(planned_members):
    async def check_fleet(fleet):
        fleet.add_devices(4 * CONFIG.cohort_size, can_prefetch=False)
        job = await fleet.wait_for_version(4)
        assert all(round_.invited_at for round_ in job.ended_rounds[1:])
        assert max(list_gaps(job)) < 0.1
        assert {round_.update_count for round_ in job.ended_rounds} == {CONFIG.cohort_size}
        replies = [r for item in fleet.replies.values() for r in itertools.chain(*item.values())]
        assert all(isinstance(reply, Assignment) for reply in replies)
        assert not any(member.can_prefetch for members in planned_members for member in members)

    run_fleet(check_fleet)


@pytest.mark.parametrize(
    "command",
    [
        ("set_state", "paused"),
        ("set_state", "stopped"),
        ("update_config", {"targeting": {"locales": ["de"]}}),
        ("update_config", {"round_interval_seconds": 3600}),
    ],
)
def test_command_cancels_the_invited_rounds_and_releases_their_devices(command):
    async def check_fleet(fleet):
        fleet.add_devices(4 * CONFIG.cohort_size)
        round_id = (await fleet.wait_for_invited_round()).invited_rounds[0].round_id
        await fleet.run_command(*command)
        await asyncio.sleep(1)
        reply_count = sum(map(len, fleet.replies[round_id].values()))
        await asyncio.sleep(20)

        assert fleet.job.live_rounds == () and list_cohort_keys(fleet) == []
        assert sum(map(len, fleet.replies[round_id].values())) == reply_count
        if command[1] == "paused":
            await fleet.run_command("set_state", "running")
            job = await fleet.wait_until(lambda job: job.active_round)
            assert job.active_round.round_id > round_id

    run_fleet(check_fleet)


@pytest.mark.parametrize("is_rollback", [False, True])
def test_invited_round_opens_on_the_latest_version_after_an_abandonment(is_rollback):
    async def check_fleet(fleet):
        fleet.add_devices(4 * CONFIG.cohort_size)
        await fleet.wait_for_version(1)
        before = await fleet.wait_for_invited_round()
        round_id = before.invited_rounds[0].round_id
        if is_rollback:
            await fleet.run_command("roll_back", 0)
        fleet.can_upload = is_rollback
        job = await fleet.wait_until(lambda job: job.last_round_id == round_id)
        fleet.can_upload = True

        assert job.ended_rounds[-1].phase is Phase.ABANDONED
        assert job.active_round.base_version == before.latest.version + is_rollback
        job = await fleet.wait_for_version(job.latest.version + 1)
        assert job.latest.round_id == round_id

    run_fleet(check_fleet)


def test_new_leader_and_restarted_aggregators_recover_the_reports(planned_members):
    async def check_fleet(fleet):
        environment = fleet.environment
        fleet.prefetch_seconds.default_factory = lambda: 8
        fleet.add_devices(CONFIG.cohort_size)
        await fleet.wait_until(lambda job: job.invited_rounds)
        await asyncio.sleep(1)
        aggregators = environment.get_hosts("aggregator")
        leader = environment.hosts[get_node_name(aggregators[0].view.snapshot.leader.instance)]
        for host in (leader, *aggregators):
            host.process.kill()
            environment.start_host(host)

        assert (await fleet.wait_for_version(1)).latest.round_id == 1
        assert all(member.report for member in planned_members[0])

    run_fleet(check_fleet)


def test_member_that_has_given_up_its_invited_round_is_rejected():
    async def check_fleet(fleet):
        fleet.add_devices(2 * CONFIG.cohort_size)
        round_id = (await fleet.wait_for_invited_round()).invited_rounds[0].round_id
        check_ins = fleet.environment.get_hosts("aggregator")[0].service.check_ins
        request = CheckIn(can_prefetch=True, completed_round_id=round_id)
        reply = await check_ins.check_in(JOB_ID, next(iter(fleet.replies[round_id])), request)
        assert isinstance(reply, Rejection)

    run_fleet(check_fleet)


def test_cohort_whose_devices_have_left_is_cancelled_long_before_the_deadline():
    async def check_fleet(fleet):
        fleet.prefetch_seconds.default_factory = lambda: 0.1
        fleet.add_devices(2 * CONFIG.cohort_size)
        job = await fleet.wait_for_invited_round()
        fleet.environment.fail_blob_writes(JOB_ID)
        await asyncio.sleep(1)
        for device_id in fleet.replies[job.invited_rounds[0].round_id]:
            fleet.tasks[device_id].cancel()
        await asyncio.sleep(30)
        fleet.environment.fail_blob_writes(None)

        job = await fleet.wait_for_version(2)
        assert [round_.round_id for round_ in job.ended_rounds] == [1, 3]

    run_fleet(check_fleet)


def test_devices_that_are_silent_during_a_long_prefetch_keep_their_round(planned_members):
    async def check_fleet(fleet):
        fleet.prefetch_seconds.default_factory, fleet.reports_early = lambda: 80, False
        fleet.add_devices(CONFIG.cohort_size)
        assert (await fleet.wait_for_version(1)).latest.round_id == 1
        assert all(member.can_prefetch and not member.report for member in planned_members[0])

    run_fleet(check_fleet, deadline_seconds=150)


def test_long_block_cancels_the_invited_rounds():
    async def check_fleet(fleet):
        fleet.add_devices(4 * CONFIG.cohort_size)
        await fleet.wait_for_invited_round()
        fleet.environment.fail_blob_writes(JOB_ID)
        await asyncio.sleep(30)
        assert fleet.job.blocked_reason and fleet.job.invited_rounds
        await asyncio.sleep(60)
        assert fleet.job.blocked_reason and not fleet.job.invited_rounds
        fleet.environment.fail_blob_writes(None)
        await fleet.wait_for_version(3)

    run_fleet(check_fleet)


def test_long_interval_invites_only_shortly_before_the_opening():
    async def check_fleet(fleet):
        fleet.add_devices(4 * CONFIG.cohort_size)
        job = await fleet.wait_for_version(4)
        for previous, round_ in itertools.pairwise(job.ended_rounds):
            assert 60 <= round_.opened_at - previous.opened_at < 62
            assert round_.opened_at - round_.invited_at < 3

    run_fleet(check_fleet, round_interval_seconds=60)


def test_no_cohort_is_invited_beyond_max_version():
    async def check_fleet(fleet):
        fleet.prefetch_seconds.default_factory = lambda: 10
        fleet.add_devices(8 * CONFIG.cohort_size)
        job = await fleet.wait_for_version(5)
        assert job.last_used_round_id == 5 and list_cohort_keys(fleet) == []

    run_fleet(check_fleet, max_version=5)


@pytest.mark.parametrize("has_stale_leader", [False, True])
def test_private_job_keeps_its_separation_over_invited_cohorts(monkeypatch, has_stale_leader):
    gather_candidates = CandidateCollector.gather_candidates

    async def gather_late(collector, *arguments):
        """A round publishes, and its members return, after the leader has taken its snapshot."""
        await asyncio.sleep(WORK_SECONDS + 2)
        return await gather_candidates(collector, *arguments)

    if has_stale_leader:
        monkeypatch.setattr(CandidateCollector, "gather_candidates", gather_late)

    async def check_fleet(fleet):
        fleet.prefetch_seconds.default_factory = lambda: 4
        fleet.add_devices(6 * CONFIG.cohort_size)
        job = await fleet.wait_for_version(12)

        assert [round_.round_id for round_ in job.ended_rounds] == list(range(1, 13))
        for first, second in itertools.combinations(range(1, 13), 2):
            shared_ids = fleet.replies[first].keys() & fleet.replies[second].keys()
            assert second - first >= 3 or not shared_ids
        pairs = itertools.pairwise(job.ended_rounds)
        assert any(b.invited_at < a.phase_started_at for a, b in pairs)
        assert not fleet.replies[5].popitem()[1][0].asks_example_count

    privacy = PrivacyConfig(epsilon=8, delta=1e-6, round_count=12, min_separation=3)
    run_fleet(check_fleet, privacy=privacy, adaptive_clipping=False, optimizer=AverageConfig())


def test_evaluation_round_is_invited_behind_the_invited_training_round():
    async def check_fleet(fleet):
        fleet.add_devices(4 * CONFIG.cohort_size, can_evaluate=True)
        await fleet.wait_for_version(2)
        before = await fleet.wait_for_invited_round()
        coordinator = fleet.environment.get_hosts("coordinator")[0].service
        request = EvaluationRequest(VersionReference(1), VersionReference(0))
        await coordinator.evaluations.start_evaluation(JOB_ID, "key", request)
        job = await fleet.wait_until(lambda job: job.active_evaluation)
        await asyncio.sleep(1)

        round_ = job.active_round
        assert round_.round_id > before.invited_rounds[-1].round_id
        assert round_.invited_at < job.ended_rounds[-1].phase_started_at
        for replies in fleet.replies[round_.round_id].values():
            assert replies[0].prefetch.digest == replies[-1].evaluated_models[0].digest

    run_fleet(check_fleet)


def test_change_of_the_job_record_does_not_repeat_a_publication(monkeypatch):
    derive_version, round_ids = VersionDeriver._run_derivation, []

    async def derive_slowly(deriver, job, *arguments):
        round_ids.append(job.active_round.round_id)
        await asyncio.sleep(3)
        return await derive_version(deriver, job, *arguments)

    async def check_fleet(fleet):
        fleet.add_devices(4 * CONFIG.cohort_size)
        await fleet.wait_until(lambda job: round_ids)
        await fleet.run_command("set_state", "paused")
        job = await fleet.wait_for_version(1)
        assert (round_ids, job.state, job.invited_rounds) == ([1], "paused", ())

    monkeypatch.setattr(VersionDeriver, "_run_derivation", derive_slowly)
    run_fleet(check_fleet)
