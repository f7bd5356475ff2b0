# The fault test and the populations on format 5

## The fault test

These runs had six cores of their own. None lost an update. [Runs on busy cores](bugs/fault-test-stalls-on-busy-cores.md) exceeded the limit between publications.

| Run | Commits | Violations |
|---|---|---|
| Seeds 9301 to 9305 | 9b92de6 to 9f444ed | 0 |
| Seeds 9415, 9416 and 9421, 300 s | f8f1b77 to 95ae1c2 | 0 |
| Seed 9501, 600 s | b4c1de2 | 0 |
| `impaired.toml`, `rolling_restart.toml` | 07e942a | 0 |
| `key_holders.toml` | 54e9e88 | 0 |
| Seeds 9418 and 9424, 300 s | a163251, 10fe2e7 | 12 and 2 |
| Seeds 9500 and 9505, 600 s | c3cdcbb, 022d40a | 9 and 15 |
| Seeds 9418 and 9424 again, with the corrected reference | f8ad54d, 4b408fd | 0 |
| Seeds 9506, 9507 and 9509, 600 s | 080c555, f596347 | 0 |
| Seed 9511, 600 s | 303316e | 32, from [a wrong check](bugs/checker-ignores-stopped-cluster-clock.md). Its histories pass the corrected one. |
| Seeds 9513, 9514, 9515, 9519 and 9523, 600 s | 3067630 to bcc9157 | 0 |
| `damaged_disks.toml` and `replaced_disks.toml`, with `--backups` | 6f90d41, 4cec61b | 0 |
| Seed 9517, 600 s | 4cec61b | 5, because [the guard paused a healthy job](bugs/tiny-locale-pauses-healthy-job.md) |
| Seed 9517 again, after that fix | 1fa8604 | 0 |
| Seeds 9525 to 9528, 600 s | 28076d3 to f554246 | 0 |
| Seed 9529, 600 s | 8050e28 | 1, a gap of 44.3 s from [outdated writes](bugs/leader-queues-outdated-writes.md) |
| Seed 9529 again, after that fix | 3e6d5ed | 0 |
| `key_holders.toml`, both disk scripts with `--backups`, `impaired.toml`, `rolling_restart.toml` | 0d517b1, d80aec4 | 0 |
| Seed 9415, 300 s, with a load average of about 130 on the machine | d80aec4 | 1, [a gap of 50.3 s](bugs/fault-test-stalls-on-busy-cores.md) |
| Seeds 9416, 9418, 9421 and 9424, 300 s | 68496cd to cf8f103 | 0 |
| Seed 9415 again, without a fix of that gap | 5898847 | 0 |
| Seeds 9301 to 9305 | bd26efb to 18757b0 | 0 |
| Seeds 9416 and 9424, 300 s | f8f4167 | 0 |
| Seeds 9415, 9418 and 9421, 300 s, beside other work | c5dd480, f8f4167 | 10, 2 and 8: [gaps of up to 72 s](bugs/fault-test-stalls-on-busy-cores.md) between publications, and one of 15.7 s between downloads |

**The reference was wrong in the first runs of seeds 9418, 9424, 9500 and 9505.** It kept the optimizer's state across a change between `whitened` and `adaptive`, as 0.5.0 did against its
own manual, and so reported P1. With that one rule corrected, the recorded histories pass. An independent tester (a model) found the correction as strict as before.

Three further runs, on two or three busy cores, failed for lack of progress: `key_holders.toml` (P13, after a restart of all nodes),
one of three runs of `short.toml` (P18 and P13, also after such a restart), and seed 7101 (P18, and then a timeout).
Later, so did four more runs of `short.toml`, and one of a disk script on two cores.

A full-size history has not run on format 5.

The runs before 303316e had [weaker checks](bugs/fault-test-checks-were-weakened.md) of secure jobs.
No run changes tensor roles or starts untrained.

## Generated cases

`benchmarks.generality --seed 8821 --rounds 180 --arms '' --omit-link-class` ran once at 28076d3. Of its 65 cases, 62 ended within 2.1 points of training on their pooled text.
The misses are [`scale-1-lstm`](bugs/small-random-weights-never-learn.md) with 51.8, [`pretrained-3-transformer`](bugs/step-bounds-slow-fine-tuning.md) with 3.99, and [`tiers-0-lstm`](bugs/deep-model-misses-accuracy-limit.md) with 3.32.
Two further cases were 3.1 and 3.2 points behind centralized training. A second run was stopped after 12 cases, when the change that it measured was undone.

## Populations

Each figure is the worst gap of the last 10 versions, in points. Independent testers (models) wrote the populations.

| Population | Commit | Virtual clock, three seeds | Real cluster |
|---|---|---|---|
| A slow minority | 0466482 | 0.00, 0.05, 0.00 | |
| A late, slow minority | 0466482 | 0.00, 0.00, 0.00 | |
| 15% heavy writers | 7a6c3df | 0.17, 1.30, 0.43 | 0.16 |
| The same | c923e04 | 0.17, 1.29, 0.12 | |
| Old phones, written after the fixes | b4c1de2 | 0.08, 0.01, 0.03 | |

The other population that was written after the fixes [misses the limit](bugs/few-heavy-writers-count-too-little.md).
