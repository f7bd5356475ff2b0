# A restore during a rotation of `device.key` refused the earlier tokens

Status: fixed

An independent tester (a model) read this in the runbook, and a test that follows its step confirmed it: the new cluster lacked the previous key, whose tokens are valid
for up to 30 days.

**Cause.** The step copied the active key, without the files of the accepted keys and of the rotation's history.

**Fix.** It copies `secrets/device.key*`.

**Cost and limits.** None known.

**Test.** `test_new_cluster_accepts_both_device_keys_of_an_unfinished_rotation` in `tests/unit/cluster/test_restored_secrets.py`. It takes the file names from the
runbook.
