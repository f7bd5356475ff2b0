# Checkpoints: replicate the running sum to memory, then commit its digest

## Problem

A receipt must survive the death of the aggregator that sent it, and a retry must not count twice.
A round uploads 29 GB, and individual updates must not reach a disk in readable form.

## Options

Only the chosen one was built; the others are ruled out by arithmetic.

| Option | Cost per full-size round | Verdict |
|---|---|---|
| No checkpoints | None. One of three aggregators dying loses 1,200 of 3,600 updates; the margin is 600. | Every death costs an attempt. |
| Forward each update to a replica | 29 GB more traffic, and two sums that must agree on membership. | Doubles the upload path. |
| fsync the checkpoint locally | 72 ms per 16 MiB in a prototype; useless while the host is down. | No failover. |
| **Copy the checkpoint to another domain's memory, commit in etcd** | 16 MiB per commit: 0.9 ms to encode, 10.9 ms for SHA-256 (`python -m experiments.accumulation`). | Chosen. |

The price is that a restart of every aggregator abandons the open attempt. Phones still hold their
text, so that costs one round of time and no data.

## Decisions

- **When to commit.** A fixed interval is wrong at both ends: 2 s would dominate a round of a 170 KB
  model, and 50 ms would send 320 MB/s for an 8 MB one. The interval is the checkpoint's size over
  8 MiB/s, at most 4 s. A batch of 32 updates commits at once, since the checkpoint is then 6% of
  its bytes, and otherwise a fast client would be limited by the wait for its receipt.
- **A late upload waits for the round to end before it is refused.** Refusing at the deadline looks
  obvious, but a deposed owner cannot know that its successor did not accept the same update. The
  request is held until the manifest decides, or gets a retryable error.
- **A retry is identified by an update ID, not a digest of the body.** SHA-256 of every upload would
  cost 5 ms, more than the add and the socket reads together. Without either, a second, different
  payload would be told `accepted` and not be in the model.
- **Replication retries the same bytes.** Re-encoding on each retry would leave several candidates
  under one sequence number at a replica, where a delayed old one could replace the committed one.
- **Aborts are committed like updates,** so that `aborted` is as final as a receipt.
- **The gate key** exists because the job record changes while a round is open (selection, draining),
  so commits cannot compare it.

## What failed

The first spill path decrypted a body in place, which the library refuses. The first full-size run
passed all the same. A unit test with a pool of zero bytes found it.
