"""Version 0 has no step, so devices train its plain copy."""

import numpy as np

from rookfl.client import TrainingResult
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.downloads import find_parent
from rookfl.simulator.in_process import simulate_job

WEIGHT = np.random.default_rng(0).standard_normal((64, 32), np.float32)


def report_error(model, settings, data):
    loss = float(np.mean((model["weight"] - WEIGHT) ** 2))
    return TrainingResult(model, example_count=1, metrics={"loss": loss})


def test_large_cohort_measures_a_model_with_uncorrelated_columns_as_it_is():
    data_by_user = {str(index): [0] for index in range(400)}
    config = {"cohort_size": 300, "max_version": 1}
    [version] = simulate_job(
        {"weight": WEIGHT}, report_error, data_by_user, config, process_count=1, show_progress=False
    )
    # That is the rounding error of int8.
    assert version.metrics["loss"].mean < 1e-4


def test_spacing_that_format_6_stored_for_version_0_is_ignored():
    records = [VersionRecord(n, n, "m", "d", 1, None, None, copy_spacing=3.0) for n in range(2)]
    assert [find_parent(records, record) for record in records] == [None, records[0]]
