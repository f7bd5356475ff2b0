# A round's waits and bytes

## Problem

The virtual clock had rounds of 6 s. [Separate machines](time-breakdown.md) had 12 s, and every round moved about 10 GB. This entry follows the waits in their logs and traces.
No change was timed alone on those machines: the runs at 4c75a787 and d2808329 also differ in the optimizer and the aggregators' CPU time.

## The close

| Finding | Evidence | Change |
|---|---|---|
| **The close waited for a commit.** The loss of any region must leave a quorum, so about two thirds of the updates must be committed. The commit at 85% of the budget ran before most had come, and blocked the next for 1 to 2 s. | Replayed from the phones' receipts, that quorum came 1.2 to 2.2 s after 93% had uploaded. | A shard commits when it has its part of the required count. The time is used only once its uploads have paused, because a small shard can miss its part by chance; without that, an existing test closed 0.6 s late. |
| **Stalled uploads counted as late reports.** A read returns a partial batch after 0.5 s of silence, so a vanished phone's last bytes looked recent, and its extrapolated end lay after the close. In the slowest strata such phones are two thirds as many as the finishers. | The budget was 5.7 s and the planned close 6.9 s, although 93% had uploaded by 4.7 s. The round had its "usual" updates either at once or never. | An upload that the kernel shows as silent is no report. |
| **Rounds 1 and 2 open during their prefetches, which counted as an overrun.** | Rounds 3 and 4 had planned closes of 9.5 and 11.5 s, and took 9.7 and 12.1 s. Afterwards they took 6.2 and 5.9 s. | Their arrivals are left out of the overrun and the completion rates. |
| A small model's shard committed 14 to 38 times per round. | Its interval followed the checkpoint's size alone. | Under a budget, a shard of 500 waits 1.5 s. |

Wrong guess: that noise in the strata's counts made the rounds wait. On the virtual clock, which has no stalled uploads, the count was reached in 11 of 12 delayed rounds.
The close's log line now has the ages until which the round lacked its quorum and its usual updates. That showed the second finding, whose fix came after the run at d2808329.

**Not built: closing on received counts.** The quorum's commit still ends 1.2 to 1.9 s after 93% have uploaded, and the sum then moves the same bytes again.
One last checkpoint could go to the replica and the coordinators at once. But a region that fails in that second would take the quorum along, and a closed shard cannot accept its phones again.
That needs a round that reopens, with refusals that are not final until the publication. It was [built later](regional-rounds.md).

## From the close to the next assignment

A TCP connection restarts its congestion window after a pause, so 10 MB took five or six round trips.

| Step, median seconds | 4c75a787 | d2808329 | Floor | Change |
|---|---|---|---|---|
| A checkpoint's replication | 0.80 | 0.67 | 0.15 | Eight parts on parallel connections |
| The sum | 1.56 | 1.18 | 0.35 | Every reducer has equally many slices, and a last replica waits until its slices are fetched. |
| Close to the next opening | 3.6 | 2.5 | 0.7 | |
| Opening to the farthest region's first assignment | 0.71 | 0.39 | 0.15 | The staged model has 16 parts instead of one per aggregator. |

The leader's region differed between the runs. **The sum is still three times its floor, and I [found out why](peer-transfers.md) only later:** it took as long in rounds whose replication had mostly ended.
Each aggregator encrypts and decrypts 20 MB for it on an event loop that is half busy. Ten fewer fixed-point bits would save a quarter of that, but small gradients were not checked.

With 32 MB, two coordinators and three aggregators on four busy cores, three gaps took 3.2 to 3.6 s: sum 0.4 to 0.7, optimizer 2.2, store 0.3 to 0.6. **The goal of 2 s is missed** there, and so is 1.5 s across regions.
The optimizer alone takes 0.5 s on [four cores of its own](optimizer-threads.md).

**A new leader's first plan could wait 6 s.** It read the unpublished model for its sizes before that was on a disk, and so asked the dead leader. The lost-site test showed this race once the commits' times had changed.
It now reads the published model.

## The opening

All downloads of a round start at once, and waited 1.3 s. About half of the phones hold little text and have time to spare, so they are now assigned up to 2 s later, and keep half of that time.
The mean wait fell to 0.87 s and the mean assignment came 0.2 s later, together with a faster download path. This change alone was not measured.

**A false full link stopped all prefetches.** The network's delay rose after the nodes had started, the pings took that for a queue, and the fleet's first handshakes of 2 MB/s became the link's capacity.
Pacing at 70% of a capacity never disproves it. Round 1 opened after 30 s, and round 4 had no report, so no budget, and stayed open for 76 s.
A link is now full only from 8 MB/s, a rate 1.3 times higher refutes that, and the base round trip is that of the last 30 s. A cohort without any report has the previous budget, unless new settings forbid its length or its samples.
Hosts below 8 MB/s therefore no longer pace their prefetches.

## Bytes

Gigabytes per round of `benchmarks.time_to_target`, from the phones of two traced runs. One bit per value for 6,000 phones is 1.57 GB.

| | Before | Now | Floor | What is in between |
|---|---|---|---|---|
| Previews | 1.0 in round 6, and 3.8 in round 14 | The same | 0 | A preview and its difference have 4.5 bits, and the copy alone 3.8. The rest buys the slow phones' time. |
| Differences | 2.1 to 2.9 | The same | 5.0, for the copy alone to the 85% that start it | An ideal coder saves [4%](derived-files.md#bytes). |
| Catch-ups | 0.2 to 1.8 | The same | 0 | Half of their bytes come back at the opening. |
| Speed tests | 0.42 | The same | 0 | |
| Uploads | 2.2 | **1.2** | 0.3, if all finishers sent 1/16 of their rows | The small preset's biases and header are 0.55 GB, since tensors under 1,024 values are sent whole. |
| Cohort 2's previews | 7.8 | **3.7** | | They assumed a step of at most 0.004, and the first step is 0.3 to 0.7 of the RMS. |

By calculation, phones that vanish take about a third of the downloads, and no server can know them in advance. The biases also cost the slowest phone 1.1 s that the virtual clock omits.
A job whose first step is small now downloads the missing bits when round 2 opens.

### Smaller samples

The slow phones' samples dominate the mean's variance, so the largest sample fell from 8 to 3 times the smallest. Mean accuracy of the last five versions, one run each, with `experiments.round_length`'s `row_ratio`:

| Ratio | `default`, 25 rounds | Its seconds and GB | LSTM, 20 rounds | Transformer, 20 rounds |
|---|---|---|---|---|
| 8 | 54.93 | 161, 259 | 14.78, 14.81 | 14.08, 14.04 |
| 4 | 55.06 | 158, 242 | 14.61 | |
| **3** | 55.34 | 157, 237 | 14.77 | 14.02 |
| 2 | 54.98 | 155, 231 | 14.70 | 13.66, after a slow start |

Equivalent runs differ by about 0.2. Another run had the LSTM 0.15 lower at round 10 with the ratio of 3, which is about one round.

### Coarser copies: no gain

`python -m experiments.copy_grids`, with equal round times. A round is worth about 0.28 points here, and the first row has five runs with different samples. Bits are means over the versions.

| Copies | `default`, versions 21 to 25 | Preview and difference, bits | From a near preview |
|---|---|---|---|
| **As they are** | 54.93 to 55.34; seed 2: 55.15, 55.35 | 2.25 + 2.26 | 1.21 |
| Six variants | 55.38 | 2.25 + 2.27 | 1.24 |
| All grids twice as coarse | 53.87 | 1.39 + 2.05 | 1.05 |
| That, with nine variants | 54.29 | 1.39 + 2.06 | 1.14 |
| That, and a tensor's spacing by the root of its size | 54.57 | 1.61 + 2.12 | 1.21 |
| 1.3 times as coarse, by the size to the power 0.3 | 54.73; 54.64 | 2.07 + 2.28 | 1.17 |
| 1.5 times, with six variants and the power 0.25 | 54.87 | 1.89 + 2.25 | 1.16 |
| Only the copies twice as coarse, from version 12, with the power 0.25 | 54.15; 54.89 | 2.39 + 1.75 | 0.98 |
| That, with nine variants | 54.70; 55.34 | 2.37 + 1.79 | 1.04 |

Twice the spacing with nine variants also cost the LSTM 0.4 points and the transformer 0.1. I expected a whole bit from more variants. The best arms save 0.35 bits, or 5% of a round's bytes,
for about half a round and two to three times the derivations between two rounds. The lag of coarse grids arises mostly in the first eight versions, whose steps are a quarter to two thirds of the weights.

Planning for 87% of the budget instead of 78% saved 4% of the time at equal accuracy on two seeds. It changes three clients, and the virtual clock lacks the delays that the margin is for, so it stays.

## Small cohorts

`experiments.round_length`, seeds 3 and 4, to 55.57:

| Invited | Seconds | Rounds | GB | d4def0b, seed 3 |
|---|---|---|---|---|
| 2,000 | 500, 474 | 36, 35 | 113, 109 | 785 s, 178 GB |
| 2,000, with 16 examples instead of 36 (not kept) | 446 | 42 | 131 | |
| 600 | 1,344; 1,515 | 74, 86 | 82, 94 | 3,003 s, 124 GB |

**2,000 invited miss half of the time.** Their rounds equal [the oracle's](small-languages.md#result) with the earlier optimizer, and a phone at 0.5 Mbit/s needs 4.4 s of each for its difference.

## One machine

On 32 Xeon cores, two runs of `benchmarks.time_to_target` with 16 simulator processes had rounds of 7 to 27 s. The aggregators issued their first assignments within 0.3 s, but the median phone acted on one
only 1 to 11 s after the opening. The lag also cancelled cohorts, whose replacements added load. So that machine measures the simulator.

The small preset now trains on the simulator's event loop, halfway through its simulated time. Beside a busy loop, that took 9.8 ms per phone instead of 13.3, in one run.
The benchmark has 22 processes instead of 16. Neither change was timed at full size, and neither is a gain of the product.

## What remains of a round

At d2808329 on separate machines, a round took 9.4 s.

| Part | Seconds | Floor | Cause |
|---|---|---|---|
| Opening until 97% have uploaded | 4.8 | 4.3 | The burst of downloads |
| Until the quorum survives a region | 1.2 | 0 | A replication before the close |
| Until the close | 0.9 | 0.1 | Stalled uploads as late reports, fixed since |
| Last checkpoints and sum | 1.4 | 0.35 | Above |
| Optimizer | 0.4 | 0.1 | |
| Store, publish and open | 0.7 | 0.3 | An fsync of 44 MB, and two transactions |
| Before round 1, once | 11.4 | 7.5 | The simulator's start, and cold connections |
