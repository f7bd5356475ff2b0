# `backup create` and `restore` exited with 0 beside a damaged archived manifest

Status: fixed

An independent tester (a model) found this. Only `verify --archive` noticed the flipped bit.

**Cause.** Both read only what the cluster retains, and so none of the blobs of which the directory has the last copy.

**Fix.** A backup also reads the directory's archived manifests and pruned models, and a restore its archived manifests. Both finish, name the damaged ones, and exit with 1.

**Cost and limits.** Each backup reads every saved model, so with `--keep-models` its reads grow with the history (calculated: 8 GB for 1,000 models of 8 MB). An absent file [needed a further fix](backup-ignores-absent-archive.md).

**Test.** `test_damaged_last_copies_are_named` in `tests/integration/cli/test_archives.py`.
