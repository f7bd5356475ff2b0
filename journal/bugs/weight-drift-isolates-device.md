# A small change of the dropout weights let a second sum isolate a device

Status: fixed

An independent tester (a model) rolled a secure job back after one of 400 devices had left. One locale's weight had changed by 3%. The difference of two versions
had a cosine of 0.96 with the missing update.

Key holders [checked only the difference's effective size](two-sums-of-one-model.md). Many tiny weights raise it, but add almost nothing to the difference.

They now also compute each device's largest share of the squared weights in any combination of the lists, which is its leverage. They refuse a share above
4 / `min_effective_size`, which is 16% by default. A device may have twice its share of a single sum, or one heavy device would block every second list.

The cost is more refused rounds in a fleet that nearly repeats its list.

The test is `test_small_changes_of_many_weights_do_not_hide_a_missing_device`.
