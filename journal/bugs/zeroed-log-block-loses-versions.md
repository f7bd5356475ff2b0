# One zeroed block in an etcd log lost published versions

Status: fixed

An independent tester (a model) zeroed 4 KiB of a stopped member's log. With a lagging member it formed a majority, and four versions
were published again with other content.

**Cause.** etcd takes zeros in its last segment for the end of the log, and starts without the entries that follow. The counter was current.

**Fix.** With each counter, the supervisor stores the length and the CRC of the complete frames of that segment. A member whose log
no longer matches rejoins as a learner. Entries of the last 0.5 s are not covered, because their loss looks like a torn write.

**Cost.** One more fsync every 0.5 s, and two reads of up to 64 MB at each start.

**Test.** `test_member_with_zeroed_log_block_forms_no_quorum_that_lacks_a_write` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.

**Failed attempt.** The first version took checkpoints while etcd was still starting. A second tester (a model) showed that one
could cover the torn write of a power loss, whose repair by etcd then looked like damage on every member. Checkpoints now start
once etcd answers (`test_torn_write_of_a_power_loss_is_no_damage`).
