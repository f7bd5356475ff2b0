# `node remove` removed the last intact copy of a version

Status: fixed

An independent tester (a model) removed every coordinator that had a version of a job whose record could not be decoded. By
reading, a corrupt file on the remaining ones also passed the check.

**Cause.** The check skipped undecodable jobs, and asked only whether files exist.

**Fix.** An undecodable job refuses the removal. Each remaining coordinator checks the digest of every retained blob in the
background, repairs what it can, and refuses until it has finished.

**Cost.** A removal reads every retained blob on every coordinator, so the command may have to be repeated. The result is kept for
20 times as long as it took, and at least 60 s.

**Test.** `test_coordinator_has_not_caught_up_on_an_undecodable_job` in `tests/state_machine/test_damaged_disks.py`, and
`test_removal_waits_while_only_the_removed_disk_has_an_intact_model` in `tests/integration/coordinator/test_coordinator_disks.py`.
