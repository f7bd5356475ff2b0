# A cancelled close request left uploads out of an increment

Status: fixed

In an overloaded run on separate machines, replicas logged "an increment gives another checkpoint" three times, each within 3 s after a round's close.
Each then requested the whole checkpoint, so no sum was wrong. The cost was one more transfer during the overload.

**Cause.** The leader closes all shards concurrently, and one failure cancels the other requests. A handler that was encoding the last checkpoint had already
emptied the shard's [upload log](../increments.md), but had not yet advanced its base digest. The next increment had the old base and no uploads.
The logs do not show the cancellations, but a test with one gives the same warning.

**Wrong guess.** The machines had different processors, and the addition kernels were new. But 90 uploads in every encoding, sampled and whole, gave the same sum, norms and checksums
with AVX-512, AVX2 and SSE2 code, in four orders and batch sizes, and with the kernels of d4def0b.

**Fix.** The request's cancellation no longer reaches the encoding, whose result the shard's last commit needs anyway.

**Test.** `test_cancelled_close_request_keeps_the_uploads_of_the_last_increment` in `tests/state_machine/test_increments.py`.
