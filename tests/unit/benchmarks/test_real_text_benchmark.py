import json
import subprocess
import sys

import numpy as np
import pytest

from benchmarks.accuracy.recipes import create_default_recipe
from benchmarks.real_text.__main__ import PRESETS, summarize_arm, summarize_benchmark
from benchmarks.real_text.centralized import train_centrally
from benchmarks.real_text.controls import FEDADAM_SETTINGS, create_fedadam_job
from benchmarks.real_text.tasks import TextTask
from rookfl.simulator.virtual.job import Attempt


@pytest.fixture
def corpus(tmp_path):
    rows = [f"{user},{'Thank you. See them soon! ' * 2}" for user in range(30)]
    (tmp_path / "corpus.csv").write_text("\n".join(["user,text", *rows]))
    return str(tmp_path / "corpus.csv")


def summarize_rounds(**rounds_by_arm):
    """Each run has the accuracies 0 before the given round, and 19.5 and 28 from then on."""
    arms = {}
    for arm, rounds in rounds_by_arm.items():
        for preset, first in zip(PRESETS, rounds, strict=True):
            curve = [[19.5, 28] if index >= first else [0, 0] for index in range(1, 101)]
            attempts = [Attempt(0, 0, 0, 0, 0, accuracies) for accuracies in curve]
            arms[preset, arm] = summarize_arm([attempts], [20, 30], 100)
    return summarize_benchmark(arms)


def test_ratios_are_geometric_means_over_the_architectures():
    summary = summarize_rounds(default=(10, 20), fedadam=(18, 101))
    assert summary["rounds_ratio_to_fedadam"] == (1.8 * 100 / 20) ** 0.5
    assert (summary["max_final_gap"], summary["max_worst_source_gap"]) == ((0.5 + 2) / 2, 2)
    assert summary["missed_count"] == 1


def test_default_that_misses_the_target_has_no_ratio():
    summary = summarize_rounds(default=(10, 101), fedadam=(90, 90))
    assert summary["rounds_ratio_to_fedadam"] == 0


def test_training_processes_do_not_change_the_model(corpus):
    digests = set()
    for process_count in (1, 3):
        task = TextTask("lstm-small", corpus=corpus, process_count=process_count)
        job = task.create_job(create_default_recipe(300))
        assert all(attempt.accuracies for attempt in job.run_attempts(2))
        digests.add(job.latest.record.model_digest)
    assert len(digests) == 1


def test_centralized_training_learns_a_deterministic_text(corpus):
    task = TextTask("transformer-small", corpus=corpus)
    assert task.compute_accuracies(train_centrally(task, 200, 0.02, 0.01)) == [100] * 3


def test_fedadam_scales_the_rates_of_the_embedding_and_of_vectors(corpus):
    changes = {"learning_rate": 0.01, "warmup_rounds": 1, "embedding_factor": 5, "vector_factor": 2}
    task = TextTask("lstm-small", corpus=corpus)
    job = create_fedadam_job(task, FEDADAM_SETTINGS["lstm-small"] | changes)
    initial_model = job.model
    job.run_attempt(1)
    # Adam's first step changes each value by the learning rate.
    for name, step in {"input.weight": 0.01, "embedding.weight": 0.05, "output.bias": 0.02}.items():
        assert np.abs(job.model[name] - initial_model[name]).max() == pytest.approx(step, rel=0.01)


def test_command_prints_the_summary_last(corpus, pytestconfig):
    command = [sys.executable, "-m", "benchmarks.real_text", "--corpus", corpus]
    command += ["--rounds", "1", "--seeds", "1", "--core-count", "2"]
    output = subprocess.check_output(command, cwd=pytestconfig.rootpath)
    summary = json.loads(output.splitlines()[-1])
    assert summary["missed_count"] == len(summary["rounds"]) == 2 * 2
    assert {"rounds_ratio_to_fedadam", "max_final_gap"} < set(summary)
