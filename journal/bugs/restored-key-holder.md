# Two key holders that were restored from copies released a second sum

Status: fixed

An independent tester (a model) recovered one device's delta from the two sums. A copy stated the counts of its own time, so the devices saw no change.

The database now records its inode and the change time of a marker file, which no copy preserves. If they differ at a start, the counts
restart from the clock, as after a lost disk. Raising them at every start was rejected: two restarts would make devices decline an ordinary retry.
A snapshot of the whole file system, or an overwrite of only the database, is not detected.

The test is `test_holder_that_is_restored_from_a_copy_states_no_earlier_count` in `tests/integration/key_holder/test_key_holders.py`.
