# A trained version 0 was taken for a random one, and rounded coarsely

Status: fixed

An independent tester (a model) started a job of 300 devices from a least-squares regression. Its loss of 0.010 was exported as 3.34, and version 1 was 22% worse.

**Cause.** A version 0 whose matrices had uncorrelated columns counted as random, and devices [trained it on a grid](../first-downloads.md) of 0.75 times its RMS.
That loss also became the reference of the optimizer and the guard.

**Fix.** The guess is deleted, so version 0 always has its plain copy. The spacing that an existing job has stored for version 0 is ignored from its upgrade on.
The first two rounds no longer [open before the slow prefetches end](../shorter-rounds.md#the-first-two-rounds), since that relied on the same guess.

**Cost.** About 19 s and 22 GB, and no rounds. These are paired runs of `python -m experiments.round_length default SEED 36 55.27`, which also have the [new clipping](../minority-clipping.md):

| Seed | deead80c: rounds, s, GB | Now |
|---|---|---|
| 21 | 24.1, 149, 226 | 24.2, 170, 250 |
| 22 | 24.7, 153, 231 | 24.5, 172, 252 |
| 23 | 22.2, 135, 208 | 21.7, 152, 226 |

A tester (a model) showed that this lost an open first round in a rolling upgrade, whose assignments named copies that no upgraded aggregator derived.
So a job keeps the copies of format 6 until it is upgraded, which happens between rounds.

The virtual clock never had the early openings, whose gain had been estimated at up to 9 s.

**Test:** `tests/unit/core/rounds/test_initial_copy.py`, and for the upgrade `test_job_of_format_6_keeps_its_copies` in `tests/unit/aggregator/test_copies.py`.
