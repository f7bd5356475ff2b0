# A check that ends early lets a damaged version become the last good one

Status: fixed

On a loaded machine, `test_flipped_updates_are_accepted_until_the_guard_pauses_the_job` named version 8 instead of 4, although its loss was 8 times as high.

**Cause.** A rise starts two checks: of the version before it, and then of the risen one. The first ended once most of its sampled devices had scored,
even if those were too few for a verdict. The reference then stayed at version 0, which version 8 still beat. This is inferred from the code, since the run kept no scores.

**Fix.** A check ends early only with a verdict. If the first check never gets enough scores and the second does, the older reference is still used.

**Test.** `tests/unit/core/quality/test_guard_completion.py`.
