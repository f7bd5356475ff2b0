# A secure job's mean metric has the weights of its updates

Status: open

A developer (a model) found this while fixing [the same error in other jobs](metrics-use-training-weights.md).

A secure job's devices multiply each metric by their update's weight before they mask it, so the overall mean favors small locales,
and the first round's corrects no dropout. The guard is not affected, because its secure histograms only count devices.

The servers get one sum, and a sum per stratum could hold a single device, so they cannot change the weights. A fix needs a second
weight in the signed parameters and in all three clients, and installed apps would keep applying the first. It was not attempted.

`test_mean_does_not_favor_a_small_locale` in `tests/integration/test_secure_rounds.py` shows it.
