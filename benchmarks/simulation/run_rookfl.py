"""One timed run of `simulate_job`."""

import sys

from benchmarks.simulation import task
from rookfl.simulator.in_process import JobRun

if __name__ == "__main__":
    files = task.RunFiles(sys.argv[1])
    users, settings = files.read_input()
    model = {n: t.numpy() for n, t in task.create_module(settings["seed"]).state_dict().items()}
    training = {"learning_rate": settings["device_rate"], "batch_size": task.BATCH_SIZE}
    job = {"cohort_size": settings["cohort_size"], "max_version": settings["round_count"]}
    run = JobRun(
        model, task.train_windows, users, job | {"training": training}, seed=settings["seed"]
    )
    for version in run.iterate_versions():
        files.add_version(version.model)
