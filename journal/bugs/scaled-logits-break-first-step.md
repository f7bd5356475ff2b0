# The first step ruined a random model whose logits have a temperature

Status: fixed

An independent tester (a model) trained a model that divides its logits by 0.1. Version 1 had a loss of 29.4 instead of about 6, and the guard paused the job. A rollback repeated the step.
Three or four summed heads with a bias each were harmed too. d4def0b had no such step.

**Cause.** At chance level, the optimizer [replaced the first step](../random-start.md) of a vector that looked like a vocabulary's bias by the logarithms of the frequencies.
That assumed that the bias enters the logits once, with the factor 1, and it bypassed the step bounds.

**Fix.** The rule is deleted. `core/legacy/format_6.py` keeps it to verify stored versions.
The rule had hidden a fault of the reference optimizer, which limited the amplification of a vector's values as it does for a matrix's rows. The product never has.

**Cost.** None for a model without such a bias, like the synthetic presets. On the small real-text LSTM, two paired runs of `python -m experiments.round_length lstm-small SEED 30 15.44` (seeds 21 and 22) took 21.4 and 22.5 rounds instead of 22.0 and 21.2, which is within their noise.
They took 157 and 166 s instead of 142 and 135, mostly for [the plain version 0](trained-model-gets-coarse-first-copy.md). Pooled runs had credited the rule with up to 0.2 points at round 20, and 0.5 on the 8 MB LSTM, which was not run again.

**Tests.** `tests/unit/core/optimizers/test_first_step.py`, and for stored versions `tests/fixtures/test_format_6_variants.py`.
