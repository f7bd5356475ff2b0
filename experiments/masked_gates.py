"""How often a gate passes on masked or noised scores (journal/masked-evaluations.md)."""

import re
import statistics

import numpy as np

from rookfl.core.privacy.accounting import open_account
from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.records.releases import Gate
from rookfl.protocol.job_config import convert_job_config
from testkit.virtual_evaluations import evaluate_masked

TRIAL_COUNT, LOCALE_COUNT, INVITED_COUNT, EXAMPLE_COUNT = 100, 8, 6000, 16
BUDGET = {"epsilon": 5, "delta": 1e-10}
JOBS = {
    "No noise": {},
    "One participation": {"privacy": BUDGET},
    "Four participations": {"privacy": BUDGET | {"min_separation": 50}},
}
# The change of accuracy in the first locale, and in the others.
CHANGES = (0, 0), (0.01, 0.01), (-0.02, -0.02), (-0.05, 0.01)


def draw_devices(generator, changes):
    """The two models disagree on a tenth of a device's examples."""
    devices = []
    for index in range(INVITED_COUNT):
        change = changes[index % LOCALE_COUNT > 0]
        shares = 0.5, 0.05 + change / 2, 0.05 - change / 2, 0.4
        both, *only, _ = generator.multinomial(EXAMPLE_COUNT, shares) / EXAMPLE_COUNT
        scores = [{"accuracy": both + value} for value in only]
        devices.append((f"l{index % LOCALE_COUNT}", scores if generator.random() < 0.6 else None))
    return devices


def find_recommended_tolerance(evaluation, config):
    failures = " ".join(list_gate_failures(Gate(), evaluation, config))
    match = re.search(r"with tolerance ([\d.]+),", failures)
    return float(match[1]) if match else Gate().tolerance


if __name__ == "__main__":
    for name, table in JOBS.items():
        metrics = {"accuracy": [0, 1]}
        config = convert_job_config(table | {"secure_aggregation": {}, "metrics": metrics})
        account = config.privacy and open_account(config.privacy, has_holder_noise=True)
        generator, pass_counts, tolerances = np.random.default_rng(1), [], []
        for changes in CHANGES:
            results = [
                evaluate_masked(config, draw_devices(generator, changes), generator, account)
                for _ in range(TRIAL_COUNT)
            ]
            gates = [Gate(tolerance=find_recommended_tolerance(x, config)) for x in results]
            tolerances += [gate.tolerance for gate in gates]
            counts = [
                sum(
                    not list_gate_failures(g, x, config)
                    for g, x in zip(items, results, strict=True)
                )
                for items in ([Gate()] * TRIAL_COUNT, gates)
            ]
            pass_counts.append("{} ({})".format(*counts))
        error = results[0].metrics["accuracy"].overall.difference.standard_error
        cells = name, f"{100 * error:.2f}", f"{statistics.median(tolerances):.1%}", *pass_counts
        print("|", " | ".join(cells), "|", flush=True)
