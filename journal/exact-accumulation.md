# Exact accumulation: int64 fixed point with a linear checksum

## Problem

A version must be the same bytes whatever the arrival order, shard count and failovers, and must be
checkable against its manifest without keeping 29 GB of updates.

## Options

`python -m experiments.accumulation`; CPU time for one 8 MB update, median of 31, on a busy 32-core
AMD EPYC virtual machine.

| Sum | CPU ms | Float32 means that change with the order (3,600 updates of mixed magnitude, 20,000 values) |
|---|---|---|
| float32 | not timed | 19,555 |
| float64, NumPy | 4.8 | 0 |
| int64, NumPy, whole array | 9.1 | none possible |
| int64, NumPy, in chunks | 6.3 | none possible |
| **int64, Numba, checksum included** | **1.3** (and 0.2 for the norm) | none possible |

Wrong guess: float64 was expected to show a few order-dependent means in this sample, and showed
none. It is still only probably stable, its stored sum does change with the order, and it allows no
exact checksum. The integer sum is also the fastest here, because the loop is fused.

## Decisions

- **As many bits as fit, up to 30.** A fixed 24 bits would waste range under the defaults and could
  overflow with a large `max_example_count`. The bound is in `JobConfig.fixed_point_bits`: 6,000
  devices × 32 examples × 4,096 is below 2^30, which leaves 33.
- **The scale is a power of two,** so an unclipped delta with few significant bits is represented
  exactly, and tests can state results such as (2×1 + 6×3)/4 = 5.
- **The modulus is the prime 2^53 − 111.** Wrapping at 2^64 is free, but two flipped top bits always
  cancel. 2^61 − 1 would not survive a JavaScript JSON parser. Coefficients have 20 bits and come
  from a hash of the index, which avoids reading a table as large as the update; the sum is reduced
  once per 1,024 values, so no 128-bit product is needed.
- **No fast-math, no `pow`, no `exp`.** Verification compares digests on another machine. The norm
  keeps 1,024 partial sums, so it vectorizes without reordering; Adam's bias correction uses
  rational powers; the clip norm is an order statistic and not the exponential update of the
  prototypes.
- **The add runs on the event loop.** At 1.5 ms it is shorter than the socket reads of the same
  update, and a synchronous add cannot be cancelled halfway or race with a checkpoint.
- **Updates have their own parser.** The safetensors library copies each tensor and has one error
  for everything, while devices need to know whether a body was cut or had a wrong shape. A property
  test compares the two on mutated bodies.

## Several updates per pass

With cold caches the add moves 32 MB of sum for 8 MB of update, and a quantized update was first
expanded to 8 MB. Bodies now wait as they were uploaded, up to 8 or 32 MiB, and one loop decodes
1,024 values at a time into the L1 cache and adds all of them. Norms, checksums and sums keep their
bits. A repeated header is not parsed again. CPU ms per update from `experiments.accumulation`, on a
quiet AVX2 machine with rotating buffers:

| Encoding | Norm | Add, 1 per pass | 2 | 4 | 8 |
|---|---|---|---|---|---|
| float32 | 0.98 | 2.88 | 2.06 | 1.52 | 1.50 |
| int4 | 0.83 | 2.73 | 2.26 | 1.97 | 1.82 |

That left the loop bound by arithmetic, as AVX2 has no 64-bit multiplication. Adding 1.5 × 2^52
rounds exactly as `rint` does and leaves the integer where a 32-bit multiplication reads it:

| Encoding | Norm | Add, 1 per pass | 2 | 4 | 8 |
|---|---|---|---|---|---|
| float32 | 0.47 | 1.83 | 1.23 | 0.99 | 1.00 |
| int4 | 0.82 | 2.29 | 1.70 | 1.42 | 1.26 |

Each table is one run in its own virtual machine: the unchanged float32 norm differs twofold.

- The first version was no faster than the old loop. Each slice cost Numba atomic reference counts,
  about ten per tile, so the loops are compiled without its runtime.
- Tiles of 256 and 4,096 values, and software prefetching, changed nothing beyond the noise of a busy
  machine.
- Rejected without building: adding with the unclipped scale while computing the norm, and
  subtracting again if the update was clipped. It triples the cost when most updates are clipped.

## Four updates per loop

In the cache, the float32 add takes 0.5 ms per update, and from memory four times that. It reads 4 KiB
from one update and then jumps to the next, so few cache misses are in flight at once. CPU ms per
update for a batch of four, in three concurrent processes on a busy EPYC of family 26:

| Loop | ms |
|---|---|
| One update at a time, tiles of 1,024 | 1.9–2.3 |
| Tiles of 128, 256 and 4,096 | 3.2–4.3, 2.1–2.6, 2.0–2.2 |
| Software prefetch, tiles of 1,024 and 256 | 1.8–2.0, 1.0–1.4 |
| **Four updates in one loop** | 1.0–1.5 |

The last needs no compiler intrinsic, and halves the time with AVX2 code too. **On family 25 a whole
round showed no gain:** 58, 61 and 73 CPU seconds before, and 60, 63 and 63 after.

Using that loop for everything, with weights of 0 as padding, was less code but doubled the compile
time and the cost of a single quantized update. Quantized batches gained nothing, so they and the
remainder keep the simple loop.
