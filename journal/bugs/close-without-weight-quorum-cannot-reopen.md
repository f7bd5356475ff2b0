# A round that closed without its weight quorum could not reopen

Status: fixed

An independent tester (a model) let all 1,250 light devices upload and the 80 heavy ones abort, while one aggregator could not replicate. The round closed on received updates, and was abandoned with about 830 receipts for a quorum of 1,000.

**Cause.** Only a close with both quorums could be undone, although a round publishes with the quorum of updates alone.

**Fix.** Every close with the quorum of updates can be undone. The round reopens if it lacks a quorum and an invited device has no committed report.

**Cost.** A round that closes without its weight quorum derives its version after the seal, and not during the drain.

**Test.** `test_round_that_closes_without_its_weight_quorum_keeps_every_update` in `tests/state_machine/test_reopening.py`.
