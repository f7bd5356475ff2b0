# One 404 from a gateway made `backup expire --all` delete an archived manifest

Status: fixed

An independent tester (a model) had a proxy answer one read with a plain 404. The command exited with 0, and deleted the only copy of a live job's manifest (3 of 3 runs).

**Cause.** The 404 counted as an absent key, and the command deleted every listed blob that it had not read as a manifest.

**Fix.** [Such a 404 is an error](gateway-404-restores-older-version.md), which precedes every deletion. A compressed blob that is listed and cannot be read stays too.

**Cost and limits.** None known.

**Test.** `test_404_of_a_gateway_deletes_no_archived_manifest` in `tests/integration/cluster/backup/test_bucket_backups.py`.
