"""Trains an 8 MB keyboard model on real text on a local cluster that loses two nodes.

    python -m benchmarks.real_text.cluster [--preset lstm-large] [--rounds 12]

An aggregator and then the leader are killed in the middle of a round. The last line is JSON.
"""

import json
from typing import Annotated

import typer

from benchmarks.accuracy.recipes import create_default_recipe
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.text.corpus import BUILT_IN_CORPUS
from rookfl.simulator.text.models import ARCHITECTURES
from rookfl.simulator.text.phones import WRITER_GROUP
from rookfl.simulator.workloads import TextWorkload
from testkit.cluster_training import summarize_versions, train_on_new_cluster


def run_benchmark(
    preset: str = "transformer-large",
    corpus: str = BUILT_IN_CORPUS,
    round_count: Annotated[int, typer.Option("--rounds", min=5)] = 12,
    cohort_size: Annotated[int, typer.Option(min=20)] = 6000,
    time_scale: Annotated[float, typer.Option(min=0.01, help="Lower it on few cores.")] = 1.0,
    process_count: Annotated[int, typer.Option(min=1)] = 12,
) -> None:
    scenario = Scenario(time_scale=time_scale, groups=(WRITER_GROUP,))
    config = create_default_recipe(cohort_size, max_version=round_count)
    workload = TextWorkload(ARCHITECTURES[preset], corpus)
    arguments = workload.create_model(scenario.seed), workload.compute_accuracies, process_count
    rows = train_on_new_cluster(config, scenario, *arguments, kills_nodes=True, corpus_name=corpus)
    print(json.dumps(summarize_versions(rows, last_version_count=1)))


if __name__ == "__main__":
    typer.run(run_benchmark)
