"""False alarms and detection delays of the regression guard, on the reports of healthy runs."""

import functools
import math
from collections import Counter
from typing import Annotated

import numpy as np
import typer

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.in_process import InProcessJob
from benchmarks.generality.cases import generate_cases
from benchmarks.generality.runs import ROUND_COUNT, create_job, run_job
from benchmarks.generality.task import CaseTask
from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import get_locale
from rookfl.core.quality.guard import advance_trends
from rookfl.core.quality.histograms import create_histograms
from rookfl.core.records.evaluation import add_metric_sums
from testkit.cache import cache_on_disk, ensure_cache_directory
from testkit.workers import create_worker_pool

_CONFIG = JobConfig()
_TIME_ZONE_ROUND_COUNT = 100
_ONSET_VERSION = 40


@cache_on_disk
def record_reports(seed, name):
    """Return, per published round, each device's stratum, weight, loss and accuracy."""
    if name in CASES:
        job = InProcessJob(CASES[name].replace_seed(seed), _CONFIG, "test")
    else:
        [case] = generate_cases(seed, [name])
        job = create_job(case, _CONFIG, CaseTask(case, "test"))
    sum_updates, iterate_uploads, metrics, rounds = job.sum_updates, job.iterate_uploads, {}, {}

    def record_uploads(*arguments):
        for update in iterate_uploads(*arguments):
            metrics[str(update.index)] = update.metrics
            yield update

    def record_round(*arguments):
        accumulator = sum_updates(*arguments)
        rounds[job.latest.record.version] = [
            (entry.stratum, entry.weight, metrics[key]["loss"], metrics[key]["accuracy"])
            for key, entry in accumulator.entries.items()
            if metrics[key]
        ]
        return accumulator

    job.iterate_uploads, job.sum_updates = record_uploads, record_round
    run_job(job, _TIME_ZONE_ROUND_COUNT if "zones" in name else ROUND_COUNT)
    return list(rounds.values())


def sample_devices(count, reports, version):
    return [reports[i] for i in np.random.default_rng(version).permutation(len(reports))[:count]]


def hide_locales(reports, version):
    return [("und/0", *report[1:]) for report in reports]


def add_false_reports(share, reports, version):
    count = round(share * len(reports)) if version >= _ONSET_VERSION else 0
    return reports + [
        (*report[:2], 100.0, 0.0) for report in sample_devices(count, reports, version)
    ]


def scale_losses(factor, growth, reports, version):
    factor = factor * growth ** (version - _ONSET_VERSION + 1) if version >= _ONSET_VERSION else 1
    return [
        (stratum, weight, factor * loss, accuracy) for stratum, weight, loss, accuracy in reports
    ]


def damage_locale(reports, version):
    """Triple the loss of the locale whose share is nearest to a tenth."""
    counts = Counter(get_locale(report[0]) for report in reports)
    locale = min(counts, key=lambda name: abs(counts[name] - len(reports) / 10))
    return [
        *(report for report in reports if get_locale(report[0]) != locale),
        *scale_losses(3, 1, [r for r in reports if get_locale(r[0]) == locale], version),
    ]


def damage_devices(share, reports, version):
    """Multiply the loss of a random `share` of the devices by 10."""
    reports, count = sample_devices(len(reports), reports, version), round(share * len(reports))
    return scale_losses(10, 1, reports[:count], version) + reports[count:]


def roll_out_build(unit, reports, version):
    """A build that reports `unit` times the loss reaches a tenth more of the devices per round."""
    count = round(len(reports) * np.clip((version - _ONSET_VERSION + 2) / 10, 0, 1))
    reports = sample_devices(len(reports), reports, version)
    changed = [(s, weight, unit * loss, a, "2.0") for s, weight, loss, a in reports[:count]]
    return changed + reports[count:]


def chain_variants(first, second, reports, version):
    return second(first(reports, version), version)


HEALTHY_VARIANTS = {
    "as recorded": lambda reports, version: reports,
    "no locales": hide_locales,
    "300 devices": functools.partial(sample_devices, 300),
    "30 devices": functools.partial(sample_devices, 30),
    "1% false reports": functools.partial(add_false_reports, 0.01),
    "5% false reports": functools.partial(add_false_reports, 0.05),
    "10% false reports": functools.partial(add_false_reports, 1 / 9),
    "new build": functools.partial(roll_out_build, 1),
    "new build, unit x10": functools.partial(roll_out_build, 10),
    "the same, 36 devices": functools.partial(
        chain_variants, functools.partial(sample_devices, 36), functools.partial(roll_out_build, 10)
    ),
}
FAULTY_VARIANTS = {
    "loss NaN": functools.partial(scale_losses, math.nan, 1),
    "loss x1.5": functools.partial(scale_losses, 1.5, 1),
    "x1.5, 36 devices": functools.partial(
        chain_variants,
        functools.partial(sample_devices, 36),
        functools.partial(scale_losses, 1.5, 1),
    ),
    "x1.5, new build": functools.partial(
        chain_variants,
        functools.partial(scale_losses, 1.5, 1),
        HEALTHY_VARIANTS["new build, unit x10"],
    ),
    "loss x1.2": functools.partial(scale_losses, 1.2, 1),
    "one locale's loss x3": damage_locale,
    "loss x10 on 20%": functools.partial(damage_devices, 0.2),
    "loss x10 on 15%": functools.partial(damage_devices, 0.15),
    "loss +10% per round": functools.partial(scale_losses, 1, 1.1),
    "loss +5% per round": functools.partial(scale_losses, 1, 1.05),
}


def replay_reports(rounds, change_reports):
    """Return the first regression, or None."""
    trends = {}
    for version, reports in enumerate(rounds):
        histograms = {}
        for stratum, weight, loss, accuracy, *app_version in change_reports(reports, version):
            values = {"loss": loss, "accuracy": accuracy}
            arguments = stratum, weight, values, *app_version
            add_metric_sums(histograms, create_histograms(_CONFIG, *arguments))
        trends, regression = advance_trends(_CONFIG, trends, version, histograms)
        if regression:
            return regression
    return None


def run_case(seed, name):
    rounds, variants = record_reports(seed, name), HEALTHY_VARIANTS | FAULTY_VARIANTS
    return len(rounds), {key: replay_reports(rounds, variants[key]) for key in variants}


def run_benchmark(
    patterns: Annotated[list[str] | None, typer.Argument(help="Globs of generated cases.")] = None,
    seed: int = 1,
    process_count: Annotated[int | None, typer.Option(min=1)] = None,
) -> None:
    """Print each variant's alarms. A delay counts the rounds that measured a faulty model."""
    names = [case.name for case in generate_cases(seed, patterns or ["*"])]
    names += ["time-zones", "three-zones"]
    with ensure_cache_directory(), create_worker_pool(process_count) as executor:
        results = list(executor.map(functools.partial(run_case, seed), names))
    print(f"{len(names)} runs, {sum(count for count, _ in results)} rounds")
    for variant in HEALTHY_VARIANTS | FAULTY_VARIANTS:
        alarms = {n: r[variant] for n, (_, r) in zip(names, results, strict=True) if r[variant]}
        details = ", ".join(alarms)
        if alarms and variant in FAULTY_VARIANTS:
            delays = [alarm.version - _ONSET_VERSION + 1 for alarm in alarms.values()]
            errors = [alarm.last_good_version - _ONSET_VERSION + 1 for alarm in alarms.values()]
            details = (
                f"delay {np.quantile(delays, [0, 0.5, 1])}, error of the last good version "
                f"{np.quantile(errors, [0, 0.5, 1])} (minimum, median, maximum)"
            )
        print(f"{variant:20} {len(alarms):3} alarms  {details}")


if __name__ == "__main__":
    typer.run(run_benchmark)
