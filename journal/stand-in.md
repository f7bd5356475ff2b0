# A checked history at full size

## Problem

Release 0.5.0 had checked histories only for cohorts of 300. The earlier full-size runs were started by hand on 20
machines. The goal is 100 default rounds with 1,000 simulator processes and faults. **It is met for [42 rounds](#the-full-size-with-1000-processes).**

## The command

`python -m tests.robustness.stand_in` is the fault test with the default job, the reference population, 1,000 processes
and 15 scripted faults. Its model has 43,584 parameters and is paced as 8 MB. The test had to change for that size:

| Was | Is | Why |
|---|---|---|
| One connection pool per recorded process | The simulator's own transport | The scenario now decides whether phones share connections. |
| Plain files, which the injector decodes as they grow | `--compress`, and the injector reads only the operator's | A round has 68,000 exchanges of 0.9 KB. Compressed, 46 rounds took 0.5 GB. |
| The job began before the processes were forked | They wait for it, and have a lower priority than the readers | Otherwise the fleet's start counts as a gap in reads. |
| Python's default garbage collection | The simulator's, by time | A request cost the phones 2.0 ms before, and about 1.1 ms after, under other load each time. |
| The checker forked two pools per version | Two in all | A round's sum needs only its parent. 46 rounds took 4 minutes and 9 GB. |

## Runs

All had 6,000 invited, a quorum of 3,000, default settings, TLS and 3 coordinators. Other work took 7 to 25 of the machine's
32 cores, and had priority over the phones.

| Commit | Processes, available phones, aggregators | Result |
|---|---|---|
| `7dacacd` | 1,000, 800,000 with their own connections, 16 | One version after 35 s. Stopped, since the phones got only 9 cores. |
| `7dacacd` | 1,000, 200,000, 9 | No quorum after 75 s, with 4 to 6 cores for the phones. Stopped. |
| `839e24b` | 1,000, 100,000, 8 | Rounds of 22, 33 and 55 s with 7 cores. Stopped when the phones used 54 GB, and still more each minute. |
| `7dacacd` | 16, 100,000, 6 | **46 versions, 7 faults, 3.1 million exchanges, no violation** |
| `1cc94a1` | The same, with 135,000 parameters | **30 versions, 11 faults, 2.0 million exchanges, no violation** |
| `9627fee` | The same | 12 versions, a kill of all nodes, no violation |

The first three histories were not checked. From the second row on, a process's phones shared connections, and the scenario of the
last three had `ramp_up_seconds` of 60 or 90 and `session_seconds = 450`. With 135,000 parameters, sums are sliced and every
coordinator derives the version.

The 17 faults within the failure model were kills, pauses, partitions, a SIGTERM, wiped and old disks and corrupt blobs. None cost
an attempt. The longest time without a read was 2.1 s, and without a verdict in a shard 3.2 s.

- **100 default rounds take about an hour, not 20 minutes.** The planned close grew by a tenth per round from version 31, to
  41 s at version 46. The first guess was a feedback of overload. It is the work level, which rises to full work by design.
- **An overload ends.** Six saturated aggregators raised the planned close from 6 to 23 s while the fleet arrived. It was back
  at 12 s three rounds later, and at 10 s after eight.
- **After a kill of all nodes, versions were 118 s apart once, and 21 s in the repeat.** In the first case the phones had 4 cores, and
  a trivial request took them 5 to 9 s. Half of the aggregators also asked to be set aside as flapping, because earlier faults had
  restarted them. The repeat had neither condition and later code, so it does not separate them.
- **A coordinator with its etcd member grew** from about 360 MB after 2 minutes to 460 and 545 MB after 15. The run was too
  short to show a plateau. Aggregators stayed under 650 MB.

## What 1,000 processes need

Each row is one run on three cores of a busy machine, with 3 aggregators and, unless noted, a kill of one. The first three have a twentieth of the fleet and of the processes.
A small cohort's rounds take about 17 s, so 700 invited give a process the load of 6,000 every 7 to 8 s.

| Processes, phones, invited | MB of its own per process | The phones' cores: during the arrival; afterwards | Result |
|---|---|---|---|
| 50, 40,000, 300 | 33 | 0.95; 0.5 | 41 versions, no violation. The check took 48 s and 1.1 GB. |
| The same, with all 15 faults at 0.4 times their versions | | | 42 versions in 17 minutes with the check, no violation. One attempt was abandoned beyond the fault model, and the longest gap was 42 s. |
| 50 confined to one core, 40,000, 700, with a selector | 46 | Saturated; 0.8 | 21 versions, no violation. Four cohorts were cancelled during the arrival, and the longest gap was 35 s. |
| 1,000, 4,000, 200 | 24 | 1.5; 0.9 | 7 versions. Not checked, since a timeout ended it while 55 processes still ran. |

So the full size needs about 46 GB, and **saturates 20 cores for the first 330 s.** It should then run with 16, beside the servers. It was not run.

- **The number of processes is not the cost.** In a profile, wake-ups were about a fifth of an unsaturated process's time. A saturated one batches its events,
  and a connection with its requests cost 3.2 ms, against 3.0 in the 16 processes of `benchmarks.production`. The cost is the first contact of each new phone.
- **Wrong guess: source ports in TIME_WAIT,** since these phones share one address outside the loopback network. At most 78 sockets were in that state.
- **A process exits when one of its phones learns that the job has stopped.** With 4 phones each, that took minutes. With 800 it took seconds.
- The test keeps its aggregators as entry URLs. With selectors, the readers would no longer check the aggregators' reads.

## `peers` on the same machine

Runs of 0.5.0 and 0.3.0 alternated, with 8 load processes. The other work makes the ratios useless, but not rookfl's CPU time.

| Release | Times Flower's updates/s | CPU ms per update | With 64 phones |
|---|---|---|---|
| 0.5.0 | 8.3, 11.1, 5.2 | 10.9, 10.2, 10.1 | 49, 45, 53 |
| 0.3.0 | 5.3, 6.6, 7.3 | 8.1, 8.9, 8.8 | 34, 37, 34 |
| 0.5.0 at first, and last on a mostly idle machine | 5.8, 5.6 | 11.5, 10.4 | 60, 59 |

The rise of 1.8 ms is 6 s per round. About 1 s is a fixed cost of every round: all three coordinators now derive the
version, at 0.5 to 0.8 s each. A job's first round, which is the one measured, costs 3 s more than its later ones. That was not
compared with 0.3.0, and the rest was not traced.

## The full size, with 1,000 processes

One run at 59e50476 on a 32-core Xeon had 1,000 processes, 800,000 phones and 16 aggregators. Its script had the 15 faults at 0.4 of their version numbers, so it ran for **42 versions instead of 100**:

```sh
awk '/_version =/{$3=int($3*0.4)}1' tests/robustness/stand_in/faults.toml > faults.toml
python -m tests.robustness.stand_in --script faults.toml
```

**It had no violation and lost no update,** in 3.2 million exchanges and 148,292 accepted updates. The faults took 10 minutes and the check 7, and the machine used about 43 GB. Tests shared two cores during the first three minutes.
Versions were at most 25 s apart during a tolerated fault, and 34 s after the kill of all nodes. No tolerated fault cost an attempt. The estimate of saturated phones for 330 s was too pessimistic: rounds took about 10 s throughout the arrival.
