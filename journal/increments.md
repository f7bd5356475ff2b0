# Fewer checkpoints, and uploads instead of a sum

## Problem

Checkpoints took 8% of a round's CPU time. Four jobs of 100 devices replicated 209 MB for 33 MB of uploads, because a checkpoint
of an 8 MB model has about 9 MB however few updates it adds. A shard committed every 1/14 of its round, since a round could close
only on a committed quorum.

## The floor

Each commit must move the smaller of the new uploads and the packed sum. Packing takes 4 ms, its digest 7 ms and unpacking 5 ms.
A round needs one commit before its close. A second one, for the last receipts, runs beside the optimizer.

## Fewer commits

A round now closes on added updates, as long as the loss of one failure domain would leave a quorum. So a shard commits once at 85%
of the budget, and otherwise at its usual interval. A full batch is 256 updates instead of 128.

| Median per shard and round, `experiments.round_gap --aggregator-count 3`, one run each | Before, no delay | After, 60 ms |
|---|---|---|
| Checkpoints | 7 | 2 |
| Replicated MB, and uploaded MB | 62, 43 | 18, 39 |
| Longest wait for a receipt, s | 0.5 | 3.7 |

**The price is a later receipt,** as the protocol allows. A device's connection is idle meanwhile. If the owner dies, more devices upload again.

## Increments

| Option | Verdict |
|---|---|
| The difference of two sums | A value has 30 bits instead of 4, so it is larger than the uploads unless they overlap. Not built. |
| The replica keeps the uploads until a failover | No CPU time, but it is a list of individual updates, and every reader of a checkpoint would have to follow a chain. Not built. |
| **The replica adds them at once** | It stores an ordinary checkpoint. Heads, digests, the reduction and failover are unchanged. |

The owner keeps the bodies since its last checkpoint while they are smaller than a sum, as the accumulator's queue does. It sends them
with the checkpoint's header if that is the smaller message. The replica repeats the additions on its copy of the previous checkpoint,
and compares the digest, so unlike a whole copy this one is verified. If it lacks that copy or the round, or gets another digest, the owner
sends the sum. An increment never takes the relay through a coordinator.

It saves bytes between regions, and by the times above no CPU time: the replica unpacks, adds, packs and hashes instead of decrypting 9 MB.

**A race that was found by reading:** a replica's snapshot can precede the opening. Loading the round then would have cached it with the
previous version as its base. Such a replica asks for the sum.

**A replica that was still loading the round delayed the receipts.** The increment waited for the model, every retry repeated it, and after 7 s the healthy owner had given up its shard.
A replica now asks for the sum after 0.25 s.

**What it exposes:** a second aggregator has the bodies in memory while it adds them, without their device IDs and metrics. It could already subtract two successive checkpoints. The owner's log is smaller than one sum and is emptied by every checkpoint.

**A miss:** every message repeats the header, which lists all of the shard's reports. A secure job of the fault test, with 128 KiB uploads and
7 to 14 commits, replicated mostly 1.0 to 1.3 times the uploads' words. Sending only the new reports would remove that.
