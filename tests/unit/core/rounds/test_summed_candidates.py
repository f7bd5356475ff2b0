"""Which candidates of an earlier sum a secure job invites after a rollback."""

import pytest

from rookfl.core.devices.selection import Candidate
from rookfl.core.rounds.secure_rounds import rank_summed_last


@pytest.mark.parametrize(("other_count", "summed_count"), [(0, 6), (2, 4), (6, 0), (7, 0)])
def test_summed_candidates_fill_only_vacancies(other_count, summed_count):
    summed = {bytes([0, index]): Candidate("en/0", is_summed=True) for index in range(8)}
    others = {bytes([1, index]): Candidate("en/0") for index in range(other_count)}

    selected = rank_summed_last(summed | others, 6)

    assert set(selected) == {*sorted(others)[:6], *sorted(summed)[:summed_count]}
