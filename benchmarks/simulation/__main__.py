"""Wall time to one accuracy for `simulate_job` and for pfl (journal/in-process-simulation.md).

    pip install --target build/pfl --requirement benchmarks/simulation/requirements.txt
    python -m benchmarks.simulation

Both train a GRU on the same users of the built-in corpus, on all cores, with as many updates per
round. A time includes the start of the processes, and omits the scoring. The target is 97% of
pfl's final accuracy. `--tune` prints the grid that gave each side's settings.
"""

import itertools
import json
import os
import pickle
import statistics
import subprocess
import sys
import tempfile
import time
from typing import Annotated

import typer

from benchmarks.accuracy.metrics import KEPT_VERSION_COUNT, find_target_index
from benchmarks.simulation import task
from rookfl.simulator.population import create_population
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.text.corpus import BUILT_IN_CORPUS
from rookfl.simulator.text.phones import WRITER_GROUP, draw_windows

_USER_COUNT = 10_000
_TARGET_FRACTION = 0.97
_SERVER_SETTINGS = ("adam", 0.01), ("adam", 0.03), ("adam", 0.1), ("momentum", 1), ("momentum", 3)
_GRIDS = {
    "pfl": [
        {"device_rate": device_rate, "optimizer": name, "server_rate": rate}
        for device_rate, (name, rate) in itertools.product((0.3, 1, 3), _SERVER_SETTINGS)
    ],
    "rookfl": [{"device_rate": rate} for rate in (0.1, 0.3, 1)],
}
_BEST_SETTINGS = {
    "pfl": {"device_rate": 1, "optimizer": "adam", "server_rate": 0.03},
    "rookfl": {"device_rate": 1},
}


def run_simulator(name, users, settings, held_out_sets):
    """Return each version's seconds since the start, and its accuracy."""
    command, environment = [sys.executable], os.environ | {"OMP_NUM_THREADS": "1"}
    if name == "pfl":
        count = len(os.sched_getaffinity(0))
        command += ["-m", "torch.distributed.run", "--standalone", f"--nproc-per-node={count}"]
        command += ["--local-addr=127.0.0.1"]
        environment |= {"PYTHONPATH": "build/pfl", "GLOO_SOCKET_IFNAME": "lo"}
    with tempfile.TemporaryDirectory() as directory:
        files = task.RunFiles(directory)
        files.input_path.write_bytes(pickle.dumps((users, settings)))
        command += ["-m", f"benchmarks.simulation.run_{name}", directory]
        start_time = time.time()
        subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)
        rows = [
            (
                end_time - start_time,
                statistics.mean(task.score_windows(model, s) for s in held_out_sets),
            )
            for end_time, model in files.iterate_versions()
        ]
    return list(zip(*rows, strict=True))


def summarize_run(seconds, accuracies, target):
    index = find_target_index(accuracies, target)
    return {
        "final_accuracy": round(statistics.mean(accuracies[-KEPT_VERSION_COUNT:]), 2),
        "rounds_to_target": None if index is None else index + 1,
        "seconds_to_target": None if index is None else round(seconds[index], 1),
        "round_seconds": round((seconds[-1] - seconds[0]) / (len(seconds) - 1), 3),
    }


def run_benchmark(
    seed: int = 2,
    cohort_size: int = 300,
    round_count: Annotated[int, typer.Option("--rounds", min=KEPT_VERSION_COUNT)] = 80,
    is_tuning: Annotated[bool, typer.Option("--tune")] = False,
) -> None:
    population = create_population(
        Scenario(seed=seed, groups=(WRITER_GROUP,)), BUILT_IN_CORPUS, None
    )
    corpus, phones = population.corpus, map(population.derive_phone, range(_USER_COUNT))
    users = {
        phone.device_id: task.convert_windows(draw_windows(corpus, population, phone))
        for phone in phones
    }
    common = {"seed": seed, "cohort_size": cohort_size, "round_count": round_count}
    if is_tuning:
        sets = [windows[::4] for windows in corpus.held_out_sets["validation"].values()]
        for name, grid in _GRIDS.items():
            for settings in grid:
                _, accuracies = run_simulator(name, users, common | settings, sets)
                print(name, settings, [round(value, 1) for value in accuracies[4::5]], flush=True)
        return
    sets = corpus.held_out_sets["test"].values()
    runs = {
        name: run_simulator(name, users, common | settings, sets)
        for name, settings in _BEST_SETTINGS.items()
    }
    target = _TARGET_FRACTION * statistics.mean(runs["pfl"][1][-KEPT_VERSION_COUNT:])
    summary = {name: summarize_run(*run, target) for name, run in runs.items()}
    other, own = (item["seconds_to_target"] for item in summary.values())
    print(
        json.dumps(
            summary
            | {"target": round(target, 2), "speedup": own and other and round(other / own, 2)}
        )
    )


if __name__ == "__main__":
    typer.run(run_benchmark)
