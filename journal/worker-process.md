# The optimizer runs in a worker process

## Problem

Beside 23 other jobs, a job of 6,000 needed 3.6 s from its close to its next opening, against a limit of 0.9 s, while the coordinators' machines were 60% idle.
Their timers were late by 0.1 s, and TLS had a quarter of the loop's samples. [The plan](late-replies.md#what-remains-bulk-work-on-the-control-loop) was to move all bulk work to processes with their own port, view of etcd and disk writes.

## What was compared

`python -m experiments.bulk_placement` gives one process a coordinator's load, with the product's transport, optimizer and blob store: 200 polls, 1.3 derivations and 0.5 fetched versions a second.
Its peers are on loopback, over TLS, and a commit is four requests in sequence. One run of 20 s each on 6 cores, in seconds as median / 90%:

| Transfers | Steps | Commit | Sum | Optimizer | Catch-up | Close to opening | Loop; all, in cores |
|---|---|---|---|---|---|---|---|
| The loop | Threads, as before | 0.072 / 0.225 | 0.07 / 0.12 | 0.74 / 1.13 | 0.38 / 0.87 | 1.26 / 1.92 | 0.54; 1.76 |
| A second loop in a thread | Threads | 0.060 / 0.169 | 0.73 / 1.85 | 0.84 / 1.10 | 3.54 / 5.75 | 2.07 / 3.24 | 0.50; 1.90 |
| A process | Threads | 0.056 / 0.193 | 0.06 / 0.17 | 0.77 / 1.20 | 0.34 / 0.62 | 1.32 / 1.80 | 0.50; 1.84 |
| **The loop** | **Two processes** | **0.006 / 0.015** | 0.03 / 0.04 | 0.40 / 0.47 | 0.26 / 0.33 | **0.53 / 0.63** | 0.48; 1.61 |
| A process | Two processes | 0.008 / 0.020 | 0.05 / 0.07 | 0.47 / 0.55 | 0.28 / 0.39 | 0.60 / 0.74 | 0.47; 1.70 |

**The wrong guess was that the bytes delay the loop.** TLS had so many samples because the loop waits for the interpreter lock after each record, and it was the optimizer that held it.
A step's eight threads take the lock thousands of times, so they and the loop slow each other. A second loop only adds another party to that.

With twice the catch-up, and 0.1 s of Python code in a thread beside each sum, as for the reports of a large cohort:

| | Close to opening, each run | Commit, 90% | Optimizer, median | MB in all |
|---|---|---|---|---|
| Threads, as before | 1.78 / 2.35 | 0.54 | 0.73 | 740 |
| **One worker, with two steps at a time** | 0.85 / 1.19, 0.84 / 1.02, 0.76 / 1.18 | 0.07 to 0.09 | 0.45 to 0.50 | 1,210 to 1,250 |
| Two workers | 0.82 / 1.04 | 0.14 | 0.43 | 1,610 |
| One worker, and a process for transfers | 1.12 / 1.69 | 0.16 | 0.55 | 1,380 |
| Two workers, and that process | 0.84 / 1.09 | 0.11 | 0.43 | 1,710 |
| One worker, and a switch interval of 0.05 ms instead of 0.5 | 0.72 / 1.07, 0.89 / 1.23 | 0.07, 0.11 | 0.44, 0.51 | 1,220, 1,240 |

Other programs shared the machine, so only the first row differs reliably from the rest. A process for transfers takes 0.07 cores off the loop, costs 0.15 in all, and shortens nothing.

## The design

One child process runs `derive_version`, which is a pure function. The sum, the store, etcd and every connection stay in the coordinator.

| Question | Answer |
|---|---|
| Fencing, the majority's disks, pruning, backups, ports, certificates, mixed clusters | Unchanged. The worker opens no connection and writes no blob. |
| A crash | The coordinator repeats the step in a thread, and starts another worker after 1 s, doubled up to 300 s. |
| A hang | The same, once the worker has neither answered a ping nor used the CPU for 2 s. A ping alone would kill one that decodes a very large model. |
| The coordinator's SIGKILL | The kernel kills the worker, as it does etcd. |
| Small clusters, and tests in virtual time | The worker starts after 32 MiB of large versions. Until then the same call runs in a thread. |
| A package that is upgraded under a running node | A later worker would run other arithmetic. It compares a source file's inode and time with its parent's, and exits. |
| 90 MB of inputs and results per step | Pickles over a Unix socket. A thread reads each blob in place with one `MSG_WAITALL`, so it hardly takes the lock. Shared memory would save one copy, and need an owner for each block. |

[A pickle first changed the manifest's bytes](bugs/worker-derives-other-manifest.md).

## Memory

The worker has 190 MB at its start and 600 to 740 MB with two steps, while the coordinator's heap hardly shrank. At full size both had 3.03 GB without a fault. Three changes pay for that:

| Change | Why | Cost |
|---|---|---|
| A preload keeps only the blobs that the local disk lacks. | It held 28 MB per job for a whole round, so up to 670 MB. This was in that run already. | The model is read twice |
| With more than four derivations, each reads its parent only when its step can start. | Rounds close together after a fault. | About 25 ms per step then |
| Large blocks reuse a heap of 384 MiB, and get mappings beyond it. | The resident size was 500 MB above the peak of the live blocks, and 180 MB above it with mappings. | 44 MB take 42 ms in new pages, against 5 ms. Hence the reserve, which holds one job. |

Wrong guess: reference cycles. A collection freed at most 51 MB.

## On real coordinators

`python -m benchmarks.publication_load` has three coordinators, three aggregators and 8 jobs of 8 MB. All share 6 cores, which are 77% busy, so it understates the gain. Each run verifies one job.

| | Close to opening | Optimizer | An empty request, 90% / 99% | A coordinator's peak, GB |
|---|---|---|---|---|
| Before, two runs, the second with a profiler | 0.85 / 1.49, 0.87 / 1.50 | 0.52 / 0.91, 0.48 / 0.83 | 0.014 / 0.055, 0.012 / 0.055 | 1.34, 1.18 resident |
| Two workers and a process for transfers | 0.74 / 1.15 | 0.46 / 0.68 | 0.006 / 0.020 | 2.40 resident, with shared pages repeated |
| One job: before; one worker | 0.59 / 0.67; 0.56 / 0.61 | 0.41; 0.41 | 0.002 / 0.012 for both | 0.66; 0.81 |
| Overloaded: before; one worker; with the last two changes for memory | 10.4; 9.8; 11.0 | 4.0; 4.5; 4.6 | 0.37 / 1.20; 0.18 / 0.72; 0.20 / 0.75 | **1.38; 1.75; 1.33** |

**I did not get three alternated runs.** From then on the host took 20% to 35% of the cores, the same work needed two to three times the CPU seconds, and the times of eleven runs are void. The last row is from those, and shows only the memory.

On separate machines, the main job's step took 0.34 s with and without the worker, in one run each on different machines. In one run of the portfolio, the three coordinators whose hosts took little time had
a mean lag of 10 to 40 ms, against 70 to 120 ms before, and steps of 0.5 to 0.6 s. Two others lost 45% of their time to their hosts, so that run's 8.3 s from close to opening says nothing about the target.

Two later pairs of portfolio runs without a fault had all of this release's changes against deead80c, and hosts that took 11% to 15% of the coordinators' time:

| | Versions a second | A job of 6,000, close to opening | The step, with its queue | Mean lag | Peak with the worker, GB |
|---|---|---|---|---|---|
| deead80c | 1.08, 1.07 | 9.6 / 17.7, 11.5 / 18.2 | 0.8 / 1.4, 0.9 / 1.4 | 70, 66 ms | 3.22, 3.51 |
| New | 1.45, 1.39 | 5.5 / 8.6, 5.6 / 14.9 | 0.8 / 1.4, 0.8 / 1.5 | 35, 30 ms | 2.65, 2.62 |

**The target of 2 s is missed, and the step is no faster there,** although one machine had predicted 0.45 s instead of 0.73. I did not separate its queue, its copies and its arithmetic at that size.

## What remains on the loop

| In the first portfolio run, on those three | Share of the time |
|---|---|
| The loop holds the lock | 47%: invitations and reports 6, other leader steps 4, etcd's events 3, TLS and bodies 4, collections 2, and a long tail |
| Other threads hold it | 16%: the learning state 4, plans 3, decoding the parent 2, pickles 1.5 |
| A thread lists blobs for the disk forecast | 18%, mostly waiting for the lock. It now lists each version once. |

The learning state and the plans are Python code, and would slow the steps of other jobs in this worker. A second worker for them would cost 200 MB, and by my estimate a third of their time in pickles. I did not try it.
The rest is polls, which need fewer requests and not another process.
