# Where a private job's 7 points went

## Problem

On a population with heavy-tailed text and links, a private job ended 7 points behind centralized training, where the manual said 1.4. `benchmarks.privacy --scenario heavy-tailed` has such a population.
All runs below have seed 1, validation users, 6,000 invited, 200 rounds, epsilon 5 and delta 1e-10, and ran once. Centralized training has 58.7.

## The search

| Change | Accuracy | Worst dialect |
|---|---|---|
| None | 51.2 | 44.2 |
| Epsilon 1,000 | 57.9 | 54.2 |
| Server rate 0.35, and 0.9 | 48.8, 51.8 | 41.9, 46.1 |
| Device rate 0.03 | 50.7 | 45.0 |
| One step on all examples | 51.6 | 45.2 |
| `max_example_count` 16 | 51.1 | 45.8 |

I had suspected the text, and none of its settings matters. Noise cost 6.7 of the 7.5 points, which is as much as epsilon 1 had cost earlier. The manifests showed why: the mean update had 0.14 to 0.23 of the
largest weight, to which the noise is calibrated. [The cap](private-weights.md) was the 90th percentile of the *invited* devices, and the slowest tenth of them rarely finishes.

## The cap

It is now a quantile of the updates that are expected to arrive.

| Quantile | Accuracy | Worst dialect |
|---|---|---|
| 90% of the invited | 51.2 | 44.2 |
| **90% of the updates** | **55.0** | **48.3** |
| 70% of the updates | 55.9 | 43.6 |

70% gains 0.9 on average and loses 4.7 on the slowest dialect, so 90% was chosen. The converged models of the earlier entry were not run again; there, 80% of the invited was about as good as 90%.

## What the key holders' noise costs

| Cap | The leader's noise, plain | The holders', 1 slice | The holders', 2 slices (the default) |
|---|---|---|---|
| 90% of the invited | 51.2 | 49.4 | 47.4 |
| 70% of the updates | 55.9 | 54.8 | 53.4 |
| 90% of the updates, with the time budget (today) | 55.2 | 53.9 | Not run |

Today's job is 3.5 points behind centralized training with the leader's noise, and 4.8 with the holders' and one slice, which misses the target of 4.
The second source costs 1.0 to 1.8 points, and the second slice 1.4 to 2.0 more. One slice doubles the upload, and took 1.6 times as long, so the default stays.

## More buffers

`python -m experiments.blt_noise` gives the noise of a running sum at equal epsilon. The optimizer forgets, so the second row's decay of 0.95 is nearer to training. No such filter was trained with.

| Separation | Decay | Independent | Today's buffer | Optimized: 1 buffer | 2 | 4 |
|---|---|---|---|---|---|---|
| 200 | 1 | 10.02 | 3.30 | 2.66 | 2.54 | 2.54 |
| 200 | 0.95 | 3.13 | 1.70 | 1.66 | 1.64 | 1.64 |
| 50 | 1 | 20.05 | 6.61 | 5.69 | 5.63 | 5.63 |
| 50 | 0.95 | 6.26 | 3.40 | 3.32 | 3.29 | 3.29 |

Further buffers gain at most 23% of the noise, and 4% with forgetting. [Earlier training runs](differential-privacy.md#noise-mechanism) found no difference either. The filter stays, also because a slower decay
would lengthen the history that [key holders](holder-noise.md) redraw.

## A time budget

A budget changes how much every device trains, so it must not depend on any device's text. The private one covers the transfers of 98% of the links, and gives the median device a twentieth of the deadline
to train. It reads no training speed, example count or earlier arrival. Each device fits its own work to it, which changes only its own clipped update.

With the cap at 70%, it changed the accuracy from 55.86 to 55.80, and the job's time from 9,955 to 8,154 s. With the cap at 90%, the mean went from 55.0 to 55.2, and the worst dialect from 48.3 to 46.2.
`python -m experiments.private_round_times` gives the seconds of rounds 3 to 6 of an 8 MB model:

| Population | Private, before and after | Secure and private | Plain | Secure |
|---|---|---|---|---|
| Default | 31.6, 20.5 | 54.0, 40.7 | 4.2 | 36.1 |
| Heavy-tailed | 40.8, 35.9 | 82.2, 72.3 | 6.3 | 65.1 |

## Speed, which is not solved

A secure round is as long as the slow links' upload of about 3 MB, while a plain device samples its rows down to a sixteenth of 1 MB. No server work can close that gap; it needs more slices on slow links, or fewer bits.

A private model of 32 MB uploads 10.5 MB, which takes 84 s at 1 Mbit/s, so its rounds exceed 60 s. A key holder needs 7.3 CPU-seconds for its noise, in a process of 216 MB, and 9 ms per report. No such job was run on a cluster.
