"""Runs the regression guard on a job record, with devices that exist only as their scores."""

import random
from collections.abc import Callable
from typing import NamedTuple

from rookfl.core.config import JobConfig
from rookfl.core.quality import checks
from rookfl.core.quality.paired_scores import (
    create_report,
    list_device_groups,
    sum_reports,
)
from rookfl.core.quality.trends import compute_levels
from rookfl.core.records.evaluation import (
    POOLED_STRATUM,
    add_metric_sums,
    count_invalid_values,
    create_metric_sums,
    summarize_metrics,
)
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds import guard, transitions


class Device(NamedTuple):
    stratum: str
    # Returns the device's metrics for a version.
    score: Callable[[int], dict[str, float]]
    app_version: str = "1"
    can_evaluate: bool = True


def create_record(version):
    return VersionRecord(version, version, "manifest", "model", 1, None, None)


class GuardedJob:
    """Each round has new devices. Those that a check samples also report to the round."""

    def __init__(self, cohort_size, seed=0, **settings):
        config = JobConfig(cohort_size, **settings)
        self.job = transitions.create_job("job", "salt", config, create_record(0), 0)
        self.generator = random.Random(seed)
        self.scorer_count = 0
        self._reports = []

    @property
    def version(self):
        return self.job.latest.version

    @property
    def state(self):
        return guard.get_guard_state(self.job)

    def run_round(self, devices):
        config, sums = self.job.config, {}
        for device in devices:
            self._collect_scores(device)
            stratum = POOLED_STRATUM if self.job.is_secure else device.stratum
            add_metric_sums(
                sums, create_metric_sums(config, stratum, 1, device.score(self.version))
            )
        levels = compute_levels(config, summarize_metrics(config, sums), count_invalid_values(sums))
        job = guard.observe_round(self.job, levels)
        job = transitions.add_version(job, create_record(self.version + 1))
        if concluded := guard.apply_scores(job, sum_reports(config, self._reports)):
            job, self._reports = concluded, []
        self.job = transitions.apply_requests(job, 0)

    def run_until(self, version, create_devices):
        """Stop at `version` or at a pause. Return the regression, if any."""
        while self.version < version and self.job.is_running:
            self.run_round(create_devices(self.version))
        return self.job.regression

    def _collect_scores(self, device):
        config, state = self.job.config, self.state
        groups = list_device_groups(config, device.stratum, device.app_version)
        if device.can_evaluate and checks.is_sampled(state, self.generator.random(), groups):
            versions = state.check.candidate_version, checks.get_reference_version(state, groups)
            assert all(map(self.job.retained.has_model, versions))
            scores = [device.score(version) for version in versions]
            self._reports.append(create_report(config, groups, scores))
            self.scorer_count += 1
