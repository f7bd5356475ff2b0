"""The release rates of journal/gate-groups.md, with an app version on exactly 5% of the devices."""

import numpy as np

from rookfl.core.config import JobConfig
from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.records.releases import Gate
from tests.unit.core.quality.evaluation_fleet import (
    DEVICE_COUNT,
    draw_values,
    generate_fleet,
    run_evaluation,
)

FLEET_COUNT = 150
IS_IN_GROUP = np.arange(DEVICE_COUNT) % 20 == 0
# The relative change by device.
CANDIDATES = {"equal": 0, "better": 0.05, "worse": np.where(IS_IN_GROUP, -0.05, 0.03)}
NAMES = [f"{name}_{suffix}" for name in CANDIDATES for suffix in "ab"]

print("| Invited | Noise |", " | ".join(CANDIDATES), "|")
for cohort_size, noise in [(6000, 0.05), (6000, 0.15), (6000, 0.25), (300, 0.05), (300, 0.15)]:
    config = JobConfig(
        cohort_size,
        metrics=dict.fromkeys(NAMES, (-10, 100)),
        metric_goals=dict.fromkeys(NAMES, "max"),
    )
    gates = [Gate(("equal_a", "equal_b")), Gate(("better_a", "better_b")), Gate(("worse_a",))]
    passes = []
    for seed in range(FLEET_COUNT):
        generator = np.random.default_rng(seed)
        fleet = generate_fleet(generator)._replace(noise=noise)
        fleet.columns["app_version"] = np.where(IS_IN_GROUP, "3.0", fleet.columns["app_version"])
        values = {name: draw_values(generator, fleet, CANDIDATES[name[:-2]]) for name in NAMES}
        evaluation = run_evaluation(generator, config, fleet, values)
        passes.append([not list_gate_failures(gate, evaluation, config) for gate in gates])
    rates = " | ".join(f"{rate:.0%}" for rate in np.mean(passes, axis=0))
    print(f"| {cohort_size} | {noise:.0%} | {rates} |", flush=True)
