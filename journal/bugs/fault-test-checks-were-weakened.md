# Checks of the fault test had become weaker than in 0.5.0

Status: fixed

An independent reviewer (a model) read the checks that were changed along with the product. Each row has a mutation in `tests/robustness/test_checker.py`,
unless it names another test.

| Gap | The check now |
|---|---|
| E1 skipped a metric weight of 0, and accepted one that was 20% low | Phones record their random draw, and each metric's total weight must be exact. |
| E1 trusted the plan's metric factors | The reference derives them from the parent's dropout statistics, which `rookfl verify` covers. |
| E1 trusted the plan's invited counts | P2 compares them with the round's size and with the members' check-ins. |
| C3 and S5 accepted a needless repeat | Recorded declines must have cost the round its quorum, fewer than three holders' keys must have been usable, and [a larger cohort](base-repeats-despite-other-devices.md) must have been tried if it could help. The version has no update and its parent's bytes. |
| The load rolled back on a `blocked_reason` that no check read | S5 requires a round with that reason on that base, and checks it like a repeat. |
| No fleet had new phones after a lost sum | For every other base, declining phones are replaced and no operator helps. See also `test_enough_other_devices_train_a_base_without_a_repeat`. |
| S5 took any earlier short round for the larger attempt | The cohort must have been selected after a shortage on that base, and be larger or at the limit. |
| S5 accepted a repeat at the first shortage | Every base needs that retry, unless the largest cohort gave no update and its phones are not replaced. |
| S5 trusted the stated endorsement counts | Each changed count needs that holder's logged endorsement or disk loss. |
| Any fault excused an omitted holder | Only a fault of that holder or of the leader's links does. |
| A small slice excused a round that counted 1 of 67 uploads | The round must have counted a quorum. |
| S2 compared only the lists of one version | Released lists of one model must be equal, or differ by `min_effective_size`. |
| P1 skipped the tied tensors of private jobs | They must be equal from format 5 on. |
| The reference ignored int4 and int2 downloads | It quantizes the parent itself (`test_weight_decay_is_fitted_to_a_coarse_download`). |
| Key holders had a `min_effective_size` of 1, which refuses nothing | It is 2, the default's share of a slice, rounded up. S1 recomputes each published slice. |
| `test_mean_does_not_favor_a_small_locale` allowed 0.03 | It allows 0.001, without the random factor that E1 now checks exactly. |

With that size, holders rightly refuse 0.05% to 4% of the rounds that have a bare quorum, by a simulation with the load's weights. P8 and P11 accept such an abandonment
only if the phones' own weights give the stated slice and size. The load's example counts are random, so its lists of one model almost never nearly coincide.

`test_run_exercises_every_feature` once lacked an early close. On busy cores the four faults span four rounds, which can all reach their deadline, and another such
run lacked a difference download. A wait without faults would pass features that fail in every fault. Both must now occur after the first fault began. Otherwise an aggregator stays
down until they have, and the run fails after 180 s. Until such a download, the operator defers a change from int8, which alone has differences, and sends all other changes (`test_end_features.py`).

One history on busy cores had a P11, with 49 updates of 67 timely uploads, and was not kept. One of three runs on three busy cores gave 42 of 67, and a P18 for that lost round.
A tolerated fault had moved a shard 10 s before the deadline. Its new owner then answered the readers' process in 0.1 s, and the phones' process in 6.9 s (medians).
That process was starved: its own timeouts of at most 4 s took up to 6.8 s. This belongs to [the runs on busy cores](fault-test-stalls-on-busy-cores.md), and P11 is unchanged.
