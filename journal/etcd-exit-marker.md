# A disk proves that its state is from after etcd's exit

## Problem

[Counters](etcd-member-proofs.md#the-hosts-memory-witnesses-its-volume) give a disk's age to 0.5 s, and etcd acknowledges writes between them.
A snapshot from that interval had the last counter, and [lost those writes](bugs/volume-reverted-within-one-counter-interval.md). The interval has no bound while the node is paused and its etcd is not.

It has two parts. The member must notice that its disk may be old. And it must then not vote too early, although no witness has a higher counter.

## Noticing

A crashed process writes nothing more, so the disk after a crash equals a snapshot from just before it. Either each write waits for a witness, or something else marks the disk at the exit.

| Option | Verdict |
|---|---|
| Advance a majority's counters between a commit and its first read | Every read of every aggregator would wait for two coordinators' event loops. Not built. |
| A proxy for etcd's traffic that records the log's end | Python on the path of every Raft message. Not built. |
| The superblock's identity, from `/sys/fs/ext4` | Only for ext4 and XFS, and ZFS reverts without an unmount. Not built. |
| A second process that marks the disk after etcd's exit | `KillMode=mixed`, a container's end and a killed process group take it too, so a plain crash would count as a reboot. |
| A robust mutex in a mapped file of the volume | Chosen. The kernel changes the file when the owner dies, even by SIGKILL. |

The lock is on the disk before the counter of a start, so a snapshot either has the lock or a lower counter. The owner is a small process that reads a pipe which etcd inherits.
The node itself would not do: its mutex is released before its memory is freed, and etcd gets its signal only afterwards.
If the kernel cannot write the page, the disk only looks like one after a power loss.

A locked marker is therefore a suspicion and no proof, and does not make the member rejoin. After a power loss every member has one.

## Voting

My first plan only made such a member wait for its witnesses, like a rebooted one. That is not enough, and was not for a reboot either: once the witness's node answers,
the reverted member and a lagging one can elect a leader before the witness's etcd has started.

So each node reports a priority: the term and index of its log's last entry, or the maximum if its log is not suspect. A suspect member waits while a majority precedes it, until those have committed an entry.
The first majority then has the best log, and needs the vote of that log's member. A read would not do instead of the entry, since a leader answers it before its follower has caught up.

A member that cannot vote reports no priority, or the others would wait forever: a learner, an empty, old or unwritable disk, and an etcd that has failed. A timeout would cover those with one rule,
but would lose the write in a long partition.

## Cost

- No commit waits for anything new. Each coordinator has one more idle process.
- After a power loss, the members outside the first majority start after the election. One whose two peers cannot reach each other, or whose peer's etcd is paused, waits until that ends.
- `state.json` has `is_voter`, and a witness message `start_priority`. A node of 0.6.0 ignores both, and nobody waits for it.

## What it does not cover

- A virtual machine that is reverted with its memory, [which no rule can recognize](bugs/old-disk-of-release-0-5-is-trusted.md).
- A mounted volume that is reverted under the running etcd, which then crashes before its next counter. The kernel then marks the reverted state.
- A lagging member [whose etcd has failed and restarted](bugs/restarted-etcd-votes-without-priority.md), which is an open bug.
- A second fault of the write's other holder: its disk is lost, or its etcd fails.
- Among five, a fifth member that returns during the first election, while both other holders of the write are suspect too.
