# A damaged audit file was not noticed, or ended the backups of the audit log

Status: fixed

An independent tester (a model) found this. A flipped bit either stayed, with exit code 0, or failed each run before it saved the later entries.

**Cause.** Only the sequence numbers in the files were compared.

**Fix.** New entries are saved first. Each file is then compared with the cluster's entries and with a digest beside it. `backup create` writes a damaged one again, and keeps its content as `*.damaged`. If the cluster has pruned the entries, and in a salvage or `audit archive`, the command names the file and exits with 1.

**Cost and limits.** Each run reads the cluster's whole audit log. Files of 0.6.0 have no digest, so a change that leaves valid JSON is noticed only while the cluster has the entry.

**Test.** `test_damaged_audit_file_is_repaired_or_named` in `tests/integration/cli/test_archives.py`.
