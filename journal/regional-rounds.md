# Closing on received updates

## Problem

A round closed only once the loss of any region would leave it a committed quorum. In the first run [against d4def0b](time-breakdown.md#against-d4def0b-069-of-its-time),
the medians were a budget of 4.8 s, the usual updates at 5.0 s, that quorum at 6.1 s and the close at 6.4 s. Each shard sent a checkpoint of 10 MB for it
while its event loop was 95% busy with uploads, and the close waited for the slowest of twelve.

## Options

| Option | Verdict |
|---|---|
| Start that checkpoint earlier | It needs two thirds of the updates, which arrive only 1.2 s before the budget ends. Not built. |
| Stream the uploads to the replica | 60 MB per shard instead of 10, and every addition twice on the saturated loops. Not built. |
| Fewer fixed-point bits | A quarter of the bytes, for a change of the arithmetic. The bytes were [not the cause](peer-transfers.md) of the slow sum. Not built. |
| Close on received updates, and abandon the round if they are lost | A region's loss would cost an attempt for about 1 s of every round. |
| **Close on received updates, and reopen if they are lost** | Chosen |

[round-costs](round-costs.md#the-close) took reopening for a large change, because refusals would have to stay provisional. They already were: an upload to a closed round is held until the round ends.

## Decision

- The leader adds the owners' uncommitted counts and weights to the committed ones. A close that has its quorums by that count sets `Round.can_reopen`.
  Any other close is final, or a hopeless round would reopen until its deadline.
- If the drained heads then lack the quorum of updates or of weight, one transaction reopens the round and raises every shard's epoch. That is an ordinary failover,
  so the round waits for repeated uploads, and the fence and the receipts need no new rule. A version that was prepared for the first close cannot be published, because the round's record differs.
- `CloseShard` names the epoch, so a delayed one cannot close a reopened shard.
- A plain round's shard starts no periodic checkpoint within 40% of the budget around its end, unless an update has waited for 5 s. Its last checkpoint is usually its only large one.
- A secure round still commits before its close, since the key holders' minimum per slice is read from committed heads. A job of format 5 closes on committed updates.

**My first version reopened as soon as no pending owner was live.** After an etcd outage that is true of all of them, and the new epochs would have discarded every uncommitted update.
A test of that outage showed it. While the last commits of several domains are missing, the round now waits for up to 20 s, as it did before.

## Result

`python -m experiments.close_delay` runs the servers on the virtual clock, with a budget of 4.6 s. It is deterministic. Seconds that five rounds were open:

| A replication takes | Before | Now |
|---|---|---|
| 0.2 s | 4.63 to 4.64 | 4.63 to 4.66 |
| 1.2 s | 5.33 to 5.85 | 4.64 to 4.65 |
| 2.4 s | 6.42 to 7.50 | 4.64 to 4.65 |

On separate machines a replication took 0.6 s in the median and up to 2.4 s. From their logs I expect 0.9 to 1 s per round. **That is an estimate:** at the size that four cores carry,
with 300 invited, a replication takes 0.2 s and never delayed the close.

## The price

- **A region that is lost just after the close costs more.** In one run of `experiments.regional_rounds OUTPUT --mtu 60000 --lost-region 0 --version-count 6 --time-scale 3`, the leader's region was cut off at the close.
  The round reopened after 6.4 s, closed again after 10.3 s and was published after 13.4 s instead of 2.5 s. No attempt was lost, and the job's last version was verified.
- That region's devices upload again. A loss before the pre-close checkpoint had always cost that.
- A receipt comes later: up to 5 s and a commit after the upload, instead of 4 s and a commit.

The fault test's `close.toml` passed with no violation and no lost update, but none of its rounds reopened. `tests/state_machine/test_reopening.py` kills, pauses and restarts an owner after the close, with and without the leader.
The random schedules never reopened a round either, since theirs have no budget. With a leader that was made to close at a bare received quorum, 300 of them reopened 46 rounds and kept every invariant.

## What remains

By those logs and both changes, a round would take about 7.2 s: 5.4 s until the close, and 1.8 s until the next opening. **Half of d4def0b's time needs 6.3 s.**

| Seconds | Cause |
|---|---|
| 0.9 | Downloads wait at the opening. The overrun also lengthens the budget from 4.3 to 4.8 s. |
| 0.3 | A poll of the counts takes a round trip to the farthest region, and the close a transaction. |
| 0.4 | The store. The staging runs beside it, so both must shrink. |

An aggregator's event loop ran for 6.0 s per round, so a round of 6.3 s would saturate twelve of them.
