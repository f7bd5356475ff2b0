# The cost of adding an upload

## Problem

Uploads and their addition took 12% of a round's CPU time. Most uploads are sampled rows, which were added one update at a time.
Each read and wrote its half of the 16 MB sum, and computed the checksum's coefficient of each of its values. A strided row
touched one cache line per value.

## Floor

An int4 upload with half of the rows has a million values. Decoding them takes 0.1 ms, and is needed twice, because the norm decides
the scale. Rounding, the weight and the checksum take about 0.2 ms more by a count of instructions, and the norms 0.1 ms. That is **0.5 ms,**
or 1.8 s for 3,600 updates.

## Change

A batch of 32 updates is merged by row. Each row's coefficients are computed once, and its part of the sum stays in the L1 cache.
Sixteen adjacent strided rows are summed in a buffer, which is then added transposed. The sums have the same bits.

CPU ms per update, from parsing to the sum, for 200 updates of the 8 MB model. The two versions alternated on a machine with a load of 75:

| Upload | Before | After |
|---|---|---|
| Whole, 1.1 MB. Its loop is unchanged, so this shows the noise. | 1.14, 2.06, 2.00 | 1.11, 1.84, 1.46 |
| Half of the contiguous rows, 570 kB | 1.35, 2.09, 1.99 | 1.29, 1.62, 1.11 |
| Half of the strided rows | 2.06, 2.47, 2.39 | 1.82, 1.76, 1.56 |
| An eighth of the strided rows, 150 kB | 0.86, 1.23, 1.62 | 0.79, 0.66, 0.74 |

The gain is larger when other processes evict the sum from the L3 cache, and small when they do not.

## What failed, and what remains

- **Wrong guess: the division in the decoder.** Two multiplications instead took the same 0.10 ms per million values.
- The norms take 0.35 ms. Integer sums of the codes per block would take about 0.05 ms, but change the norm's last bits and need
  a second path for float16.
- Python takes 0.25 ms, of which 0.1 ms are the exact fractions of two metrics.
