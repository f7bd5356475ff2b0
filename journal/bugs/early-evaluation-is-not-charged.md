# A private job stated epsilon 0 after a noised evaluation

Status: fixed

An independent tester (a model) evaluated version 0 of a secure private job. The status said "epsilon 0 of 20", although each evaluating device had used its whole budget (2 of 2 runs). The key holders did enforce the budget.

**Cause.** The account is part of a version, and only the first published round charged the evaluations' part.

**Fix.** The status, the summary, the dashboard and the metric add that part once the job has had an evaluation. The stored version 0, which no evaluation affects, keeps its account.

**Cost.** A requested evaluation counts even if it is cancelled.

**Test.** `test_evaluation_before_the_first_round_spends_the_budget` in `tests/integration/key_holder/test_masked_evaluations.py`.
