# Deriving each download once, and the floor of its bytes and CPU time

## Problem

Every aggregator derived every copy and difference: about 0.13 CPU-seconds per version each, which grows with aggregators, jobs and variants.
Downloads were also thought to cost 24 CPU-seconds per round, and are three quarters of the phones' bytes.

## One owner per copy

Each kind of copy has an owner among the job's aggregators, which derives it and every difference to it. The three variants have different owners, so they
are derived in parallel. The others fetch only the differences, and the owners of variants also fetch the previews, which are their bases.

An aggregator derives a file itself if the owner refuses, sends other bytes or is silent for 0.6 s. The bytes are equal, so no state records who derived what,
and an owner of an earlier release just refuses. A frozen owner therefore adds 0.6 s to a gap, until it is declared dead.

| Option | Why not |
|---|---|
| The leader derives everything | It has the model first, but it is the busiest process between two rounds, and one process would do the work of three. |
| One aggregator per job | The same, without the earlier start |
| One owner across regions | The first version. An idle TCP connection needs about five round trips for 500 kB, which at 100 ms is five times the derivation (computed). Each aggregator now times a request to each failure domain, and uses only those within 20 ms. |

`python -m experiments.round_gap --round-trip-seconds 0 --version-count 8`, 8 MB, three aggregators for the job, alternated on four cores of an overloaded machine.
The first arm had no nearby peers.

| | Each derives all | One owner |
|---|---|---|
| Derivations | 312, 311, 312 | 136, 136, 136 |
| Their CPU-seconds | 3.2, 3.2, 3.1 | 1.35, 1.39, 1.34 |
| From the opening to the first assignment, ms | 69, 80, 67 | 50, 66, 54 |
| From the close to the first assignment, s | 1.14, 1.06, 1.14 | 1.48, 1.02, 1.14 |

The 1.48 is from the machine's worst load, and its opening was as late. The count is not a third, since each owner measures the step itself. The transfers between aggregators,
about 4 MB each per version, are not in the CPU time. Twelve aggregators, and several regions, were not measured.

A job's files take at most six times its model's size, and the released models of all jobs 384 MB. Both limits were counts of entries, or absent.

## The Huffman coder

The handwritten kernel existed because zlib was slow for work that every aggregator repeated. Milliseconds and bits per value for the residuals of the large preset:

| | Kernel | zlib, `Z_HUFFMAN_ONLY` | zlib-ng | ISA-L |
|---|---|---|---|---|
| From a near preview | 1.0; 0.963 | 4.0; 0.965 | 1.9; 0.965 | 1.8; 1.104 |
| From a far preview | 1.3; 2.154 | 6.8; 2.157 | 3.5; 2.157 | 2.9; 2.288 |

zlib replaced it: 5 ms more per difference is not worth 122 lines or a dependency. With many more variants, zlib-ng would be. The format is unchanged, and the JavaScript client of d4def0b decodes it.

## CPU time

Sending is at its floor. Milliseconds per MB on the sending thread, for bodies of 560 kB on loopback, three runs on a busy machine:

| AES-GCM alone | Plain `send` | **TLS on the socket** | TLS into memory, then 128 KiB per `send` |
|---|---|---|---|
| 0.09 to 0.11 | 0.26 to 0.42 | 0.36 to 0.67 | 0.43 to 0.80 |

In `benchmarks.production` with 600 invited, all TLS writes to phones were 6.3% of an aggregator's main thread, and the download handler 1.6%. That is
at most 0.6 CPU-seconds per round for 0.42 GB, against a floor of about 0.2. The rest is the wake-ups of paced transfers. The handler was 4% until it stopped listing every copy for each request.
By extrapolation, 6,000 phones cost 6 s at this run's 0.65 MB each, and 14 s at the 10 GB for which the prototype calculated 24 s.

## Bytes

`python -m experiments.download_floor`: bits per value at version 15 of the large preset, with 1,500 invited. The real bytes include 0.03 to 0.06 bits of scales.
The other columns are entropies of its largest tensor, and each adds one more context to the previous.

| | Real | Block's energy | Prediction's fraction | Column's energy | A correction of rank 48 |
|---|---|---|---|---|---|
| Far preview | 2.65 | 2.51 | 2.51 | 2.46 | 2.41 |
| The copy from it | 2.19 | 2.12 | 2.09 | 2.08 | 2.11 |
| Near preview | 4.42 | 4.26 | 4.26 | 4.20 | 4.14 |
| The copy from it | 1.00 | 0.93 | 0.87 | 0.85 | 0.93 |
| The copy from nothing | 4.28 | 4.12 | 4.12 | 4.06 | 4.00 |

With the scales, an ideal coder would save about 4% of a phone's 4.84 bits, and 11% of a slow phone's bit at the opening. That needs a second format in three clients,
beside the first for installed apps, so it was not built. Wrong guess: that the step's skewed spectrum, which promises a whole bit at high rates, would help. The grid is too coarse for that.
The whole prefetch adds only 13% to the copy from nothing. **So downloads are within a fifth of their floor, and fewer bytes to target must come from fewer rounds.**

| Change | Result |
|---|---|
| **A far preview one round ahead, if `link_class` rules out a catch-up** | Kept. Such a phone used to get the near one, for about 0.7 bits more in all. With 400 invited, of which a third had one round's lead, a run's downloads fell by 3% per assignment, in one run each. 7 phones measured a low speed and caught up. |
| Far spacing 12 or 16 | 3% fewer bytes, but 19% or 35% more at the opening |
| Other extrapolations of a preview | At most 0.01 bits |
| A catch-up only if it saves 15% of a round, not 6% | 3.6% fewer bytes per round, but 22.1 rounds to 54.5 instead of 21.2, so no fewer bytes to target |
| Copies of twice the spacing for the slowest 18% of the links | 0.68 bits instead of 1.00, and rounds of 5.44 s instead of 5.66. To 54.5: 128, 130, 128 and 132 s, against 134, 138, 128 and 130. Versions 21 to 28 were 0.11 points lower. |

The last two rows are from `experiments.slow_link_copies`, on seeds 1 to 4. On six generated cases, the coarser copies saved 0.6% to 4.6% of the time in five, and 14% in one. Their accuracy was
between 0.2 points lower and 1.3 higher. A gain of 2.4% is within the noise, and would double the variants and give the slow dialects worse copies, so it is not in the product.
