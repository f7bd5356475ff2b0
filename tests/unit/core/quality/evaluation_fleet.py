"""Generated fleets whose true means are known, and a full-size evaluation round on them."""

from typing import NamedTuple

import numpy as np

from rookfl.core.devices.readiness import Member, ReadyReport
from rookfl.core.devices.selection import Candidate
from rookfl.core.quality.groups import create_dimensions
from rookfl.core.quality.representation import Participation
from rookfl.core.quality.scores import encode_scores, summarize_scores
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.weighting.device_classes import classify_members

DEVICE_COUNT = 40_000
LANGUAGES = np.array(["en", "es", "hi", "pt", "ar", "fr", "sw", "bn"])


class Fleet(NamedTuple):
    """Each array has one value per device."""

    # By dimension, as an evaluation names them.
    columns: dict[str, np.ndarray]
    log_speeds: np.ndarray
    # A standard normal value that no device declares or measures, and that delays its report.
    hidden_slowness: np.ndarray
    dropout_rates: np.ndarray
    # Over the time of the close.
    arrival_fractions: np.ndarray
    baseline_values: np.ndarray
    # The deviation of a device's difference between two models, relative to its baseline value.
    noise: float
    # The chance that scoring a model fails, whichever model it is.
    failure_rate: float

    def list_large_groups(self):
        """Return the masks of the groups with at least 5% of the devices, smallest first."""
        masks = []
        for column in self.columns.values():
            values, counts = np.unique(column, return_counts=True)
            masks += [column == value for value in values[counts >= 0.05 * DEVICE_COUNT]]
        return sorted(masks, key=np.count_nonzero)


def draw_uneven(generator, value_count):
    shares = 1 / np.arange(1, value_count + 1) ** generator.uniform(0.5, 1.5)
    return generator.choice(value_count, DEVICE_COUNT, p=shares / shares.sum())


def draw_effects(generator, column, deviation):
    """Return one normal value per distinct value of `column`, for each device."""
    indices = np.unique(column, return_inverse=True)[1]
    return generator.normal(0, deviation, indices.max() + 1)[indices]


def generate_fleet(generator):
    languages = LANGUAGES[draw_uneven(generator, generator.integers(2, 9))]
    regions = draw_uneven(generator, generator.integers(1, 16)).astype("U2")
    versions = np.char.add("2.", draw_uneven(generator, generator.integers(1, 6)).astype("U1"))
    is_in_arm = generator.random(DEVICE_COUNT) < generator.choice([0, 0.1, 0.5])
    is_targeted = (languages == "es") & (generator.random() < 0.5)
    jobs = np.where(is_targeted, "spanish", np.where(is_in_arm, "arm", "entry"))
    log_speeds = draw_effects(generator, languages, 0.5) + generator.normal(0, 1, DEVICE_COUNT)
    # Some apps leave the link class at its default.
    declared = (log_speeds + generator.normal(0, 0.5, DEVICE_COUNT)) * (generator.random() < 0.7)
    link_classes = np.digitize(declared, [-1.2, -0.3, 0.8])
    # In some fleets the fast devices drop out most.
    log_odds = -0.7 - generator.uniform(-0.4, 0.8) * log_speeds
    log_odds += draw_effects(generator, languages, 0.3) + draw_effects(generator, versions, 0.3)
    slowness = generator.normal(0, 1, DEVICE_COUNT)
    times = np.exp(0.7 * slowness - 0.3 * log_speeds)
    columns = {
        "locale": np.char.add(np.char.add(languages, "-r"), regions),
        "language": languages,
        "job": jobs,
        "app_version": versions,
        "link_class": link_classes,
    }
    return Fleet(
        columns,
        log_speeds,
        slowness,
        1 / (1 + np.exp(-log_odds)),
        times / np.quantile(times, generator.choice([1, 1, 0.98, 0.9])),
        np.exp(draw_effects(generator, languages, 0.2)) * generator.gamma(16, 1 / 16, DEVICE_COUNT),
        generator.uniform(0.03, 0.15),
        generator.choice([0, 0, 0.002, 0.01]),
    )


def draw_values(generator, fleet, relative_changes):
    """Return each device's candidate and baseline value. NaN in `relative_changes` is a failure."""
    noise = generator.laplace(0, fleet.noise / 2**0.5, DEVICE_COUNT)
    candidate_values = fleet.baseline_values * (1 + relative_changes + noise)
    return np.stack([candidate_values, fleet.baseline_values], axis=1)


def run_evaluation(generator, config, fleet, values, aborts=None):
    """`values` has the result of `draw_values` by metric. The devices in `aborts` send nothing."""
    invited = generator.choice(DEVICE_COUNT, config.cohort_size)
    locales, _, jobs, versions, links = (c[invited].tolist() for c in fleet.columns.values())
    strata = [f"{locale}/{link}" for locale, link in zip(locales, links, strict=True)]
    candidates = [
        Candidate(stratum, True, version, job_id)
        for stratum, version, job_id in zip(strata, versions, jobs, strict=True)
    ]
    speeds = np.exp(12 + fleet.log_speeds[invited] + generator.normal(0, 0.3, len(invited)))
    members = [
        Member(name, True, ReadyReport(x)) for name, x in zip(strata, speeds.tolist(), strict=True)
    ]
    has_aborted = np.zeros(len(invited), bool) if aborts is None else aborts[invited]
    has_report = (generator.random(len(invited)) > fleet.dropout_rates[invited]) & ~has_aborted
    has_report &= fleet.arrival_fractions[invited] <= 1
    participation = Participation(
        strata,
        classify_members(config, members),
        create_dimensions(config, "entry", candidates),
        np.where(has_report, fleet.arrival_fractions[invited], np.nan),
        np.count_nonzero(~has_report & ~has_aborted),
    )
    table = np.stack([pairs[invited] for pairs in values.values()], axis=2)
    table[generator.random((len(invited), 2)) < fleet.failure_rate] = np.nan
    reports = [
        encode_scores(config, [dict(zip(values, row, strict=True)) for row in rows]) if ok else None
        for rows, ok in zip(table.tolist(), has_report.tolist(), strict=True)
    ]
    metrics = summarize_scores(config, participation, reports)
    return FleetEvaluation(1, None, device_count=int(has_report.sum()), metrics=metrics)
