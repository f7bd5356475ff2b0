from collections import Counter

import pytest

from rookfl.core.devices.job_priority import Selection, choose_job

PRIORITIES = {"high": 40, "default": 10, "low": 5}


def test_scarce_devices_fill_more_cohorts_of_a_higher_priority():
    """A cohort fills with the devices of one second, and the job's next selection then starts."""
    started_at, counts = dict.fromkeys(PRIORITIES, 0.0), Counter()
    for now in range(1, 1001):
        selections = [Selection(started_at[key], key, 35, p) for key, p in PRIORITIES.items()]
        counts[job_id := choose_job(selections, now)] += 1
        started_at[job_id] = now
    assert counts["high"] > 2 * counts["default"]
    assert counts["default"] == pytest.approx(2 * counts["low"], rel=0.2)


def test_job_that_never_fills_leaves_every_job_a_time_slice():
    selections = [Selection(0, "high", 35, 100), Selection(900, "low", 35, 1)]
    counts = Counter(choose_job(selections, now) for now in range(1000, 1350))
    assert counts == {"high": 280, "low": 70}
