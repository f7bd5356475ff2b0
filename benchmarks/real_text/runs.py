"""The runs of the benchmark, each of which occupies one worker process."""

import hashlib
from pathlib import Path

from msgspec import Struct

from benchmarks.accuracy.metrics import summarize_run
from benchmarks.real_text.centralized import train_centrally
from benchmarks.real_text.controls import create_fedadam_job
from benchmarks.real_text.tasks import TextTask
from rookfl.simulator.text.corpus import BUILT_IN_CORPUS
from testkit.cache import cache_on_disk

# A control stops when it has been within the target for this many rounds.
_KEPT_ROUND_COUNT = 6


class Case(Struct, frozen=True):
    """`corpus_digest` makes the key of a cached run depend on the corpus file's content."""

    preset: str
    seed: int
    corpus: str
    corpus_digest: str

    def create_task(self, split, process_count=1):
        return TextTask(self.preset, self.seed, split, self.corpus, process_count)


def create_case(preset, seed, corpus=BUILT_IN_CORPUS):
    content = b"" if corpus == BUILT_IN_CORPUS else Path(corpus).read_bytes()
    return Case(preset, seed, corpus, hashlib.sha256(content).hexdigest())


@cache_on_disk
def run_baseline(case, settings):
    """Return the accuracies on each source, by split."""
    tasks = {split: case.create_task(split) for split in ("validation", "test")}
    model = train_centrally(tasks["validation"], *settings)
    return {split: task.compute_accuracies(model) for split, task in tasks.items()}


@cache_on_disk
def run_control(case, settings, split, baseline, round_count):
    task, attempts = case.create_task(split), []
    job = create_fedadam_job(task, settings)
    for round_id in range(1, round_count + 1):
        attempts.append(job.run_attempt(round_id))
        if summarize_run(attempts, baseline).rounds_to_target + _KEPT_ROUND_COUNT - 1 <= round_id:
            break
    return attempts


def run_job(case, config, split, round_count, process_count):
    return case.create_task(split, process_count).create_job(config).run_attempts(round_count)
