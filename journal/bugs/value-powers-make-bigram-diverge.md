# The second moment per value made a random bigram model diverge

Status: fixed

The [rerun of the generated cases](../format-6-runs.md) found this before format 6 was released. `tiers-1-bigram` of seed 8821 fell from 53% at round 20 to 17% at round 90, and ended 5.3 points below d4def0b.
`aliases-2-bigram` fell to 21%, and ended 1.2 below. Five other random bigram cases ended within 0.5 points.

**Cause.** After a start at chance level, each value of a decorrelated delta was divided by the [root of its power](../published-average.md) *before* the decorrelation.
If a few values hold most of a row's gradient, that shrinks those, and enlarges what the decorrelation spreads to the others. Such steps never overshoot along the gradient, so the agreement stays high.
The tensor's gain rose to 7 and its RMS from 1 to 11. The rising loss halved the rate only once it exceeded the loss of the random model.

A cell is one run. The last column is the largest excess loss of rounds 21 to 40 in the test below, over four seeds.

| Rule | `aliases-2` at round 25 | `tiers-1` | Excess loss |
|---|---|---|---|
| As it was | 43.8 | 47.5 | 5.47 |
| Without the normalized columns | 48.8 | 45.6 | |
| With plain copies | 33.0 | 34.7 | |
| The power after the decorrelation | 59.3 | 60.6 | 0.35 |
| Dividing before the decorrelation | 60.4 | 60.4 | 0.35 |
| **No power per value** | **60.4** | **60.6** | **0.18** |

**Fix.** The rule is removed, and with it up to one model size of state. That costs the synthetic preset about 2.5 rounds, or 13%, and neither repair regains them.
A cell has the rounds and seconds of one run of `python -m experiments.round_length default SEED 30 55.5`.

| Rule | Seed 1 | Seed 2 |
|---|---|---|
| As it was | 22.5, 137 | 22.8, 139 |
| The power after the decorrelation | 24.3, 150 | 26.2, 164 |
| Dividing before the decorrelation | 26.5, 166 | 25.9, 161 |
| **No power per value** | 24.3, 149 | 26.1, 163 |

**Test:** `test_random_bigram_model_converges` in `tests/unit/core/optimizers/test_sparse_gradients.py`.
