# A 256 MiB model stalled the event loops

Status: fixed

[A review](../library-review.md) saw healthy nodes declared dead with such a model on contended cores.

**Cause.** Stack dumps during the stalls showed `safetensors.numpy.save` and `load`, which hold the GIL for a whole copy even in a thread,
and an aggregator that copied a download into a memory file on its event loop.

**Fix.** `encode_tensors` writes the same bytes in blocks, NumPy copies the optimizer's state, and a thread creates large memory files.

| Two rounds of 4 devices, six nodes on three shared cores, one run each | Stalls above 0.7 s | Longest, s |
|---|---|---|
| Before | 11 | 1.73 |
| After | 1 | 0.71 |

Neither run declared a node dead, and no larger cohort was measured.

**Cost.** `encode_tensors` builds the header's offsets itself. A property test compares its bytes with the library's.

**Tests.** `tests/unit/http_server/test_large_copies.py`.
