# The error of the weight decay's fit was amplified in unused rows

Status: fixed

An independent tester (a model) found this regression of [the separation of the fitted decay](rare-rows-are-taken-for-decay.md).
With `AdamW(weight_decay=0.1)`, unused pretrained rows changed by 27% in 40 rounds instead of 1.6%. With Adam's L2 penalty, it was 68% instead of 15%.

The remainder of the fit was optimized like a gradient, although devices decay a quantized copy. Once the used rows have converged, the updates are nearly equal,
which raises the update count in the bound on steps, so that it allowed factors in the thousands. A wide table also took a row's fit where the column's was exact.

## Fix

- The amplification of a remainder is at most 3,000 times its ratio to the decay, whatever the error's source and the cohort's size. An error of 1% adds at most 30% to the decay.
- Each value takes the fit of its row or column, whichever is better. The fit by signs no longer wins through the values that it merely copies.
- With `int4` or `int2` downloads, the error is too large for that bound, so the decay is also fitted to the quantized copy.

The tester's default, tall and Adam cases now change by 1.6%, 1.6% and 14.9% on a real cluster.
`test_error_of_the_decay_fit_is_not_amplified` in `tests/unit/core/optimizers/test_step_bounds.py` shows the bug in two layouts, with six sources of error.

## Cost and failed attempts

A mean delta does not tell a large error from a rare gradient, so the bound grows with the square of the remainder. These are single runs of a simulated tagger with a decay of 0.1:

| Rule | Change of words on 6% of the devices | On 1% |
|---|---|---|
| Before | 66% | 21% |
| **A factor of 3,000** | 65% | 14% |
| A factor of 300 | 38% | 3% |
| The real update count in the bound | 31% | 7% |

The noise of quantized uploads is such a large remainder, and has [its own rule](rounded-decay-is-amplified.md).
A tensor with decay takes a few more passes per round, and `int4` and `int2` downloads double the fit's work.
