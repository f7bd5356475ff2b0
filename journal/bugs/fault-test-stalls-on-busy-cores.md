# The fault test's seed 9415 publishes nothing for too long on busy cores

Status: open

The fault test reported "P18: no publication for 45.0 s" on six shared cores. Further runs:

| Source | Cores | Versions | P18 violations | Attempts abandoned within the failure model | Handovers for a slow commit |
|---|---|---|---|---|---|
| 0.5.0 | 5 | 117 | 0 | 0 | Not counted |
| 0.5.0 | 3, shared with four test workers for most of the run | 20 | 15 | 36 | 10 |
| a040acc | 3, shared with a second cluster and two test workers for half of the run | 29 | 11 | 24 | 3 |
| cbc8523 | 3, on a machine with a load average of 83 to 178 | 27 | 13 | 24 | 0 |

No update was lost in the last two. The runs on three cores were far more starved than the reported one, so they do not establish its cause.
In the last one, every abandoned attempt had missed its quorum at the deadline of 15 s. A model of 40 kB took 1.1 to 1.7 s to download
(the medians of the four jobs), and a read of the latest version 0.3 to 0.5 s. The nodes and the load processes share those cores.

Two other seeds exceeded the limit of 35 s on shared cores, at the default duration. Their logs show a sum of waits, and no single stall:

| Seed | Gap, s | Parts |
|---|---|---|
| 9301 | 39.9 | After a kill of all nodes: 11 s until a leader, 8 s until an invitation, 3 s until the opening, and 17 s for a round that ran to its deadline |
| 9303 | 47.2 | A secure job after a resumption: 21 s of selection, 10 s for an attempt that a rollback cancelled (mostly excused), and 16 s for the next |

In that selection, `privacy.min_separation` excluded 20 of the first 39 candidates, and the leader failed. A new leader also
[restarted `selection_timeout_seconds`](new-leader-restarts-selection-timeout.md), which did not decide this run.

**Fixed on the way.** [The leadership moved between equal coordinators](leadership-moves-between-busy-coordinators.md), and
[a late fourth key](distant-key-holder-is-omitted.md) made one holder's crash cost an attempt. Neither is confirmed as the reported run's cause.

Two false reports of the checker were repaired. It drew updates of private jobs without the required `fine_tune` (C4).
It also judged a refused download by the phone's latest offer, and not by the offer of that file, whose round had ended (P13).

**Test.** None but `python -m tests.robustness --seed 9415 --duration 300` on busy cores, which takes 7 minutes.
