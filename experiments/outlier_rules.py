"""Runs generated cases with faulty phones and parts of the outlier rule (journal/outliers.md).

Usage: python -m experiments.outlier_rules SEED CASE_GLOBS FAULTS RULES PROCESS_COUNT
The lists are separated by commas. A fault is `none`, one of the benchmark's, or `noise=RATIO`.
"""

import contextlib
import itertools
import json
import math
import sys
from collections import Counter
from unittest import mock

import numpy as np
from msgspec import structs

from benchmarks.generality import variants
from benchmarks.generality.cases import generate_cases
from benchmarks.generality.runs import LAST_VERSION_COUNT, ROUND_COUNT, create_job
from benchmarks.generality.task import CaseTask
from rookfl.core.aggregation import outliers
from rookfl.core.config import JobConfig
from rookfl.core.versions.rollback import derive_rollback
from rookfl.simulator.virtual.job import VirtualJob
from testkit.cache import ensure_cache_directory
from testkit.workers import create_worker_pool

_RULE_CONSTANTS = {
    "no-weights": {"_PROJECTION_TOLERANCE": 0},
    "no-density": {"_MIN_NOISE_DENSITY": 2},
    "no-norm": {"_MAX_NORM_RATIO": 1e30},
    "tight-norm": {"_MAX_NORM_RATIO": 1.5},
}
_RULE_SETTINGS = {
    "off": {"reject_outliers": False},
    "unclipped": {"reject_outliers": False, "adaptive_clipping": False},
}


class UnnormalizedJob(VirtualJob):
    def plan_round(self, *arguments):
        plan, device_classes = super().plan_round(*arguments)
        rule = structs.replace(plan.outlier_rule, is_normalized=False)
        return structs.replace(plan, outlier_rule=rule), device_classes


def run_variant(rule, fault, case):
    kind, _, ratio = fault.partition("=")
    task = CaseTask(case, "test") if kind == "none" else variants.FaultyTask(case, "test", kind)
    job_type = UnnormalizedJob if rule == "no-normalization" else VirtualJob
    job = create_job(case, JobConfig(**_RULE_SETTINGS.get(rule, {})), task, job_type)
    accuracies, causes, update_count = [], Counter(), 0
    max_norm_fraction, min_density_margin = 0, math.inf
    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.dict(vars(outliers), _RULE_CONSTANTS.get(rule, {})))
        if ratio:
            stack.enter_context(mock.patch.object(variants, "_NOISE_RATIOS", [float(ratio)]))
        for round_id in range(1, ROUND_COUNT + 1):
            if rule == "rollback" and round_id == ROUND_COUNT - LAST_VERSION_COUNT:
                record = job.latest.record
                restored = record.version, job.latest.blobs[record.model_digest]
                job.set_latest(derive_rollback(record, job.manifest, job.config, *restored))
            accuracies += filter(None, [job.run_attempt(round_id).accuracies])
            causes.update({item.cause: item.count for item in job.last_round.outlier_counts})
            plan, updates = job.manifest.plan, job.manifest.updates
            update_count += job.last_round.update_count
            if limits := plan and plan.outlier_rule and plan.outlier_rule.limits:
                norm, density = np.max([(entry.norm, entry.density) for entry in updates], axis=0)
                max_norm_fraction = max(max_norm_fraction, norm / limits.max_norm)
                min_density_margin = min(min_density_margin, limits.max_density - density)
    dialect_accuracies = np.mean(accuracies[-LAST_VERSION_COUNT:], axis=0)
    return {
        "case": case.name,
        "fault": fault,
        "rule": rule,
        "accuracy": round(dialect_accuracies.mean(), 2),
        "lowest_dialect": round(dialect_accuracies.min(), 2),
        "version_count": len(accuracies),
        "update_count": update_count,
        "rejected": causes,
        "max_norm_fraction": round(max_norm_fraction, 2),
        "min_density_margin": round(min_density_margin, 3),
    }


def main():
    seed, *lists, process_count = sys.argv[1:]
    patterns, faults, rules = (text.split(",") for text in lists)
    runs = itertools.product(rules, faults, generate_cases(int(seed), patterns))
    with ensure_cache_directory(), create_worker_pool(int(process_count)) as executor:
        for result in executor.map(run_variant, *zip(*runs, strict=True)):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
