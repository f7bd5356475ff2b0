# Transfer encodings

A round waits for its slow phones, and those spend their time on transfers. With float32 in both
directions, a phone of the reference scenario moves 16.7 MB, and the 90th percentile of finishing
times is 79 s, of which local training is at most 13 s. The defaults are now `int8` downloads and
`int4` uploads: 3.3 MB and 19 s.

## What each encoding gains and costs

Finishing times are computed from the link speeds of the 3,606 phones that do not drop out among
6,000 (`benchmarks.accuracy.timeline`). Dropout is drawn before the transfer, so it stays at 40%.
Accuracy is that of the 44,000-parameter model at versions 56 to 60, as the mean of 3 seeds with the
same finishers in every arm (`python -m experiments.recipe_ablations encoding`).

| Download | Upload | MB per phone | Median, s | 90th percentile, s | 99th, s | Accuracy, % |
|---|---|---|---|---|---|---|
| float32 | float32 | 16.68 | 15.7 | 79.3 | 137.2 | 57.71 |
| float16 | float16 | 8.47 | 9.9 | 43.1 | 72.8 | see below |
| int8 | float32 | 10.49 | 12.9 | 61.2 | 90.3 | 57.76 |
| float32 | int4 | 9.45 | 8.9 | 36.5 | 79.4 | 57.62 |
| int8 | int8 | 4.30 | 6.8 | 24.4 | 40.8 | 57.67 |
| **int8** | **int4** | **3.26** | **5.6** | **18.6** | **32.5** | **57.64** |
| int8 | int2 | 2.74 | 5.1 | 15.5 | 28.3 | 57.14 |
| int4 | float32 | 9.45 | | | | 56.56 |

A default may cost at most 0.2 points, which `int8` with `int4` meets at 0.07. On the 2M-parameter
model, with 600 invited phones and one seed, the pair reached 56.41 at versions 28 to 32 and float32
reached 56.39.

float16 costs nothing: in a later comparison with other weights, it reached 57.94, float32 57.93 and
the defaults 57.85.

Rounding errors cancel across phones, so the cost of `int4` grows as the round shrinks. Against `int8`
uploads (3 seeds, versions 56 to 60), it cost 0.15 points with 1,200 updates, 0.22 with 300 and 0.35
with 60; with about 4 it cost 3 points in one seed. `upload_encoding = "auto"` therefore takes `int4`
from a quorum of 1,000, where it meets the limit of 0.2, and `int8` below.

**A wrong guess:** that ternary uploads would be free too. One `int2` delta has a relative error of
0.97, which the mean of 3,600 should reduce to about 2% of one delta's norm. It cost 0.57 points
and saves only 3 s at the 90th percentile, because the download and training then dominate. The
cause was not isolated. Two candidates are that the noise raises each norm by 40% before clipping,
and that the server optimizer amplifies directions with little signal.

A download's error is the same on every phone, so nothing averages it away. That fits the results:
4 bits cost 1.15 points there and 0.09 in an upload. A 5- or 6-bit download was not built; it would
save at most a quarter of the remaining bytes.

## One scale per 128 values

A few words dominate a phone's delta, so one scale per tensor leaves most values far below one step.
The table gives the expected relative L2 error of stochastic rounding for `output.weight` of the
2M-parameter model, as the median of 20 phones.

| Values per scale | Extra bits per value | 4 bits | 2 bits |
|---|---|---|---|
| 32 | 1 | 0.17 | 0.71 |
| **128** | 0.25 | 0.28 | 0.97 |
| 512 | 0.06 | 0.45 | 1.40 |
| whole tensor | 0 | 0.80 | 2.68 |

128 cuts the error variance eightfold for 6% more bytes. 32 would add another 18%, and the accuracy
cost at 128 is already within the limit.

## The format

- **The scale is the block's largest magnitude, not the step.** `code / 127 × scale` cannot overflow,
  and no scale underflows to zero. A step of `max / 127` does both at the ends of the float32 range.
  float16 uses the same blocks, so values of 1e30 and 1e-30 survive.
- **Codes are symmetric.** That wastes one of 16 levels, but zero stays exactly zero, as in the
  embedding rows that a phone never touched.
- **A scale is stored in its block's row.** A separate `name.scale` tensor could collide with a name
  in the model.
- **The metadata repeats the encoding and the shapes.** Either could be inferred, but then a
  transposed tensor or a stray `U8` tensor would be accepted. It is a single key because the
  safetensors library does not keep the order of several, and all aggregators must derive one digest.
- **Copies are rounded to the nearest code.** That needs no random generator whose stream could
  change between NumPy versions.
- **Each aggregator derives the copy itself,** in a few milliseconds. Publishing it would add a blob
  to replicate, prune and verify. The ticket and the manifest still name only the float32 model.

## CPU time

`python -m benchmarks.encoding_cost`, 2,084,864 parameters, one core. Each cell is the range of the
medians of four runs on a busy shared machine, in milliseconds.

| Encoding | Bytes | Delta error | Norm ratio | Encode a delta | Decode on the server | Derive a copy | Decode a copy |
|---|---|---|---|---|---|---|---|
| float32 | 8,339,848 | 0 | 1 | 1.6–4.3 | 0.01–0.02 | | 0.9–1.8 |
| float16 | 4,236,464 | 0.0001 | 1.000 | 8.4–15.3 | 1.4–2.6 | 9.0–15.8 | 5.2–9.3 |
| int8 | 2,152,112 | 0.027 | 1.000 | 8.1–15.0 | 0.37–1.43 | 3.9–7.3 | 1.8–6.2 |
| int4 | 1,109,928 | 0.277 | 1.038 | 7.9–11.8 | 0.35–0.43 | 3.4–4.5 | 1.8–2.6 |
| int2 | 588,840 | 0.973 | 1.396 | 8.2–15.5 | 0.54–1.60 | 4.2–6.9 | 3.3–5.6 |

The SDK decodes with NumPy, so that a device needs no Numba. For `int4` that takes 2.5 to 2.6 ms,
against 0.3 to 0.5 ms for the compiled loop, so the server has its own decoder and a property test
holds the two equal. The server still writes one float32 vector per update. Fusing the decoder with
the norm and the sum could save at most that 0.4 ms, and would need a second form of the rule.

## Resuming uploads

The status request that already follows an unknown outcome also reports the stored prefix, so
resuming costs no extra round trip. Stochastic rounding makes every encoding of a delta different,
so the SDK encodes once and keeps the bytes.

Phones of the reference scenario that drop out never return, so resuming gains nothing there.
`python -m experiments.resumed_transfers` (at d4def0b) cuts connections at random on the virtual clock, with 1 s to
reconnect, and applies the close rule of a full round. A cell is the round's seconds, and the
percentage of the four slowest dialects' finishers that it counts (means of 10 rounds).

| Encodings | A cut every | Restarting | Resuming |
|---|---|---|---|
| `int8`, `int4` | never | 43.4, 99% | the same |
| | 120 s | 44.3, 97% | 43.6, 99% |
| | 30 s | 47.2, 89% | 44.2, 99% |
| float32 | 120 s | 155, 70% | 155, 100% |
| | 30 s | 152, 27% | 155, 98% |

Resuming was expected to shorten rounds. It mostly prevents dropout among the slow phones.
