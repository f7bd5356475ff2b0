"""A key holder whose initial count is outside the protocol's range does not report readiness."""

import contextlib
import sqlite3

import pytest

from rookfl.core.masking.policy import HolderPolicy
from rookfl.key_holder.endorsement_counts import DATABASE_FILE, EndorsementCounts
from rookfl.protocol.errors import UnavailableError


@pytest.mark.parametrize("count", [2**60, -5, "x"])
def test_invalid_initial_count_fails_the_health_check(tmp_path, count):
    counts = EndorsementCounts(tmp_path / DATABASE_FILE, HolderPolicy())
    counts.check_health()
    with contextlib.closing(sqlite3.connect(tmp_path / DATABASE_FILE)) as database, database:
        database.execute("UPDATE counts SET count = ?", (count,))
    with pytest.raises(UnavailableError, match="is damaged"):
        counts.check_health()
