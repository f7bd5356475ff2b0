# The optimizer's step on several cores

A step used about one core, and lies between a round's close and the next assignment. Tensors, blocks of columns and ranges of rows are independent, so up to eight threads now share them.
Every sum keeps its order, and a test compares the bits of 1, 3 and 8 threads. The Newton-Schulz iteration and the step limits became single kernels, which also removed about 3,000 acquisitions of the GIL per step.

Seconds per step on four cores of a busy machine, as the best of four steps, with equal digests:

| Model | Before | A pool per call | One lasting pool |
|---|---|---|---|
| 8 MB LSTM | 0.35 | 0.34 | 0.17 to 0.22 |
| The same without a start at chance level | 0.45 | 0.36 | 0.20 |
| 8 MB transformer | 0.47 | 0.35 | 0.30 |
| 32 MB LSTM | 1.29 | 0.90 | 0.50 |

Only the last column, and the second for the LSTMs, had the coordinator's allocator settings, which changed the times by about a tenth.
New threads probably stayed on their parent's core, since the other cores ran idle-priority work. The caller of the lasting pool works too and waits only for started threads, so nested calls cannot deadlock.

The thread count follows from the input's size alone, because `core` may not ask the operating system. On one core the 8 MB step takes 0.26 s.
What remains serial in the largest tensor are its inner products, whose order the stored versions fix, and about 15 elementwise passes.

## Many small tensors

A model of 65,536 tensors, the stated limit, [stalled other jobs](bugs/many-tensors-stall-other-jobs.md). A small tensor's step is Python code, so eight threads only took the GIL from each other and from the event loop.
These are the default optimizer's seconds per step for 2^21 values, and the delay of a thread that sleeps 1 ms, on four shared cores, in one run each:

| Tensors | Every tensor in any thread | Tensors under 2^15 values in one thread |
|---|---|---|
| 64 of 256 × 128 | 1.1 s; 2.8 ms | 1.1 s; 2.7 ms |
| 256 of 128 × 64 | 2.6 s; 3.1 ms | 3.6 s; 1.1 ms |
| 1,024 of 64 × 32 | 9.0 s; 3.0 ms | 12.0 s; 1.1 ms |
| 4,096 of 32 × 16 | 16.3 s; 2.9 ms | 10.9 s; 1.2 ms |
| 16,384 of 16 × 8 | Not run | 21.9 s; 1.5 ms |

The guess was that one thread would make such a step quick. It only protects the event loop: each tensor still costs over a millisecond, so 65,536 would hold the GIL for more than a minute in every round.
Tensors of 8,192 values still gain from threads, so the threshold is 2^12.

Stepping all tensors of one shape together would remove that cost, but reorders the sums that stored versions fix, for models that no phone runs: distilgpt2 has 76 tensors.
So a new job has at most 4,096. Existing jobs keep running, and files of up to 65,536 are still read.
