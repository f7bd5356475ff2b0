# A large model's receipts took longer than the protocol states

Status: fixed

**Found by** the timed runs on separate machines. It was never released.

**How it showed.** Once the publication [replaced the last replicas](../round-bytes.md), the slowest 1% of the receipts took 6.4 to 7.7 s instead of 5.1 to 6.2. The protocol says "normally within 6 s".
A server holds a request for at most 8 s and then asks for a retry, and the three clients of 0.6.0 wait for 12 s, so no app failed.

**Cause.** Two waits added up. A batch waited for the close for up to 5 s, and its replica then waited for the publication for up to 2 s, whatever the batch's age. The receipt could wait another 0.5 s for the next round's opening.

**Fix.** The last replica's wait ends when the oldest uncommitted report is 4 s old. That alone would bring back the main job's last replicas, whose traffic delays the sum.
So a batch that would reach that age is committed 1.5 s before the end of the budget.

The longest wait in `measure_receipts` of the test, on the virtual clock, with a budget of 4.6 s, uploads from 1 to 5.4 s and replications of 0.8 s. The seconds omit the opening's 0.5:

| | Store of 1.2 s | Last replicas in 5 rounds | Store of 5 s |
|---|---|---|---|
| No wait for the publication, as in 0.6.0 | 5.0 | 10 | 5.2 |
| Before | 6.1 | 0 | 6.1 |
| The limit of 4 s alone | 5.2 | 10 | 5.7 |
| **With the earlier commit** | **3.6** | **0** | **4.1** |

**Cost.** A shard of a large model again sends about one checkpoint per round, as in 0.6.0, but before the close. By calculation that is 119 MB for the main job, or 1% of the phones' bytes.
A job with slow publications sends its last replicas too. **Neither the receipts nor the rounds were timed again on separate machines.**

**Test.** `tests/state_machine/test_receipt_delay.py`.
