# A key holder with a damaged SQLite schema showed as ready

Status: fixed

An independent tester (a model) flipped a bit in a column's name. The holder stayed ready but endorsed nothing, so stopping another holder stalled the job.

**Cause.** That damage gives `SQLITE_ERROR`, which the holder did not count as damage. A restart also forgot any damage, as a developer (a model) confirmed.
Random bit flips showed a third case: a damaged header makes the database read-only.

**Fix.** `SQLITE_ERROR`, text that is not UTF-8 and a value of the wrong type count as damage, and the health check attempts an empty write.
Damage creates `endorsements.damaged`. A start that finds this file verifies the database and every list, and deletes the file only if they are intact.

**Cost.** Such a start reads the whole database. Damage still shows only at the first request that reads it.

**Test.** `tests/unit/key_holder/test_damaged_endorsement_count.py`.
