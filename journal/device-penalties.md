# One fit for every penalty on the devices

## Problem

The default optimizer normalizes rows, so it would turn the penalty of an unused weight into a full step. Format 5 fitted either a factor or, in matrices, an amount, with five kinds of fit.
With 3,000 updates, an L1 penalty worth 0.15% changed a vector's unused weights by 61%, and an elastic net a table's by 28%. Every test had 20 devices, where the step bound hid this.

## Design

L1, L2, their sum, decoupled decay and an L2 penalty under Adam all shrink a value w by `amount + factor × |w|`. `core/optimizers/penalties.py` fits that one family.

- **Slices of 8 or more values,** along every axis, each get a least-squares fit. A slice that only shrinks, and differs from its fit by no more than the errors below, is applied as it is.
  Otherwise the remainder is a rare row's gradient, and is learned.
- **A vector or narrow table** has no such slices. Its unused values lie on one curve, which a search over 38 ratios of amount to factor finds as a cluster that is denser than its neighborhood.
  Rounding destroys that curve, so such tensors are listed in the assignment's `exact_tensors`. Installed apps already obey that list, and the server accepts any encoding.
  A whole upload grows by 1.1% for the 8 MB preset, and by 5.5% for an LSTM of 10,000 words and 670 units. Other optimizers and private jobs are unchanged.
- **The errors** are the uploads' rounding, 12% of the tensor's RMS for the int8 copy and sampled rows, and twice the last step's RMS for a difference download.

The two cases above now change by 0.15% and 0.23%.

## What failed

The numbers count cases of a draft of `tests/unit/core/optimizers/test_device_penalties.py` in which unused values moved by under 0.5 or over 1.5 times their penalty.

| Draft | Failed |
|---|---|
| The fit, with the uploads' rounding as its only error, and plain int8 downloads | 94 of 450 |
| Plus 12% for the copy. From here on, half of the cases have difference downloads. | 195 of 450 |
| Plus ratios spaced by factors of 1.4, and no filter of small values | 225 of 600 |
| A constant 50% for the copy. It would also stop every gradient below half of the penalty. | 72 of 300 |
| **Twice the last step for a difference download** | **115 of 600, of which 112 are the first limit below** |

- Wrong guess: that the uploads are the main source of error. Devices penalize their *copy*, and by default that is rounded at the size of the last step, on shifted lattices that flip the signs of small values.
  No earlier test used those copies.
- A cluster first had to hold 20% of all shrinking values. With a tenth of a vector unused, pretrained weights then changed by up to 27%. The test against the local density removed those cases.
- Sparse slices, as with 20 updates in int2, count as penalty unless about as many only grow. Counting values instead of slices let one used row outvote all unused ones.
- Matching a narrow table's values within 10% of the curve left the decay in most rare rows' deltas, and their correlation with the target at 0.62 (limit 0.7). Within 50% passes.
- Not built: a rule of signs alone. It needs no error bounds, but a row whose gradient is under about 0.6 times its decay only shrinks, and under AdamW that is most of a vocabulary.

## Limits

On ten other seeds of the final test, 673 of 676 cases with the strict limit passed, with a median ratio of 1.00 and a 99th percentile of 1.12. The other three were narrow tensors with 15% unused values.
They moved 23 to 70 times a penalty of 0.05%, which was under a tenth of the download's rounding error.

- While a difference download is as coarse as the values, as in the first rounds of random or tiny weights, no sign or fit survives. Unused values then move by up to 3.4 times that rounding error. The test allows 4.
- A shrinking value cannot be told from a trained one by itself. So fewer than 8 unused values of a vector, and unused values scattered through a wide matrix, [were amplified](bugs/scattered-unused-values-are-amplified.md) until [a rule per value](value-evidence.md).
