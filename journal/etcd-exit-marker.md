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

So the members start in an order (`start_order.py`): those that run etcd, and then the others by the term and index of their log's last entry. A member waits while a majority precedes it, until those have committed an entry.
The first majority then has the best log, and needs the vote of that log's member. A read would not do instead of the entry, since a leader answers it before its follower has caught up.

A learner, and a member with an empty or old disk, precedes nobody, or the others would wait forever. A timeout would cover those with one rule, but would lose the write in a long partition.

### Every member follows the order

At first only a suspect member waited, and one whose etcd had failed preceded nobody. That [lost the write](bugs/restarted-etcd-votes-without-priority.md), because a failed etcd restarts and votes.

| Option | Verdict |
|---|---|
| A member that has reported a failure waits for a majority that has not | It forgets that when its node restarts, and an unwritable disk cannot store it. It would also wait in a cluster without any suspect log. |
| Only three failures in a row count | A full disk or an occupied port gives three in a second, and the write's other holder would still be passed over. |
| The suspect member names those that it has passed over | It must then stop etcd whenever its choice goes out of date. |
| The suspect member stores and reports its suspicion until a quorum commits, and whoever sees it follows the order | Chosen. Without a suspect log nothing changes. |

- Whoever sees a suspect log also needs the witnesses of a rebooted host. Otherwise the lagging member could join the running suspect one while the holder's node is down.
- Each start checks twice, the second time after it has reported that it runs. So the last of any majority to check sees all its other members, and the holder ahead of itself. With one check, the model loses the write.
- While every node answers, a failed member keeps its rank only if its log is ahead of every member that runs or has not failed. An exit by a signal counts like any other.
- A node of 0.6.0 reports nothing, and counts as running.

The model in `test_start_order.py` interleaves the checks with exits, pauses, crashes and power losses. My first rule deadlocked in 40 of 6,000 seeds with four members, and in 33 with five:
two failed members had equal best logs, and the one that would have recovered waited for the other. Now a member that checks counts its own log as available.
30,000 seeds each with three, four and five members then had no loss and no deadlock.

### A node that does not answer

A node can be paused or cut off while its etcd runs. Its suspicion was then invisible, which [lost the write](bugs/silent-suspect-member-votes.md).

| Option | Verdict |
|---|---|
| Every start waits for every node | One failed coordinator would block each restart of another. |
| Whoever sees a suspect log stores the suspicion as its own | Two members could renew each other's forever, and each power loss would reach every disk. Not built. |
| The majority that stores a start's counter also stores `has_suspect_peer`, and reports it | Chosen. Any later start asks a majority, which overlaps that one. |

- Only a member's own suspicion is copied, and only in the request just before its etcd starts. Beside a quorum, the member has already committed an entry and cleared it by then.
- A coordinator with a copy proposes an empty entry through any member, whether or not its own etcd runs. The commit clears the copy, unless another one has arrived since the proposal.
  So a suspect member that is lost later blocks nothing.
- The copy alone was not enough with five. The last member of a majority sees one member fewer for each absent node, so it must count one holder more.
  A failed member therefore keeps its rank unless its entries are on more other members than there are absent ones. Counting an absent member as running instead would deadlock after a power loss with one coordinator down.
- That rule also makes a suspect member wait for lagging members of 0.6.0: one that answers counts as running, and the rule allows for one that does not.

I first added paused and silent nodes to the model's other faults. That found the known loss in only 4 of 10,000 seeds, and the second one in none of 30,000, because a holder usually resumed first.
With the holders paused throughout, these many of 3,000 seeds lose the write:

| Rules | 3 members | 5 members |
|---|---|---|
| Without the copy | 56 | 10 |
| Without the count of absent members | | 15 |
| The same, with every lagging member on 0.6.0 | | 29 |
| Both rules, with or without such members | 0 | 0 |

30,000 seeds each with three, four and five members had no loss and no deadlock. The model ends at the first election, so only the other tests cover the clearing.

## Cost

- No commit waits for anything new. Each coordinator has one more idle process.
- After a power loss, the members outside the first majority start after the election. One whose two peers cannot reach each other, or whose peer's etcd is paused, waits until that ends.
- If an etcd keeps failing after a power loss, and its log is ahead of both others, the cluster waits until it is repaired or its directory is emptied. Those entries may be unconfirmed, but nothing shows it.
  A coordinator that stays down after a power loss needs the same step. So does a node of 0.6.0 whose etcd cannot vote.
- The same holds for a suspect coordinator of three that is lost between its start and the next commit, since it looks like a silent one.
  With one of five down after a power loss, a failing etcd blocks the start if at most one other member has its last entry.
- `state.json` has `is_learner`, `is_log_suspect` and `has_suspect_peer`, and a witness message `start_status`. A node of 0.6.0 ignores them.

## What it does not cover

- A virtual machine that is reverted with its memory, [which no rule can recognize](bugs/old-disk-of-release-0-5-is-trusted.md).
- A mounted volume that is reverted under the running etcd, which then crashes before its next counter. The kernel then marks the reverted state.
- The loss of a second disk: that of the write's other holder, or that of the only copy of the suspicion which a lagging member can reach.
- A coordinator of 0.6.0 has no exit marker, and stores no copy. So its own reversal goes unnoticed, and an upgraded lagging member can miss the suspicion of a silent node.
- A lagging member that crashed within 0.2 s of its promotion, and so still reports that it is a learner.
