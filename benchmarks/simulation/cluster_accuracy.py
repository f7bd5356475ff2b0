"""The final accuracy of one job in `simulate_job` and on a local cluster.

    python -m benchmarks.simulation.cluster_accuracy

Both get the same GRU, training function, corpus, settings and scenario, but draw their own cohorts.
An accuracy is the mean over the sources and the last versions. The last line is JSON.
"""

import json
import statistics
from typing import Annotated

import typer

from benchmarks.accuracy.metrics import KEPT_VERSION_COUNT
from benchmarks.simulation import task
from rookfl.protocol.job_config import convert_job_config
from rookfl.simulator.in_process import simulate_job
from rookfl.simulator.population import create_population
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.scoring import Scorer
from rookfl.simulator.text.corpus import BUILT_IN_CORPUS
from rookfl.simulator.text.phones import WRITER_GROUP
from rookfl.simulator.virtual.timeline import PARAMETER_COUNT
from testkit.cluster_training import summarize_versions, train_on_new_cluster


def run_benchmark(
    seed: int = 2,
    cohort_size: int = 150,
    round_count: Annotated[int, typer.Option("--rounds", min=KEPT_VERSION_COUNT)] = 30,
    time_scale: Annotated[float, typer.Option(min=0.1, help="Of the cluster's phones.")] = 3,
    process_count: Annotated[int, typer.Option(min=1, help="Of the cluster's phones.")] = 2,
) -> None:
    model = {name: value.numpy() for name, value in task.create_module(seed).state_dict().items()}
    training = {"learning_rate": 1, "batch_size": task.BATCH_SIZE}
    settings = {"cohort_size": cohort_size, "max_version": round_count, "training": training}
    config = convert_job_config(settings | {"check_in_period_seconds": 0})
    common = {
        "seed": seed,
        "groups": (WRITER_GROUP,),
        "training_function": f"{task.__name__}:{task.train_phone.__name__}",
        # `simulate_job` assumes it.
        "follows_sgd_settings": True,
        # `train_on_cluster` sets the same size.
        "emulated_model_size": 4 * PARAMETER_COUNT,
    }
    scenario = Scenario(**common)
    versions = simulate_job(
        model, None, None, config, scenario, score=task.score_windows, corpus=BUILT_IN_CORPUS
    )
    scorer = Scorer(create_population(scenario, BUILT_IN_CORPUS, None), task.score_windows)
    rows = train_on_new_cluster(
        config,
        Scenario(**common, time_scale=time_scale),
        model,
        lambda tensors: list(scorer.score_model(tensors).values()),
        process_count,
        corpus_name=BUILT_IN_CORPUS,
    )
    cluster = summarize_versions(rows, KEPT_VERSION_COUNT)
    simulation = {
        "accuracy": statistics.mean(item.mean_score for item in versions[-KEPT_VERSION_COUNT:]),
        "seconds_per_version": versions[-1].seconds / len(versions),
        "mean_update_count": statistics.mean(item.update_count for item in versions),
    }
    gap = round(simulation["accuracy"] - cluster["accuracy"], 2)
    print(json.dumps({"simulation": simulation, "cluster": cluster, "accuracy_gap": gap}))


if __name__ == "__main__":
    typer.run(run_benchmark)
