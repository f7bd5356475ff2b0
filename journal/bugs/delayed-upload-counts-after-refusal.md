# A delayed upload counted after a 409 or 422 for another request with its update ID

Status: fixed

A developer (a model) found it by reading, and a test confirmed it. The protocol says that either status rules out earlier requests with the same update ID.
A valid request that was still in the network counted after an invalid one had been refused.

**Cause.** The delayed request has the same bytes as the corrected upload that the protocol allows.

**Fix.** After such a refusal, an upload with that ticket and update ID needs a [nonce in its URL](../delayed-uploads.md). Without it, the reply is
`wrong_node` with that URL, which installed clients follow. The owner commits a hash bucket of the ticket in the shard's head before it refuses, so its
successors ask for a nonce too.

**First attempt.** It sent the nonce before it had read the body. An independent tester (a model) showed that nginx then cut a slow Kotlin app's upload
before the app read the reply, and that one ticket could fill every bucket.

**Cost and limits.** A corrected upload with the same ID sends its body twice. After a change of the owner, so does 1 in 256 of a shard's other uploads
per refused ticket, unless its device asks for the status first. Refusals add up to 256 etcd transactions per shard and round. Until a job has format 5, a new owner knows no refusal.

**Tests.** `tests/integration/aggregator/test_delayed_uploads.py`.
