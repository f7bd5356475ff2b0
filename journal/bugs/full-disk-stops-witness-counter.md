# A member kept voting while its counter could not be stored

Status: fixed

An independent tester (a model) suspected it from the code, and the test below shows the stalled counter beside a running etcd.

**Cause.** The state file is replaced by a new file, which needs a free block. etcd writes to a preallocated log. So on a full disk the member acknowledged writes that no counter covered,
and no witness could recognize a reversal to a snapshot of that period.

**Fix.** Without space, the state file is overwritten in place. If the state still cannot be stored, etcd is stopped until it can. Stopping it for a full disk too was simpler,
but another program that fills two disks would then end all reads at once.

That only delays the end. A tester later saw etcd exit on two disks without a free block, and suspected this fix. In a repetition, etcd itself exited within a second with
`failed to commit tx: write .../snap/db: no space left on device`, and the counter had no error: only the log is preallocated, and the database is not.
Nothing was lost, and all three were ready 4 s after the space returned.

**Cost.** A power loss during a write in place can tear the file. Its checksum then fails, and the member rejoins. An I/O error costs the member's vote while it lasts.

**Test.** `test_member_votes_only_while_its_counter_advances` in `tests/integration/etcd_supervisor/test_etcd_membership.py`.
`test_failing_state_writes_keep_the_data` replaced the whole write on all three members, which would skip the write in place. It now fails their allocations, and the whole write on the restarted member.
