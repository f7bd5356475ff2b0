"""How an aggregator limits and survives a backlog of reports at the key holders."""

import asyncio
import random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from rookfl.aggregator.checkin.decision import Action, Membership, RequestState
from rookfl.aggregator.checkin.handler import CheckInService
from rookfl.aggregator.checkin.masking_support import get_assignment_time
from rookfl.aggregator.shards.shard import Shard
from rookfl.core.config import JobConfig, QueryConfig
from rookfl.protocol.device import CANDIDATE_HOLD_SECONDS, Pending
from rookfl.protocol.errors import UnavailableError

QUERY_JOB = SimpleNamespace(config=JobConfig(query=QueryConfig("heavy-hitters", 1)))
OPENED_AT = 1000.0


def create_membership(invited_count, pseudonym):
    return Membership(
        SimpleNamespace(invited_count=invited_count, opened_at=OPENED_AT), pseudonym, ""
    )


def list_delays(job, invited_count):
    source = random.Random(0)
    # A cohort has the lowest ranks, so its pseudonyms start with zeros.
    pseudonyms = [bytes(2) + source.randbytes(14) for _ in range(invited_count)]
    times = [get_assignment_time(job, create_membership(invited_count, p)) for p in pseudonyms]
    return np.array(times) - OPENED_AT


async def test_shard_fails_only_while_no_report_is_registered():
    shard = Shard(SimpleNamespace(timeout_seconds=2), None, None, Mock(refusal_buckets=None))
    shard._loop, registrations = Mock(), []

    def time_out_upload(started_at, has_progress):
        shard._loop.time.return_value = started_at
        with pytest.raises(UnavailableError), shard.observe_registration(registrations.__len__):
            registrations.extend([None] * has_progress)
            raise UnavailableError("the key holders timed out")
        return shard.failing_since

    assert [time_out_upload(time, has_progress=True) for time in (10, 20, 30)] == [None] * 3
    assert [time_out_upload(time, has_progress=False) for time in (40, 50)] == [None, 40]
    assert time_out_upload(60, has_progress=True) is None
    assert time_out_upload(70, has_progress=False) is None


@pytest.mark.parametrize("invited_count", [6500, 65_000])
def test_query_assignments_have_a_constant_rate(invited_count):
    delays = list_delays(QUERY_JOB, invited_count)
    expected_counts = [1300] * (invited_count // 1300)
    assert np.bincount(delays.astype(int)).tolist() == pytest.approx(expected_counts, rel=0.12)


def test_pacing_leaves_half_of_the_deadline_and_delays_no_training():
    job = SimpleNamespace(config=JobConfig(query=QUERY_JOB.config.query, deadline_seconds=4))
    assert 1.9 < list_delays(job, 6500).max() <= 2
    assert list_delays(SimpleNamespace(config=JobConfig()), 6500).max() <= 0


@pytest.mark.parametrize(
    ("remaining_seconds", "has_waited", "expected_seconds"),
    [(3, False, 3), (25, False, CANDIDATE_HOLD_SECONDS), (3, True, 0), (0.1, False, None)],
)
async def test_check_in_is_held_once_until_its_assignment_is_due(
    monkeypatch, remaining_seconds, has_waited, expected_seconds
):
    membership = create_membership(65_000, b"\xff" * 16)
    service = Mock(_assign_member=AsyncMock(return_value="assignment"))
    now = get_assignment_time(QUERY_JOB, membership) - remaining_seconds
    service._view.clock.get_time.return_value = now
    monkeypatch.setattr(asyncio, "sleep", sleep := AsyncMock())
    progress = RequestState(now, has_waited=has_waited)

    reply = await CheckInService._perform_action(
        service, Action.ASSIGN, Mock(), QUERY_JOB, Mock(membership=membership), progress, 0
    )

    if expected_seconds is None:
        assert reply == "assignment"
    else:
        assert reply == Pending()
        sleep.assert_awaited_once_with(pytest.approx(expected_seconds))
