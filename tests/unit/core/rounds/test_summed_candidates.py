"""Which candidates of an earlier sum a secure job invites after a rollback."""

from types import SimpleNamespace

import pytest

from rookfl.core.devices.selection import Candidate
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds.secure_rounds import omit_summed_candidates

SHORT_ROUND = {"base_version": 5, "sealed_at": 1.0, "update_count": 2}


@pytest.mark.parametrize(
    ("other_count", "round_fields", "expected_summed_count"),
    [
        (3, {}, 0),
        (2, {}, 4),
        (3, SHORT_ROUND, 3),
        (7, SHORT_ROUND, 0),
        (3, SHORT_ROUND | {"base_version": 4}, 0),
        (3, SHORT_ROUND | {"sealed_at": None}, 0),
        (3, SHORT_ROUND | {"update_count": 3}, 0),
    ],
)
def test_summed_candidates_fill_only_the_cohort_of_a_fleet_that_lacks_its_quorum(
    other_count, round_fields, expected_summed_count
):
    job = SimpleNamespace(
        retrained_version=5,
        cohort_size=6,
        config=SimpleNamespace(quorum=3),
        ended_rounds=[Round(1, Phase.ABANDONED, 2, **round_fields)],
    )
    summed = {bytes([0, index]): Candidate("en/0", is_summed=True) for index in range(8)}
    others = {bytes([1, index]): Candidate("en/0") for index in range(other_count)}

    selected = omit_summed_candidates(job, summed | others)

    assert set(selected) == {*others, *sorted(summed)[:expected_summed_count]}
