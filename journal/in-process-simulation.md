# Training without a cluster

## Problem

Tuning comes before any deployment. A sweep of four rates for a 208,000-parameter GRU took 121 s on a local cluster, against 50 s in pfl, and the virtual job of the benchmarks was not in the wheel.

## Decisions

The options without numbers were compared by reasoning, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The round loop | The benchmarks' `VirtualJob`, moved into the simulator | A simpler loop, which would omit the budgets, copies and sampled rows that decide a real job's accuracy |
| What a worker returns | The checkpoint of its own exact sum, like a shard | Its deltas: 3,600 of 8 MB are 29 GB through pipes in each round |
| Equal bytes for any number of processes | Each phone's rounding and the global generators are seeded for that phone | A fixed number of shards, which would return 32 sums also on two cores |
| The processes | loky with cloudpickle, so closures and notebooks work without a main guard | Fork, which is unsafe after threads, CUDA or TensorFlow. Spawn, which needs importable functions. |
| A round's model | One temporary file, which each worker reads | A copy in each worker's pipe |
| Scoring | In a worker, during the next round | In the parent, whose optimizer is already serial |
| Users and dropout | Neighbors in `data_by_user` get one dialect, and so similar links | Random phones, with which no data depends on dropout, and the correction is never tested |
| Resuming a sweep | Finished runs are kept by a hash of the inputs, and deleted when the sweep ends | A lasting cache, which would not notice an edit in a module that the function imports |
| A misspelled `training` key | Refused unless the job file or the built-in model has it | That table takes any key, so all runs would be equal |

## What failed

- **Reused workers trained with old code** after a module was reloaded. Each call of `simulate_job` now starts its own, and only a sweep reuses them.
- A function that imported PyTorch itself was not seeded, and `sys.exit(0)` in a function ended a sweep silently.
- Training that gave NaN stalled with only "0 updates arrived". The reason now has the number of such phones, in plain and secure jobs.
- A second Ctrl-C broke the workers' shutdown, and the command hung.
- The benchmarks' pseudonyms were indices, which a private job cannot check. The separation also has to count versions and not attempts.

## Against pfl

`python -m benchmarks.simulation --tune --seed 1 --rounds 60` ran once, with 180 updates per round. The figures are validation accuracies at rounds 20, 40 and 60.

| | Device rate 0.1 | 0.3 | 1 |
|---|---|---|---|
| pfl 0.6.0, Adam at 0.01 | | 7.8, 10.2, 11.7 | 10.0, 12.8, 13.8 |
| **Adam at 0.03** | | 11.2, 13.0, 13.8 | **12.8, 14.2, 14.9** |
| Adam at 0.1 | | 11.5, 13.1, 13.5 | 12.1, 13.7, 14.3 |
| Momentum at 1 | | 9.9, 12.4, 13.4 | 11.1, 13.3, 14.2 |
| Momentum at 3 | | 10.8, 12.8, 13.0 | 11.8, 12.5, 13.6 |
| rookfl's defaults | 14.1, 15.7, 16.1 | 14.6, 16.0, 16.2 | **14.7, 16.0, 16.2** |

A device rate of 3 was worse for pfl: 11.7, 13.3 and 14.3 with Adam at 0.03.

One run of `python -m benchmarks.simulation`, on the untuned seed 2 and four cores of a busy machine:

| | Rounds to 14.69 | Seconds | Seconds per round | Accuracy after 80 rounds |
|---|---|---|---|---|
| pfl | 64 | 87.3 | 1.24 | 15.14 |
| rookfl | 21 | 36.1 | 1.24 | 17.09 |

**The speedup of 2.4 is all in the number of rounds,** so it comes from the default optimizer and not from the simulation. It was not repeated.

## Against a real cluster

`python -m benchmarks.simulation.cluster_accuracy` trains that GRU for 30 versions with 150 invited, on three shared cores. The accuracy is the mean of the last five versions, with seed 2. Each row is one run.

| | Accuracy | Updates per round | Simulated seconds per version |
|---|---|---|---|
| `simulate_job` | 14.04 | 109 | 29.7 |
| **A cluster, at a `time_scale` of 3** | **13.92** | 107 | 39.4 |
| A cluster without `follows_sgd_settings`, at 10 | 14.19 | 107 | 109 |

Both gaps are within the target of 0.5 points. I first omitted `follows_sgd_settings`, which `simulate_job` assumes, so those phones followed no work plan. That cluster's first run, at a `time_scale` of 2, was stopped after nine versions.
The remaining difference in time was not examined. The time scale triples the servers' time between rounds, which the simulation sets to 1 s.
