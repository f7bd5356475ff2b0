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
        # One commit starts 1.3 durations or 15% before the close, and none just before that one.
        ({"batch_started_at": 105.5}, 105.7),
        ({"batch_started_at": 105.5, "commit_seconds": 0}, 105.95),
        ({"batch_started_at": 103}, 105.7),
        ({"batch_started_at": 103, "has_committed_quorum": True}, 105),
        # If the round does not close then, the next follows after a fourteenth of the round.
        ({"batch_started_at": 106, "last_commit_at": 106}, 107.5),
    ],
)
def test_commits_fit_a_planned_close(changes, due_at):
    state = CommitState(
        **structs.asdict(STATE)
        | {"checkpoint_size": 2**24, "transfer_count": 1, "last_commit_at": 100}
        | {"commit_seconds": 1, "opened_at": 100, "planned_close_at": 107}
        | changes
    )
    now = state.batch_started_at
    assert now + get_commit_delay(state, now) == pytest.approx(due_at)
