"""The check that a round is not abandoned while a member may still report."""

from types import SimpleNamespace

import pytest
from msgspec import structs

from rookfl.core.records.rounds import Phase, Round
from tests.robustness.update_checks import check_early_abandonment

REPORT = Round(1, Phase.ABANDONED, 7.0, invited_count=3, deadline=60.0, sealed_at=6.0)


@pytest.mark.parametrize(
    ("changes", "violation_count"),
    [({}, 1), ({"sealed_at": 60.1}, 0), ({"invited_count": 2}, 0), ({"sealed_at": None}, 0)],
)
def test_silent_member_forbids_an_early_abandonment(changes, violation_count):
    attempt = SimpleNamespace(
        round_id=1,
        is_abandoned=True,
        report=structs.replace(REPORT, **changes),
        replies=[SimpleNamespace(client="a", method="DELETE")],
        uploads=[SimpleNamespace(exchange=SimpleNamespace(client="b"))],
    )
    index = SimpleNamespace(
        attempts={1: attempt},
        run=SimpleNamespace(config=SimpleNamespace(quorum=2)),
        is_within_fault_model=lambda _: True,
        is_ended_by_operator=lambda _: False,
        is_ended_by_small_slice=lambda _: False,
    )

    assert len(list(check_early_abandonment(index))) == violation_count
