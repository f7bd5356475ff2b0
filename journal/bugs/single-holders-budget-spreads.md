# One key holder's record of another budget spread, and blocked a private job for good

Status: fixed

An independent tester (a model) read this in the code, and a test reproduced it. One holder alone endorses a job's first sum, and the job is created again with another budget, which the other three serve.
When one of those lost its disk, only two holders accepted the job. No later copy could repair that. One dishonest holder could do the same to every job.

**Cause.** A holder that copied two different budgets for a job ID stored `conflict`, and later copies passed that on.

**Fix.** Each ledger is a vote, and the budget with the most votes is stored. Three holders have the budget of a released sum, so it wins once all three ledgers are copied. A tie still refuses the job.
The record of a copied database has two votes, so one dishonest holder and one stray record cannot replace it.

**Cost.** One more table. Privacy is unchanged: a false budget wins only with two false ledgers, and servers could already withhold the third.

**Test.** `test_budget_of_a_single_holder_does_not_spread` and `test_two_ledgers_do_not_replace_the_budget_of_a_copied_database` in `tests/unit/key_holder/test_holder_noise.py`.
