# After the upgrade, an etcd stall during a withdrawal deletes the previous release's model

Status: fixed

An independent tester (a model) stalled etcd for 2.5 s during a withdrawal. The command exited with 0, withdrew the release of d4def0b too, and the job's policy deleted its model. Two leads, a slow version read and the same timeout in a targeted `release create`, had the same cause.

**Cause.** A release whose version record could not be read stayed without provenance, which also meant "forbidden".

**Fix.** A timeout, an unavailable store or an unreadable job fails the command with a retryable error. A record that is proven lost gives the provenance of an unprotected model. A withdrawal reads only the releases that devices get afterwards.

**Cost.** A withdrawal onto a release from before format 6 waits for that release's records.

**Test.** `test_unread_version_record_fails_the_command` in `tests/state_machine/test_release_commands.py`.
