# Real text and small cohorts against their targets

## Problem

The defaults of 0.6.0 were chosen one change at a time, and were never compared with d4def0b on real text.
The paired counts of [random-start](random-start.md#result) came from a script that was not committed, and the 8 MB LSTM had not been shown to reach its target.

## Method

`benchmarks.release_comparison` runs both source trees with the same seeds on the virtual clock. `experiments.accelerated_text` does that for the 8 MB LSTM, with the phones' SGD on a GPU.
On a CPU, its deltas differ from those of the phones' kernels by 2e-6 of their norm.
