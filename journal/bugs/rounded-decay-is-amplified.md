# The default optimizer amplifies a weight decay that the uploads' rounding has made noisy

Status: fixed

**Fix.** In format 6, [narrow tensors are uploaded in float32](../device-penalties.md). `test_decay_of_a_narrow_table_with_int2_uploads_is_not_amplified` in `tests/unit/core/optimizers/test_step_bounds.py`
passes with its unchanged limit. Its devices now obey the job's `exact_tensors`, as apps do.

The rest describes format 5.

A developer (a model) found it while examining [the remaining error with `int2` uploads](decay-fit-error-is-amplified.md).
An unused row that shares a quantization block with a used one is rounded at that row's scale. Its decay then fitted no factor, and was amplified like a gradient.

Stochastic rounding never flips a sign. `core/legacy/optimizers/rounded_decay.py` therefore takes the whole delta of a slice for decay if no value grows,
the rest is within the rounding error, and hardly any such slice only grows. These are single runs of the optimizer on a table of width 32 with 20 devices, for 100 rounds:

| Uploads | The devices' decay of unused rows | Their change before | Now |
|---|---|---|---|
| `int8` | 0.04% | 1.7% | under 0.05% |
| `int4` | 0.4% | 16% | 0.4% |
| `int2` | 3.9% | 84% | 3.9% |
| `int2`, in blocks of their own | 3.9% | 5.9% | 3.9% |

## What remained

In a narrow table, the gradients of many rows have one sign by chance, and hide the decay. With `int2` uploads and a decay of 0.4%, unused rows still change by 15% at width 4, and by 3.8% at width 8.
With `int4` they change by 0.9% at width 4, and by 9% in 60 rounds at width 2. A job that starts untrained has no bound on its steps, so there the unused rows of such a table also move with `int8`.

A first attempt compared the whole remainder with the rounding error. It reached 5.8% in place of that 15%, but 56% instead of 16% at ten times the decay, and also failed for `int4` at width 8.

## Cost

A row whose gradient shrinks every value is not amplified in that round. Without decay, the error of rows on 6% of the devices rose from 0.80 to 0.91 with `int2` at width 8,
and from 0.79 to 0.81 with `int4`. It did not change with `int8`.
With decay, the error of common rows rose from 0.17 to 0.45 with `int4` at width 2, and that of rows on 1% of the devices from 0.28 to 0.45 in an untrained `int8` job.
A tensor takes a few more passes per round.
In single paired runs of six cases of `benchmarks.generality --seed 4409`, the accuracy changed by −0.17 to +0.12 points.
