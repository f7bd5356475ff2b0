# The fault test's seed 9415 publishes nothing for too long on busy cores

Status: open

The fault test reported "P18: no publication for 45.0 s" on six shared cores. Two further runs of release 0.5.0:

| Cores | Versions | Violations | Attempts abandoned within the failure model |
|---|---|---|---|
| 5 | 117 | 0 | 0 |
| 3, shared with four test workers for most of the run | 20 | 15, all P18 | 36 |

The second run was far more starved than the reported one, so it does not establish that run's cause. Its rounds missed their quorum,
and some first assignments came 5 to 7 s after the opening. Its logs show one defect: 10 of its 16 changes of leader were handovers
for a commit time of 50 to 93 ms, and successors then became as slow. The measurement includes the leader's own event loop.

One unconfirmed candidate for the reported run is fixed: [a late fourth key](distant-key-holder-is-omitted.md) made one holder's crash cost an attempt.

**Test.** None but `python -m tests.robustness --seed 9415 --duration 300` on busy cores.
