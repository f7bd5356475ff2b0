"""Rounds of the simulator's default population under a time budget."""

import functools

import numpy as np

from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import Member, ReadyReport
from rookfl.core.settings.optimizer import WhitenedConfig
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from testkit.round_timing import time_rounds

CONFIG = JobConfig(cohort_size=1500, quorum=700, min_row_fraction=1)
PRIVATE_CONFIG = JobConfig(
    privacy=PrivacyConfig(epsilon=5, delta=1e-8, round_count=100),
    optimizer=WhitenedConfig(fine_tune=True),
)
SMALL_SIZES = 2**19, 2**18


@functools.cache
def draw_phones(round_id):
    population = Population(Scenario())
    phones = map(population.derive_phone, range(round_id * 1500, (round_id + 1) * 1500))
    return [(phone, population.draw_behavior(phone, round_id)) for phone in phones]


@functools.cache
def run_rounds(*traits, step_count=0):
    return time_rounds(CONFIG, draw_phones, 7, traits, SMALL_SIZES, step_count)


def get_mean_seconds(rounds):
    return np.mean([round_.close_seconds for round_ in rounds])


def create_members(stratum, count, bytes_per_second):
    report = ReadyReport(bytes_per_second, bytes_per_second, 100, 32, follows_plan=True)
    return [Member(stratum, True, report)] * count
