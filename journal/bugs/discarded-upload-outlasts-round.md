# An upload that lacked its nonce could outlast its round

Status: fixed

An independent tester (a model) suspected it, and a test reproduced it. A stalled upload got no reply when its round closed, and kept the shard's memory for as long as bytes arrived.
The limits on the body's size and on a device's requests did apply.

**Cause.** Its body was discarded outside a transfer, and the close interrupted only transfers.

**Fix.** The close also ends the discarding.

**Cost and limits.** None.

**Test.** `test_stalled_upload_without_its_nonce_ends_with_the_round` in `tests/integration/aggregator/test_delayed_uploads.py`.
