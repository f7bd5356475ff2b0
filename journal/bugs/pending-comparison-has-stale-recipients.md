# A comparison stored the recipients of its request, not of its round

Status: fixed

An independent tester (a model) removed `de` from a job's targeting while a comparison was pending, and restored it after the round. The gate accepted the comparison, and German phones loaded a model that none had scored.

**Cause.** Nothing compared the request's digest with that of the cohort's selection.

**Fix.** The leader clears the digest before it selects a cohort under another one, so no gate accepts the comparison. Its scores stay readable.
Storing the new digest was rejected, because some candidates were admitted under the old one. Failing the evaluation was rejected, because most comparisons are for no gate.

**Cost.** One more commit in that case, and a gate must repeat the comparison.

**Test.** `test_comparison_whose_round_had_another_targeting_is_refused` in `tests/integration/coordinator/releases/test_gate_recipients.py`.
