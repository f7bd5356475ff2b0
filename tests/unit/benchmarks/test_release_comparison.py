import math

import msgspec
import pytest

from benchmarks.release_comparison.__main__ import compute_costs
from rookfl.simulator.virtual.job import Attempt


def compute_curve_costs(curve_file, accuracies):
    """Each attempt takes 10 s and 100 bytes, and the target is 15. None is an abandoned attempt."""
    attempts = [Attempt(10, 100, 0, 0, 0, accuracy and [accuracy]) for accuracy in accuracies]
    curve_file.write_bytes(msgspec.json.Encoder().encode_lines(attempts))
    return compute_costs(curve_file, baseline=18)


def test_costs_include_abandoned_attempts_and_later_drops(tmp_path):
    accuracies = [10, None, 12, 14, 16, 18, 14, *[16] * 5]
    kept, reached = compute_curve_costs(tmp_path / "curve.jsonl", accuracies)
    assert kept == pytest.approx([8, 80, 800])
    assert reached == pytest.approx([4.5, 45, 450])


def test_a_missed_target_has_infinite_costs(tmp_path):
    assert (compute_curve_costs(tmp_path / "curve.jsonl", [14] * 10) == math.inf).all()
