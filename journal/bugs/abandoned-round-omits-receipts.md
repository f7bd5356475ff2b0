# An abandoned round showed fewer updates than devices had receipts for

Status: fixed

An independent tester (a model) saw it after a rollback. A stop, a cancelled evaluation and the leader's abandonment of an open round had the same cause:
they took `update_count` and `outlier_counts` from a snapshot, and shards committed between that snapshot and the transaction. No version was affected.

That transaction now compares the shard heads. After three conflicts it first deletes the shards' gate, so that a busy round cannot starve a command.
It costs up to four more transactions. If the coordinator fails between the last two and nobody repeats the command, the round accepts no further update,
and closes with those that it has.

The test is `test_update_count_covers_every_receipt`. The seeded schedules check every round's count, and so does P8 of the fault test, which found
0 updates for 1 receipt after a stop in a history from before the fix.
