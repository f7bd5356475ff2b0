"""Round times with and without privacy on a virtual clock (journal/private-accuracy.md)."""

import functools

import numpy as np

from benchmarks.privacy import CASES, create_job_table
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator.population import Population
from testkit.round_timing import time_rounds

COHORT_SIZE, ROUND_COUNT, SKIPPED_COUNT = 6000, 6, 2
TABLES = {
    "private": create_job_table(6000, epsilon=5),
    "secure private": create_job_table(6000, is_secure=True, epsilon=5),
    "plain": {},
    "secure": {"secure_aggregation": {}},
}


@functools.cache
def draw_phones(case_name, round_id):
    population = Population(CASES[case_name].scenario)
    indices = range(round_id * COHORT_SIZE, (round_id + 1) * COHORT_SIZE)
    phones = map(population.derive_phone, indices)
    return [(phone, population.draw_behavior(phone, round_id)) for phone in phones]


if __name__ == "__main__":
    for case_name in "default", "heavy-tailed":
        for name, table in TABLES.items():
            config = convert_job_config(table)
            draw = functools.partial(draw_phones, case_name)
            rounds = time_rounds(config, draw, ROUND_COUNT)[SKIPPED_COUNT:]
            seconds = np.mean([item.close_seconds for item in rounds])
            share = np.mean([item.get_counted_share() for item in rounds])
            print(f"| {case_name} | {name} | {seconds:.1f} | {share:.1%} |", flush=True)
