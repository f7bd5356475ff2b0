# A slow group that joins late can leave the model over 3 points behind 20 rounds later

Status: open

A developer (a model) found this when rerunning the population of [the slow minority](slow-minority-is-never-counted.md) after its fix.
The group joins at round 31, and versions 51 to 60 are scored. The mean and worst gaps were 2.05 and 3.17 on a real cluster, which ended at 1.28, and 3.16 and 4.38, and 1.86 and 4.03,
on two other seeds of the virtual clock. The real cluster's seed had gaps of 0 on the virtual clock, before the optimizer's bounds were added.
A group that is present from the start has a gap of 0.

The budget covers the group only as the work level nears 1, and the real cluster counted 71% of its finishers. In all three misses the level reached 1 only after round 50, and the gap fell as it did.
Covering the group at every level would also lengthen early rounds for 2% of false reports, which `test_fault_does_not_slow_later_rounds` forbids.

`test_short_round_covers_a_slow_group` in `tests/unit/test_open_learning_bugs.py` shows it.
