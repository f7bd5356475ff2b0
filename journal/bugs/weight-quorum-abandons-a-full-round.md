# A fault-free round with its quorum of updates is abandoned for its weight

Status: fixed

A tester (a model) let the heavy devices leave in the middle of a job: 8% of 6,000 devices held 16 times the text, and their completion rate fell from 60% to 2%.
The others sent about 3,300 valid updates for a `quorum` of 3,000. The round missed its [weight quorum](../weight-quorum.md), waited until its deadline, and was abandoned by design.
A fault-free round with its quorum of timely updates must publish, and the history checker reports one that does not.

The weights are in the sum before the round knows its finishers, so one sum cannot both publish and keep the share of 12 / `quorum`.

| Option | Result |
|---|---|
| Abandon the round | It loses the work of thousands of devices, and a deadline. |
| Always use the lower cap | The heavy writers' population is 5 to 7 points behind again. |
| Keep a second sum of the weight above the lower cap, and drop it if the weight quorum is missed | It would keep both guarantees, and double those rounds' sums and checkpoints. It was not built. |
| **Publish at the deadline, and raise the cap at most twofold** | An update has at most 24 times the mean weight, whichever devices finish. |

In the case above, the heaviest update has 18 / `quorum` of the weight in one round, and 10 / `quorum` in the next nine, which have no weight quorum.
The heavy writers of `test_few_heavy_writers_count_nearly_as_their_text` need a factor of 1.28, so their weights are unchanged. The accuracy runs were not repeated.
On a real cluster with a `quorum` of 1,000, a round in which 68 of 70 heavy devices stayed silent published at its deadline, with a share of 21.6 / `quorum`.
A round whose leader and one aggregator were killed before it had its weight quorum published all 1,130 updates, with 8.8 / `quorum`.
A retry no longer needs a plan of its own.

Tests: `test_round_waits_for_its_weight_quorum_and_publishes_without_it` in `tests/state_machine/test_time_budget.py`, and `tests/unit/core/weighting/test_weight_quorum.py`.
