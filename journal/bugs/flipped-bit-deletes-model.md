# One flipped bit on one disk made every coordinator delete a published model

Status: fixed

An independent tester (a model) flipped a bit of a `model_digest` in one etcd member's database. All coordinators read from that
member, returned the wrong digest, and deleted their intact files.

**Cause.** etcd's database has no checksums, and the scrub deleted every file that one member's record did not name. A bit of a
job's `generation` or `first_model_version` would have deleted more.

**Fix.** Three parts. From format 5 on, job and version records end with a CRC, and a damaged one is refused. A file that a record
does not name is deleted only once all retained blobs that it names are present, and a generation only if the tombstone agrees,
which also protects earlier records. Each member compares its keys with the others', one page at a time, and rejoins if a majority
outvotes it twice. Other records have no CRC, and are [confirmed by a second member](damaged-member-skips-writes.md). etcd's own check was rejected,
because its alarm stops the whole cluster. The first attempt called `/v3/maintenance/hash`, on the wrong assumption that it takes
a revision. Its result changes with each write, and in one test it stopped two healthy members.

**Cost.** 15 bytes per record. Each coordinator reads at most 128 KiB/s from its own member and from one other. A record that is
edited by hand must lose its `checksum` field.

**Test.** `tests/state_machine/test_damaged_disks.py`, `tests/unit/storage/test_record_checksums.py`, and
`test_member_with_a_changed_value_rejoins` and `test_equal_members_under_writes_do_not_diverge` in
`tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.

**A second failed attempt.** The fault test's `damaged_disks.toml` then flipped a bit in the record of a running job. That
member's value comparison failed, so it skipped the next writes, and served old versions for the 7 s until it was outvoted.
Transactions now compare the revisions of job, node and leader records
(`test_write_compares_the_revision_of_a_record_that_the_node_has_read`). A bit of a key, a revision or a round's short-lived
records could [still do that](damaged-member-skips-writes.md).

A second tester (a model) found that the refusal of a damaged record ended `backup salvage` for all jobs
(`test_salvage_saves_the_other_jobs_beside_a_damaged_record`).
