"""A key holder that has lost endorsements states no earlier count, whatever its clock shows."""

import shutil
import time

import pytest

from rookfl.core.masking.descriptor import Attempt
from rookfl.core.masking.policy import HolderPolicy
from rookfl.key_holder.endorsement_counts import ComparedList, EndorsementCounts

ATTEMPT = Attempt("job", 1, 0, "9f" * 32)


@pytest.mark.parametrize("is_copy", [False, True], ids=["empty", "copy"])
def test_count_changes_after_a_disk_loss_with_a_reset_clock(tmp_path, monkeypatch, is_copy):
    monkeypatch.setattr(time, "time_ns", lambda: 0)
    original_path, replacement_path = tmp_path / "original.sqlite", tmp_path / "replacement.sqlite"
    original = EndorsementCounts(original_path, HolderPolicy())
    count = original.read_count(ATTEMPT)
    if is_copy:
        shutil.copy(original_path, replacement_path)
    assert original.increment_count(ATTEMPT, count, ComparedList({}))
    replacement = EndorsementCounts(replacement_path, HolderPolicy())
    assert replacement.read_count(ATTEMPT) not in (count, count + 1)
