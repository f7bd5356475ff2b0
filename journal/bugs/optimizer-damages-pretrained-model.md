# The default optimizer erased pretrained values that devices hardly changed

Status: fixed

An independent tester (a model) found three cases on a real cluster. Every version verified.

| Trigger | Effect | Cause |
|---|---|---|
| PyTorch's default AdamW on the devices | Unused words fell from 100% to 1% | Normalization made a decay of 0.004% a full step |
| A table with fewer rows than columns | Untouched rows kept 42% of their norm | The server's decay spared only rows of the transposed matrix |
| Weights near 0.0003 | 91% became 63% in one step | A step assumed an RMS of at least 0.12 |

## Fix

`core/optimizers/step_bounds.py` has the rules of format 5, and [the manual](../../docs/optimizers.md#the-adaptive-optimizer) states them.
The bounds are per value, so they depend on no layout and need no state. A job that starts from an untrained model is exempt from them,
because its rare words need large amplification. A pretrained model with a new output layer also reports chance level,
so correlated columns in any matrix now rule out both the exemption and the large first step.

Two first attempts failed existing tests:

- With only the per-value bound, a model of values near 0.001 reached 20.6% instead of 32%. The bound on the rate and that on the value
  multiplied. The tensor's scale now has the same bound, and gains can grow while the bound holds the rate.
- A row of 8 values that had overshot was parallel to its gradient by chance, so its correction was taken for decay. The allowed noise now shrinks
  with the row's length, and a decay cannot be much faster than the whole tensor's change.

[Narrow quantized tables](decay-of-narrow-tables.md) needed a further rule. The three original cases pass on a real cluster.

## Tests

`tests/unit/core/optimizers/test_step_bounds.py` covers six layouts, three rates of decay, unscaled features and a new output layer.
Each of its steps must also equal that of the independent reference.

## Cost

Single paired runs of `benchmarks.generality --seed 4409` against 0.5.0, at round 60, with the new weights and before the last refinement of the decay test:
four cases from random parameters changed by −0.65 to +0.38 points, and five trained ones by −0.34 to +0.09. `pretrained-2-transformer` lost 1.8 on the final rules.
A bound of 30 instead of 10 reduced that to 0.5, but was not checked for safety. `tiers-0-lstm` of seed 8821 is 0.3 lower at round 180, so it still misses its limit.
