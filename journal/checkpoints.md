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
  8 MiB/s, at most 4 s. A full batch commits at once (see below).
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

## Batch size and the early commit

The batch of 32 was raised to 128, because a checkpoint costs more than its bytes suggest: it is
copied about eight times between the two processes. A larger batch alone would make a closed-loop
client, or a small job with a large model, wait 2 s for every receipt, so a shard also commits early
when uploads pause. Checkpoints per shard in a full-size round with instant phones (8 shards, about
450 updates each), counted in the aggregators:

| Rule | Checkpoints | Server CPU seconds per round, busy machine |
|---|---|---|
| Commit as soon as no upload is under way | 77–86 | 139–178 |
| **Commit after a pause of 1/16 of the interval (125 ms for 8 MB)** | 19–23 | 95–117 |

Wrong guess: with 16 transfers per aggregator, a moment without any upload seemed rare. Phones spend
most of their time downloading, so it occurred after every fifth update.

BLAKE3 hashes a checkpoint in 3.7 ms against 13 ms for SHA-256. At 170 checkpoints per round that
is 1.6 CPU seconds, and it needs a second digest function, so it is not used yet.

## The leader's fetch

On separate machines with 200 MB/s links, the leader was deposed with no fault in 1 of 3 full-size
publications with 16 shards, and in 2 of 3 with 32. It fetched every 16 MB checkpoint at once, and
after half a second a second copy of each, so up to 512 MB competed with its heartbeats. Loopback had
hidden this. It now fetches at most 48 MiB at once, and the delay before a second request grows with
the size. A limit in bytes, not in requests, leaves small models as parallel as before, so a silent
holder costs them one delay and not one per group of shards.

## Fewer copies, same bytes

The sum is now encoded once, sent as a view, and received into one buffer that the replica keeps.
The request on the wire is unchanged, so two releases can share a round. That is also why the digest
stays SHA-256: at 70 checkpoints per paced round, BLAKE3 would save half a CPU second. This change
was not timed alone.

Wrong guess: the leader's fetch of eight sums (0.24 s of the gap between two rounds) would be faster
into huge pages. Filling 128 MB of new huge pages took 0.42–0.46 s, and ordinary pages 0.23–0.25 s.

## Small models commit too often

The interval counted only the sum, but a checkpoint also lists every update, and each commit is an
etcd transaction. With a 50 KB model, shards committed back to back. Commits are now 0.5 ms apart
per committed update, at most 0.25 s, so a small job waits for nothing. Three rounds of 6,000 phones
on a busy machine, not alternated: 12.5–13.5 CPU seconds before and 9.4–10.0 after.

## Draining

A partial upload does not move with its shard. Handing over at once would make a third of the
phones of a three-node cluster start again, and the slow ones could not. So an aggregator that gets
SIGTERM serves until it has no upload in progress, and only then reports that it takes no work. The
leader already moves the shards of such a node, so no record changed. Owners also replace a replica
that takes no work, while it still exists. The price: under constant load a drain lasts until the
round closes, and the node still gets the shards of other jobs' new rounds meanwhile.

## A budget in upload bytes

The rate was per shard and second, so with 32 shards on limited links checkpoints were about 30% of the
upload bytes. A strict budget cannot hold: a shard with one update still owes a receipt. So while its
checkpoints exceed 10% of its upload bytes, a shard's interval grows to the limit of 4 s, and the pause
for an early commit to 0.5 s. Dropping the early commit would add up to 4 s to a round that closes on
its last update. The interval now starts at the oldest uncommitted report, so a round's first update no
longer gets a checkpoint of its own, and a shard whose devices have all reported commits at once.

Checkpoints fell from 518–585 to 247–265 per round (publication.md). The price is later receipts on
saturated links. There a checkpoint shares the link with the downloads, and took 1.3–1.5 s on average
and 9–14 s at worst, against 1.0–1.2 s and 7–10 s before; the interval comes on top. With slow phones
the shards stay within the budget, and the receipts' p99 was 2.2–3.2 s, against 2.4–2.8 s. The goal of
25% cannot be met with 4-bit uploads and rounds of minutes: 8 shards send 34 MB/s at the longest
interval, and the phones about as much.

## Replicas by rank

The replica was the next node by name in another domain. With names grouped by machine, one process
received all four checkpoints of the machine before it. It is now the node of equal rank.

## The copy runs in a thread

Encoding a checkpoint blocked the event loop for 19 ms in the median of paced rounds, and 149 ms at
worst. msgspec and `bytes.join` hold the GIL, so NumPy joins the parts, and updates only queue
meanwhile. The sum became the last field of the map, which earlier releases decode just the same. The
effect on check-ins was not timed alone.
