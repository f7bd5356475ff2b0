# After a region's loss, a version's store took up to 39 s

Status: fixed

Found in the logs and counters of two full-size runs of the portfolio. Jobs that the loss met between a close and its publication had stores of 9 to 17 s, and one of 39 s.

| Cause | Evidence | Fix |
|---|---|---|
| A follower whose sum had failed was never asked again, although every majority needed it. The leader sent it the blobs instead. | In the store of 39 s, `StoreVersion` failed once. Three blobs then took 2.3 s each, and one of 16.7 MB took 38.2 s. | If that transfer outlasts a hedge, the leader also repeats its request, and takes the first result. |
| The leader replaced one lost follower per hedge, which is as long as its own derivation. | With two lost followers, the last coordinator was asked 9 s after the derivation, and 6 s after both were known to be dead. | It stops waiting for a follower as soon as that one's heartbeats stop. |
| A sum waited for a dead reducer's timeout, and a follower's then failed. | `SumSlices` timed out 6 s after its reducer was known to be dead. | The sum starts again with the live aggregators. |
| A new leader could ask the partitioned old one first, and wait 10 s for it. | Reproduced on the virtual clock | A coordinator whose heartbeat lists the leader as unreachable is asked last. |

**Why that one blob was slow is not established.** Its 0.44 MB/s are one packet of the test network per round trip, which suggests a receive window that never grew. The store no longer depends on it if the follower can derive.

**A refuted lead.** A step was said to hold its slot while it fetches its parent's blobs. Those that the disk lacks are fetched before the slot. Within it, only a damaged file causes a fetch.

**Cost.** A false death of one of the job's aggregators repeats a sum in progress, and that of a follower sends the blobs to another. Without a majority, a store can take 6 s longer to fail.

**Tests.** In `tests/state_machine`: `test_lost_derivers.py`, `test_follower_whose_sum_has_failed_derives_again_while_its_blobs_are_slow` in `test_early_derivation.py`, and `test_successor_does_not_wait_for_the_leader_that_cannot_reach_it` in `test_isolation.py`.
