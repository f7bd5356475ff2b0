# `job delete` discarded undelivered webhook events

Status: fixed

An independent tester (a model) withdrew a release, and stopped and deleted its job, while the receiver failed for 3 s. `release.withdrawn` never arrived.

**Cause.** The deletion removed the outbox without reading it.

**Fix.** With a webhook, a deletion gets `unavailable` until each event is delivered or has expired, and the client repeats it. The message names the receiver as the cause.
Keeping the outbox beyond its job was the alternative. A new or restored job with that ID would then have had to continue its sequence numbers, and a cluster without a webhook to expire it.

**Cost.** While the receiver is down, a job with events cannot be deleted for up to 24 hours, unless `[webhook]` is removed.

**Test.** `test_deletion_waits_for_the_undelivered_events` in `tests/integration/coordinator/test_webhook.py`.
