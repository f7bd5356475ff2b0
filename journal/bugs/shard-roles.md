# Only the last shard's recorded roles applied

Status: fixed

An independent tester (a model) found that a frozen tensor of the first shard was trained. Each shard's metadata replaced the
whole JSON value. The roles are now merged, and a conflict is refused. The tests are in `tests/unit/client/test_shard_roles.py`.
