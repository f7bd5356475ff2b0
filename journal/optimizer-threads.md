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
