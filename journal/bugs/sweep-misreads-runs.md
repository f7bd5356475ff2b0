# A sweep ended at one error, averaged accuracy with loss, and wrote another job than it ranked

Status: fixed

An independent tester (a model) found it. An overflow at a diverging rate left no table. With a score of `accuracy` and `loss`, the worst rate won. `winner.toml` ignored `--versions`. By reading, `evaluate --score` ignored a model's recorded vocabulary, which a test confirmed.

**Cause.** Only a stall was caught, every key counted as a group, and the winner and the corpus were built apart from the run.

**Fix.** A run that raises is ranked last with its error, and is not stored for a resumption. Keys that name different metrics are refused, and in a sweep so is a loss. The winner has its run's `max_version`. Every command gives a user's function the recorded vocabulary, if that fits a corpus.

**Cost.** A function that always fails now does so once per grid point. A winner without a limit now ends at 40 versions. Metrics are recognized by their usual names only.

**Test.** `tests/integration/simulator/test_in_process.py`.
