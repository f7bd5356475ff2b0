"""When a shard of an 8 MiB model commits its checkpoint."""

import pytest
from msgspec import structs

from rookfl.core.rounds.commit_schedule import CommitState, get_commit_delay

STATE = CommitState(
    replica_count=1,
    checkpoint_size=16 * 2**20,
    is_urgent=False,
    has_leaving_replica=False,
    uncommitted_report_count=1,
    committed_update_count=0,
    update_count=1,
    unreported_count=500,
    transfer_count=1,
    replicated_size=0,
    uploaded_size=100,
    batch_started_at=10,
    last_transfer_at=10,
    last_commit_at=10,
)
COMMITTED = {"committed_update_count": 200}


@pytest.mark.parametrize(
    ("changes", "expected_seconds"),
    [
        ({}, 2),
        ({"replicated_size": 11}, 4),
        ({"transfer_count": 0}, 0.125),
        ({"transfer_count": 0, "replicated_size": 11}, 0.5),
        ({"uncommitted_report_count": 256}, 0),
        ({"unreported_count": 0}, 0),
        ({"is_urgent": True}, 0),
        ({"uncommitted_report_count": 0}, None),
        ({"uncommitted_report_count": 0, "has_leaving_replica": True}, 1),
    ],
)
def test_commit_delay(changes, expected_seconds):
    assert get_commit_delay(structs.replace(STATE, **changes), now=10) == expected_seconds


@pytest.mark.parametrize(
    ("changes", "due_at"),
    [
        ({"batch_started_at": 101}, 103),
        # A small model's commits are spaced by the shard's size.
        ({"batch_started_at": 101, "checkpoint_size": 1000}, 102.5),
        # The commit that lets the round close waits for its updates, and none starts just before.
        ({"batch_started_at": 103, "update_count": 199}, 107),
        ({"batch_started_at": 103, "update_count": 200}, 103),
        ({"batch_started_at": 103, "has_committed_quorum": True}, 105),
        ({"batch_started_at": 103, "last_transfer_at": 104}, 105.95),
        # If the round does not close, the next commit follows after a tenth of its age.
        ({"batch_started_at": 105}, 107.7),
        ({"batch_started_at": 107, "last_commit_at": 107, "update_count": 201} | COMMITTED, 108.8),
    ],
)
def test_commits_fit_a_secure_close(changes, due_at):
    state = CommitState(
        **structs.asdict(STATE)
        | {"checkpoint_size": 2**24, "transfer_count": 1, "last_commit_at": 100}
        | {"commit_seconds": 1, "opened_at": 100, "planned_close_at": 107}
        | {"required_update_count": 200, "last_transfer_at": 110}
        | changes
    )
    now = state.batch_started_at
    assert now + get_commit_delay(state, now) == pytest.approx(due_at)


@pytest.mark.parametrize(
    ("changes", "due_at"),
    [
        ({"batch_started_at": 101}, 103),
        ({"batch_started_at": 101, "uncommitted_report_count": 256}, 101),
        # No periodic commit or full batch competes with the sum, for up to 5 s.
        ({"batch_started_at": 103}, 108),
        ({"batch_started_at": 106}, 109.8),
        ({"batch_started_at": 104.5, "uncommitted_report_count": 256}, 109.5),
        ({"batch_started_at": 106, "is_urgent": True}, 106),
        ({"batch_started_at": 106, "unreported_count": 0}, 106),
        ({"batch_started_at": 110}, 112),
    ],
)
def test_plain_round_commits_nothing_around_its_planned_close(changes, due_at):
    state = structs.replace(STATE, last_commit_at=100, opened_at=100, planned_close_at=107)
    state = structs.replace(state, **changes)
    now = state.batch_started_at
    assert now + get_commit_delay(state, now) == pytest.approx(due_at)


@pytest.mark.parametrize(
    ("changes", "due_at"),
    [
        ({"batch_started_at": 101}, 103),
        ({"batch_started_at": 103}, 105.5),
        ({"batch_started_at": 104.5, "uncommitted_report_count": 256}, 105.5),
        # The publication is expected before this batch is 4 s old.
        ({"batch_started_at": 105}, 109.8),
    ],
)
def test_batch_that_cannot_wait_for_the_publication_is_committed_before_the_close(changes, due_at):
    state = structs.replace(STATE, last_commit_at=100, opened_at=100, planned_close_at=107)
    state = structs.replace(state, delays_last_replica=True, **changes)
    now = state.batch_started_at
    assert now + get_commit_delay(state, now) == pytest.approx(due_at)
