# A leader that lacked one key holder kept leading

Status: fixed

Found by an independent tester (a model). Its rounds had three keys, so the restart of another holder lost a round with receipts.

**Cause.** Coordinators compared only whether they reach three holders.

**Fix.** A coordinator that reaches three is `without_key_holders` too if another one reaches all four, and that one takes the term.

**Cost and limits.** A round that opens in the first 10 s of such a partition still has three keys.

**Test.** `test_node_without_key_holders_loses_its_work` in `tests/integration/key_holder/test_key_holder_isolation.py`.
