# A lowered clip norm can shorten one step of a secure average

Status: open

An independent tester (a model) raised all norms 200 times in a job of plain averaging, and one of 40 by another 40 times. One version had 0.475 times the mean delta.

A round is [abandoned only if its lowered clip norm shortens over a quarter of the updates](secure-clip-norm-is-mispredicted.md), and that count omits the histogram's bin
that contains the clip norm. One clipped update can hold half of the mean. A retry for it alone would reveal it in the difference of the two sums. No fix was implemented.

The test is `test_lowered_clip_norm_does_not_shorten_a_step_with_one_large_norm` in `tests/unit/test_sum_precision.py`.
