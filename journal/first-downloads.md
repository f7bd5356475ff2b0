# Coarse copies of a random version 0, a faster encoder, and the guard on coarse copies

## Version 0

These copies [harmed trained models](bugs/trained-model-gets-coarse-first-copy.md), and are deleted. Commit deead80c has them.

On a real cluster with the 8 MB preset and 6,000 invited phones, round 1 opened 21 s after its invitation, and
the first four cohorts downloaded 48 GB. Grids are multiples of a version's [last step](difference-downloads.md).
Version 0 has none, so every cohort prefetched its plain copy: 7.7 bits per value, or 16 s at 1 Mbit/s.

Two things differ from later versions.

- **The first cohort needs no difference.** Its copy can be as coarse as learning allows. The variants' grid is
  0.75 times each block's RMS, so their mean has an error of 7% of the values.
- **The next cohorts need a base for version 1,** whose grid follows the first step. That step is small: 0.001 to
  0.007 in both presets' matrices, which is 0.7% to 13% of their RMS. A preview as coarse as the copy would only move its bytes
  to the opening. Previews therefore assume a step of 0.15 times the RMS, and at most 0.004.

Bits per value, in real bytes:

| | Large, before | Large, now | Small, before | Small, now |
|---|---|---|---|---|
| Cohort 1's prefetch | 7.7 | **2.5** | 7.8 | 2.5 |
| Cohort 2's prefetch, and its opening | 7.7 + 1.3 | 3.7 + 1.7 | 7.8 + 1.6 | 5.5 + 1.8 |
| Cohort 3's | 7.7 + 1.6 | 2.1 + 2.3 | 7.8 + 1.9 | 3.8 + 2.2 |
| Cohort 4's | 7.7 + 1.6 | 2.1 + 1.8 | 7.8 + 2.1 | 3.8 + 2.1 |
| A slow phone's catch-up in cohort 3 | 1.7 | 3.0 | 2.0 | 2.7 |

The four cohorts need 16 bits instead of 35. The cost is up to 1 s more at round 2's opening for a phone at 1 Mbit/s.

The gain alone, in one run each on a local cluster, with the small preset paced as for 8 MB: a cohort of 300, which
gets coarse copies, opened round 1 11.4 s after the job's creation, and one of 299 after 27.0 s. Both include the
simulator's start. Version 3 came at 86.5 and 104.3 s.

### Accuracy

`python -m experiments.difference_downloads default initial=0,initial=3,initial=6`. Each entry is mean accuracy.

| Case | Versions | Plain | Grid 0.75 | Grid 1.5 (1.6 bits) |
|---|---|---|---|---|
| Small, 1,500 invited, seeds 1 and 2 | 9 to 24 | 48.57, 48.36 | 48.23, 48.14 | 48.36, 47.88 |
| Small, 3,000 invited, seeds 11 to 16 | 9 to 26 | 50.42 | 50.43 | |
| Large, 400 invited, seed 1 | 5 to 8 | 36.91 | 36.80 | 36.38 |
| `scale-1-lstm` of seed 8821 | 9 to 24 | 39.62 | 39.16 | |
| `scale-3-transformer` | 9 to 24 | 44.70 | 45.85 | |
| `scale-4-bilinear` | 9 to 24 | 49.50 | 49.90 | |

The small preset's eight paired differences have a mean of −0.07 points and a standard error of 0.12; a round gains
about 0.5. Grid 1.5 would save another 1.8 s, but round 2 would then wait for its own cohort, and the large preset lagged.

Version 3 had 7 to 8% instead of about 20% in two of the four coarse runs with 1,500 invited, once with each grid, and in
none with 3,000. Version 4 was then within 2.1 points.

### With the fast first step

The figures above precede the optimizer's large first step on an untrained model. That step is 0.5 to 1 times the output matrix's RMS,
and the openings of rounds 2 to 4 now cost what they would after a plain prefetch: 1.2, 1.9 and 2.3 bits on the large preset, against 1.3,
1.8 and 2.3. The previews could be a bit coarser, but a job whose devices report no accuracy still starts with the small step.

Versions 9 to 12 of the small preset, with 2,000 invited and seeds 22 to 24, had 46.94 with the plain copy and 46.79 with the coarse ones.
With seed 21, and with the large preset's seed 2 and 400 invited, the plain arm missed the large step and lagged by 2.5 rounds. In seed 21's
first round, no device that measured it had predicted a word, and an accuracy of exactly 0 does not count as the level of chance.

### Which models

A rounded random model is another random model. A trained one has a worse loss when rounded, and round 1's loss is the
reference from which the optimizer decides how much it may risk. Its first steps are also tiny, so version 1's copy
is nearly plain, and a coarse preview would move most of that download to the opening.

The aggregators must decide before any device has reported, so the decision comes from the model. When the job is created,
the coordinator tests whether the columns of every nonzero matrix are uncorrelated, and stores the result as version
0's `copy_spacing`. It accepted all 50 random models of seed 8821's generated cases, and refused
all five `pretrained-*` and the four `converged-*` models tested, whose jobs are therefore unchanged.

The test has little power on small matrices: it accepted the small preset after four small steps. A wrong acceptance cost nothing
in two forced runs: `converged-0-bilinear` had 61.36 against 61.39 at version 10, and `converged-1-perceptron` 52.35 against 52.37.

A rollback keeps its plain copy. Its model is trained, it restarts the optimizer and the guard, and the invited cohorts
already hold previews. Private jobs, cohorts below 300 and other optimizers, whose first step is unknown, keep it too.
A fast fleet gets the coarse copy, since no speed is known yet.

## From a version to its first assignments

On the loaded cluster, each aggregator's encoding took 0.2 to 0.85 s. Milliseconds of CPU for the large preset:

| Part | Before | Now | Change |
|---|---|---|---|
| Reading both models | 5.8 | 4.4 | Views instead of copies, which also held the GIL |
| A variant and its digest | 6 | 6 | |
| Its difference from a near preview | 11.2 | 6.2 | A Huffman kernel instead of zlib |
| Its difference from a far preview | 15.7 | 7.5 | The same |
| Two previews | 12 | 12 | A second after the publication |
| The plain copy | 8 | 0 | Only if a device asks for it |

- zlib needed about 30 ns for each byte of residuals, in which it finds no strings. The kernel writes one DEFLATE block
  of literals for each class, and its files were up to 0.05 bits per value smaller. Clients need no change. zlib still writes
  the scales, and the residuals of a small model, where the kernel's 140-byte tables would matter. A cold start compiles for up to 3.5 s more.
  zlib [has replaced it](derived-files.md#the-huffman-coder) since.
- Most phones hold a far preview, and their differences were derived only when the first one asked, after the opening.
  An aggregator now prepares those from previews as old as the last cohort's, while the version is being published.

With a busy event loop on the same core, three variants and six differences took 310, 267 and 234 ms before, and 116, 104
and 110 ms now (medians of 5, alternating). The log's `encode` now covers exactly these files.

Not built: one variant for each aggregator would divide the work by three, but the variants' shares would then follow the
aggregators' shares, and with two or four aggregators their errors would not cancel.

## The regression guard

Devices measure the copy that they train. Seven generated cases of seed 8821 ran 32 rounds with 1,000 invited, and with
the spacing switching between 0 and 3 every four versions, which is worse than any real schedule. None raised an alarm,
with or without locales. In five, no metric exceeded its recent level by more than a factor of 1.10; the limit is 1.25.

In `scale-0-perceptron` and `scale-1-lstm` the factor exceeded 2. Wrong guess: that the copies caused it. With plain copies
throughout it was as large, and `scale-0-perceptron` raised a false alarm. Its trimmed accuracy went from 3.7% to 1.8% in
four versions while its loss fell: an untrained model's accuracy depends on which common word it happens to prefer.
The guard now restarts the trend of an `accuracy` below 10% that falls while `loss` is at its best. A larger offset for all
metrics would have made it less sensitive to a real keyboard's accuracy of 15%.

## Coarser far previews

Large preset, version 4, bits per value:

| Spacing | Preview | Opening | Catch-up |
|---|---|---|---|
| **8** | 2.14 | 1.61 | 1.74 |
| 12 | 1.64 | 1.80 | 1.94 |
| 16 | 1.32 | 1.96 | 2.14 |

Spacing 12 saves 8% of a phone's downloads, but adds 12% to the bytes at the opening, where they cost time. It stays at 8.
