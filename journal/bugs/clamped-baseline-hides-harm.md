# A baseline beyond the range's better end counted as that end

Status: fixed

An independent tester (a model) set `loss = [2, 12]`. 30% of the phones went from 1.0 to 2.1, and the others from 4.0 to 3.8. The gate passed with -0.108 instead of +0.19, and counted no invalid value (2 of 2 runs).

**Cause.** The [fix for omitted baselines](guard-pauses-on-improvement.md) stored the bound, which understates the worsening.

**Fix.** Such a baseline keeps its value within the widened range that masked checks use. Beyond that it is invalid, so it is omitted and counted. Without any limit, one false report could overflow the sums.

**Cost.** A false report can make the baseline's mean better by more than before. A masked gate still omits and counts every baseline outside the range.

**Test.** The two tests `test_baseline_beyond_*` in `tests/unit/core/quality/test_inexact_scores.py`.
