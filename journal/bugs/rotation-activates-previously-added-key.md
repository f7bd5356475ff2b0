# After an unfinished rotation, the next one created no new key

Status: fixed

An independent tester (a model) ran `secret add operator.token` and copied the files. Later the runbook's three steps, as after a leak, activated that pending value, which had been on every coordinator's disk.

**Cause.** `add` kept a pending key, so that it could be repeated.

**Fix.** `add` always creates a key. Nothing uses a pending one, and `activate` waits until every node accepts the new one. The discarded key does not enter the history of retired keys:
an old copy of the directory would otherwise retire a key that the cluster has since activated.

**Cost.** The files must be copied again after a repeated `add`, as the runbook's line does.

**Test.** `test_rotation_accepts_no_key_of_an_unfinished_one` in `tests/unit/cluster/test_deployment.py`.
