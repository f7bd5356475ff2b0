# The independent check of the promises

The check was made separately from the writing of the servers and of the history checker: list what
the project promises, see what the checker covers, and run it on the final code. It has been made
seven times: for the first release (`bac2296`), after job control, privacy and key rotation were added
(`1f876d7`), after the speed work (`1e5bdb6`), after the work on start-up, selection and array
reuse (`f1c5e75`), for release 0.3.0 (`7f9cfff`), after Numba's cache was made durable (`673a7c0`),
and for release 0.5.0.
What the first six found is in `faults-found.md`.

## The promises, and what checks them

"Mutation" means that `tests/robustness/test_checker.py` plants the defect and sees it caught.

| Promise | Check in `tests/robustness` | Shown able to fail |
|---|---|---|
| P1, P2: a version is exactly its manifest, by the declared rule | `check_models`, `check_manifests` | Mutation (P2 added now) |
| P3, P4: no phantom update, no residue | `check_manifests`, `check_models` | Mutation |
| P5, P6, P7: at most once, in its own attempt, on its base | `check_manifests`, `check_replies` | Mutation |
| P8: receipts are listed, refusals are not, a retry gets the same receipt | `check_replies` | Mutation; a broken server |
| P9, P10, P11: quorum, abandon and retry, rounds close | `check_manifests`, `check_attempts` | Mutation (P10 added now) |
| P12, P17: one history, nothing unpublished | `check_chain`, `check_downloads` | Mutation |
| P13, P14: saved on a majority, at once, with optimizer state | Copies counted before each fault; every coordinator supplies every version at the end; P1 | Mutation (P13); a broken server (P14) |
| P15, P16: latest or a refusal; no read without a majority | `check_freshness` | Mutation; a broken server |
| P18: progress, also unattended after an outage | `check_progress` | Mutation |
| P21, P22, P23: selection, no text in requests, bounded memory | `check_selection`, `check_privacy`, `check_memory` | Mutation (P21 added now) |
| A fault within the model costs no attempt | `check_attempts`, `find_lost_updates` | Not shown separately |
| Empty or old disks catch up, and corrupt blobs are repaired | The injector waits for readiness and for the blobs | Not shown |

The checker does not cover these:

| Promise | Where it stands |
|---|---|
| P19, P20: accuracy | `benchmarks/accuracy` and `tests/integration/benchmarks/test_accuracy.py`; not rerun here |
| A wiped member does not vote before it has caught up | `tests/integration/etcd_supervisor/test_etcd_membership.py`. A history shows only the consequences. |
| Without a majority, refusals are quick | Measured from the final histories: 14,889 answered reads, all a retryable 503, median 2 ms, worst 1.5 s |
| One node's death costs at most 5 s | Reported, not asserted. See below. |
| Power loss, slow disks, etcd's wall clock, overload | Only on separate machines |
| Losing every holder of a checkpoint abandons the attempt within the stated time | The abandonment occurs in the runs; its timing is not checked |

## Runs for the first release

One run per 4-core virtual machine:

| Commit | Seeds | Faults | Versions | Violations | Attempts lost within the fault model |
|---|---|---|---|---|---|
| `a7b7e69` | 100 to 131, 400 s | 1,200 | 4,167 | 0 | 0 |
| `e0e6342` with the listener change | 300 to 323, 240 s | 554 | 1,868 | 0 | 0 |
| `bac2296` | 500 to 535, 400 s | 1,344 | 4,405 | 0 | 0 |

One virtual machine per node, with TLS. The load and the checker are those of `tests.robustness`,
and the faults came from outside. The full-size load ran on 18 or 19 machines, whose clocks were
aligned to within 1 ms of one of them; the script that spread it is not in the repository.

| Commit | Coordinators | Faults | Versions | Violations |
|---|---|---|---|---|
| `d96f6dd` | 3, 3, 5, 5 | 84: two-way and one-way partitions, power loss up to every node, slow disks, clocks off by 4,000 s | 689 | 0 |
| About `bce7d14` | 3, 5 | 8: each coordinator's machine replaced in turn, two of five at once, with and without a bootstrap request | 870 | 0 |
| `11d7573` with the checkpoint change | 5 | Full size: leader and an aggregator lost during uploads, twice | 4 | 0 |
| `bac2296` | 3, 3, 5, 5 | 60, of the same kinds as the first row | 552 | 0 |
| `bac2296` | 3 | Full size, as above | 5 | 0 from the checker; see below |

A replaced machine was ready 15 to 31 s after its start command, with 200 to 400 versions to fetch
and kernels to compile. Machines were not replaced again on `bac2296`; its campaign wipes disks.

The last run printed one P13 violation, "no recovery", from the script that polled readiness. The
script had ended with the load, 1 s before the two nodes started again. The coordinator was a voter
2 s after its start, then supplied every version, and both were ready when asked later. The run was
not repeated.

At full size no process group exceeded 1.0 GiB of resident memory, and shared memory did not grow.

## What the first release missed

- **5 s for one node's death.** The servers meet it: a shard moves in 2 to 3 s. A phone on a silent
  aggregator does not, because the SDK waits 12 s (the server's 8 s hold plus 4 s). That gave shard
  gaps of 6.9 s and 12.1 s with 100 phones, and 13.2 s at full size. At full size a power loss with
  resets gave 8.7 s, on machines where a receipt took 3 to 8 s anyway. An earlier full-size run had
  27.6 s. A shorter timeout would also cut phones on poor links, and was not tried.
- In the final campaign two gaps exceeded 5 s (5.1 s and 5.8 s). Both faults paused two aggregators
  and also affected two coordinators. A phone can then time out twice, which is the likely cause.
- Publication gaps of about 15 s are mostly rounds that the load makes wait for the deadline. Two
  ordinary rounds took 10 s and 12 s, each with an aggregator paused.
- In the first campaign a new leader once took 3.2 s to publish a sealed round. The cause was not found.
- A check-in storm on an undersized cluster does not end by itself (`faults-found.md`).
- **The short run in CI is marginal on 2 cores.** On two 2-core virtual machines it failed once and
  passed once. After every node is killed, seven processes start together; reads resumed after
  17.4 s in the failing run, against a limit of 15 s (P13, P18), and recovery took 13.8 s in the other.
  No safety promise broke. Missing bytecode caches were a wrong guess: allowing them barely changed the import
  time of 2.3 s, of which `ml_dtypes` takes 1.1 s. The limit was left as it is.

## The second check

The documents now promise more. `history-checker.md` has the changes to the load.

| Promise | Check | Shown able to fail |
|---|---|---|
| C1: no round opens after a pause or a stop | `check_pauses` | Mutation |
| C2: a round uses the last configuration set before it opened | `check_configs` | Mutation |
| C3: a rollback publishes that model, exactly once | `check_rollbacks` | Mutation |
| C4: a valid command is not refused | `check_refusals` | Mutation |
| A prune deletes only models below its version | `check_downloads`, and the final read from every coordinator | Not shown |
| E1: metrics are the weighted means, in groups of the minimum size | `check_evaluations` | Mutation |
| Integer, averaged and tied tensors follow their rules | `check_models` | Mutation, for integers |
| D1 to D3: participation limit, one noise per sum, budget | `privacy_checks.py`; the noise is part of P1 | Mutation |
| A key rotation refuses no valid upload | `check_replies` | Mutation |
| A drain loses no update and no attempt | P8 and P11 under SIGTERM | As for P8 |

Not covered by a history: P19 and P20, that a pruned model is gone from the disks, backup and restore,
upgrades, CA rotation, retiring a ticket key, upload listeners, control variates, and the distribution
of the noise. The checker samples the noise with the product's own function, and takes a cohort's
growth from it too, capped independently. An attempt that falls short because phones never got their
assignments breaks no listed promise; it shows only in `abandoned_within_fault_model_count`.

Run A was seeds 1000 to 1035 at `99b73f9` (400 s on 6 cores: 1,427 faults, 4,028 versions), and run B
seeds 2000 to 2026 at `1f876d7` (450 s on 4 cores: 1,067 faults, 2,846 versions). Neither had a violation
or lost an attempt within the failure model. Some phone waited over 5 s in 12 of A's 1,304 faults within the failure model,
at most 8.6 s, and in 73 of B's 981. Four clusters on separate machines met 52 faults at `1f876d7` with
no violation. The other runs were:

| Commit | Run | Result |
|---|---|---|
| `184085b` | 7 seeds, and 2 clusters on separate machines: 268 faults | No violation by the servers. One load started before its cluster had formed, which counted as 22.8 s without a read. |
| `99b73f9` | 4 clusters on separate machines, 58 faults with clocks off by 4,000 s and replaced machines | 281 reports of a read without a majority; see below |
| `99b73f9` | 6,000 misbehaving phones per round at full size, leader and an aggregator machine lost twice | 4 of 4 published, no violation. Shard gaps of 9 and 13 s, and waits of up to 58 s, with all phones starting at once. |

Three times the check itself was wrong:

- **Seven private histories broke P1**, by 24 to 630 times the tolerance, and only from about version
  35 on. The optimizer's effective update count had begun to include only the fifth of the noise that
  persists, and the documents did not give the formula. With that one factor changed, the same
  histories pass. Earlier, a change of `damping` during a job showed that the reference lacked a
  factor that cancels as long as the damping is constant.
- **The 281 reads** all began within 1.3 s of the start of one partition, as written in the fault
  file. In four independent clusters the last one was within 70 ms of the same instant, so the
  partition had begun later than assumed. With each fault's measured start, the same plan gave none.
- **Rotation was barely exercised in run A**: 72 steps, against 1,694 in B. Retiring a ticket key had
  come to need an hour, and the test waited for it. Only the feature counts showed this.

What misses its target:

- **5 s for one node's death** holds for the median, and for the shards in all but 3 of 2,285
  faults, but not for every phone. The waits over 5 s in A were mostly of four kinds: a phone that
  returned to a dead node after two cut replies; an upload held until its round had published; an
  aggregator with a full disk and no upload memory, which keeps its shard; and two aggregators lost
  together. B has six times as many, and
  there one fault's waits often overlap the next fault's. Its machines had 4 cores and up to 99% CPU
  use, which is the likely cause; the two commits were not compared on equal machines.
- **An interrupted upload starts again.** At full size in float32, 111 of 172 were counted after a
  fault in the middle of the round, and 9 of 94 after a late one. Some of the rest would have dropped
  out anyway; the others are probably the slowest links.
- **Ordinary rounds triggered check-in shedding** in the 10-round run, on 4-core machines with 2
  aggregators each: for long periods about 750 check-ins a second arrived instead of 2,700. Every
  cohort filled. That run therefore does not show the target rate beside full-size rounds.
- A TLS client that ends a partial upload with `close_notify` but no FIN seems to go unnoticed while
  the socket's low watermark is high. An earlier request for the same ticket then waits 8 s. Only a
  phone that races against itself sees this.

## The third check

No promise was added, but the code under them changed: device TLS, spilling, checkpoint copies and
their schedule, sliced sums, model relays and the grouped add. The load could not reach sliced sums
and had no silent uploads, so it was extended first (`history-checker.md`).

| Commit | Run | Faults | Versions | Violations |
|---|---|---|---|---|
| `998cbe8` | 6 seeds of 300 s, without faults at the seal | 185 | 483 | 0 |
| `998cbe8` | 1 cluster on separate machines | 7 | 56 | 0 |
| `1e5bdb6` | Seeds 4000 to 4011, 400 s | 426 | 1,087 | 0 |
| `1e5bdb6` | 2 clusters on separate machines | 28 | 138 | 0 |

No attempt was lost within the failure model. The 12 seeds had about 23,000 uploads of listed updates
in each encoding, 219 private versions, 853 rotation steps, and these calls:

| Code path | Completed | Failed or cancelled |
|---|---|---|
| Sliced sum | 497 | 45 |
| Upload moved from memory to disk | 1,348 | 15 |
| Upload read back from disk | 20,110 | 119 |
| Model relayed | 1,200 | 21 |
| Model prefetched | 4,212 | 1 |
| Batch with a grouped add | 1,096 | Not counted |

Not repeated: full-size rounds under faults, slow disks, and P19 and P20. The upload pool and the
add queue grow only for models larger than any of these runs had.

What it left open (`upload-stalls.md` and `faults-found.md` continue the last three):

- **5 s for one node's death** was missed in 14 of 389 faults, by up to 2.9 s. The long waits that
  were traced had a cut transfer as well as the fault, or met two silent aggregators in turn.
- In seed 4001, 22 waits of 5 to 9 s began within 4 s of each other, with no fault. One upload took
  5.4 s to reach its own cut. That machine was the busiest, at 88%, which is the likely cause.
- **The unnoticed `close_notify` is real.** In `benchmarks.multi_host`, hundreds of aggregator sockets
  sat idle, the longest for 30 s with unread bytes below the low watermark, which matches the client's
  TLS shutdown timeout. Such an upload still counts as a transfer. That probably explains why 5 of 9
  rounds closed 3.4 to 4.3 s after their last upload, and the others within 1 s.
- **The last uploads of `multi_host` still stall**, once for 63 s. Socket samples showed one download
  in TCP retransmission backoff, with 34 s since its last ACK, but nothing during the longest stall.
- Coordinators logged 24 errors "Fatal error on SSL protocol", from a write in uvloop to a closed
  connection. No history shows an effect.

## The fourth check

The code under the promises changed again: uploads and checkpoints share a pool of arrays, fast clients
are read in longer batches, candidates are displaced by another rule, and a coordinator serves before it
has compiled. `history-checker.md` has the changes to the test. The first try stopped at a fault: a power
loss emptied Numba's cache, and no node started again (`faults-found.md`).

| Servers | Run | Faults | Versions | Violations |
|---|---|---|---|---|
| `f1c5e75` | Seeds 5000 to 5015, 400 s on 6 cores; from 5012 with the options of seed 6008 [below](#figures-before-050) | 590 | 1,317 | 0 |
| `f1c5e75` | 2 clusters on separate machines, seeds 5020 and 5021 | 32 | 164 | 0 |
| `69d1870` | Seed 5016, like 5012 but on 4 cores of a busy machine | 35 | 55 | 0 |

No attempt was lost within the failure model. Before their load, the 16 separate machines lost power as
soon as all were ready, twice in a row. Every cache file was empty both times, 37 on a coordinator and 15
on an aggregator, and all 32 restarts succeeded.

The 16 seeds had over 24,000 uploads of listed updates in each encoding, 253 private versions, 1,151
rotation steps, and these calls:

| Code path | Count |
|---|---|
| Array reused, with no write after its free and no second free | 330,839 |
| Fast upload batch | 16,377, of them 3,635 without TLS |
| Silent upload noticed | 8,923 |
| Release of displaced candidates | 8,232, all in seeds 5012, 5013 and 5015 |
| Sliced sum | 747, and 58 failed or cancelled |

No node logged a traceback. The nodes' 184 error lines were 156 corrupt blobs and 28 full disks, all in
seeds that injected those. etcd exited 7 times on a full disk, and 12 times with "member count is unequal"
while two members rejoined together; those faults were recovered from in 4 to 16 s. The load, which has no
filter for uvloop's error after a cancelled handshake, logged it 6 times.

The failover cost in seeds 5000 to 5011, as median and worst in seconds, was:

| Nodes affected | Faults, small and large model | No read | No verdict in a shard | Phone's wait, small model | Phone's wait, large model |
|---|---|---|---|---|---|
| Coordinators, leader included | 26, 59 | 0.5, 2.4 | 1.2, 4.0 | 0.7, 2.3 | 2.1, 5.0 |
| Other coordinators | 14, 37 | 0.7, 1.4 | 1.2, 2.8 | 0.9, 1.7 | 2.1, 4.6 |
| One aggregator failure domain | 32, 54 | 0.1, 0.8 | 1.5, 3.5 | 2.7, 4.3 | 2.8, 6.4 |
| The same, with SIGTERM | 1, 7 | 0.1, 0.2 | 1.3, 1.5 | 1.6, 1.6 | 1.9, 3.3 |
| Coordinators and a domain together | 21, 31 | 0.7, 1.5 | 1.3, 4.9 | 2.2, 4.1 | 2.3, 6.4 |

Some phone waited over 5 s in 7 of their 403 faults within the failure model. After the 29 kills of all
nodes in the 16 seeds, reads resumed in 2.2 to 3.4 s, and every node was ready in 3.5 to 6.0 s.

What misses its target:

- **29 phones waited over 5 s** at `f1c5e75`, at most 6.4 s. 27 waits come from four faults that silenced two
  aggregators. Those transfers had run for 0.7 to 2.4 s before the fault, and the failover and the retry
  took up to 4.7 s more. Another was cut by the test, sent again, and then met the leader's partition
  (5.0 s). The last, on separate machines, asked a silent aggregator for the status of an upload that
  another had accepted, and noticed the outage after 3.7 s (5.1 s).
- **Seed 5016 had a shard without a verdict for 6.8 s**, and 11 waits of 5.5 to 6.8 s, when the leader was
  killed and an aggregator partitioned together. The new owner answered about 3 s after the fault, and
  took over 2 s more for its first receipts.
- **A replaced coordinator was ready after 46 and 49 s**, against 32 s in the third check, and 37 s for
  two at once in the second. It now serves while it compiles, which is the likely cause. The commits were
  not compared on equal machines.

Not repeated: full-size rounds, slow disks, wrong clocks on separate machines, two machines replaced at
once, and P19 and P20. No run lost every Numba cache under load; 35 s of compilation would probably exceed
the limit of P18 for the test's 15 s deadline. The load has no pace steering, so no history checks the
slot rules of `docs/admission.md`.

Two changed tests were reviewed, and both are as strict as before:

- **The fairness benchmark** omits the last round, and keeps its threshold. With the arrival allowance and
  the announcement delay set to 0, one run of 60 s gave fast, eager and slow counts of 3,527, 3,827 and
  3,146 by the old rule, and 3,422, 3,715 and 3,063 by the new one. Both fail.
- **The simulated disk** deleted other jobs' blobs, which `BlobStore` does not. The two now agreed after
  each of 500 random operations on two jobs, and no assertion changed.

The checker had one defect. It raised `KeyError` for a listed stratum that the plan lacks, which failed
the mutation test of D1 on one history. It now reports P2, and the test passes on that same history.

## The fifth check

Three small fixes followed the fourth check: a pool keeps the candidates that it reported, `--bootstrap`
accepts an external etcd, and a message changed. Default seeds displace no candidate, so seed 6008 was
added for the first fix. It had 3,063 releases of displaced candidates. No run used an external etcd.

| Servers | Run | Faults | Versions | Violations |
|---|---|---|---|---|
| `7f9cfff` | Seeds 6000 to 6008, 400 s on 6 cores | 334 | 786 | 0 |
| `7f9cfff` | 3 coordinators and 4 aggregators on separate machines, seed 6020 | 14 | 57 | 4, all of readiness |

No attempt was lost within the failure model. The 9 seeds had over 16,000 uploads of listed updates in
each encoding, 115 private versions and 673 rotation steps. No node logged a traceback, and the only
errors were corrupt blobs and full disks.

**The run on separate machines failed**, with P13 "no recovery" after each coordinator's power loss and
after that of all nodes. These come from the script that polls readiness, which requires every node to be
ready before the next fault, 15 to 24 s after a restart. All 12 restarts found every Numba cache file
empty, so coordinators were ready after 23 to 35 s, and aggregators after 5.5 to 8.3 s. That is within the
60 s that `tests.robustness` allows, and matches the fourth check's 35 s. The script's limit was not
changed, and the run was not repeated. It showed three new things:

- The cache is not at risk only just after a start. Three aggregators lost files that were about 265 s old.
  The power loss is simulated, and a real disk's writeback may come sooner.
- Faults overlapped: twice a coordinator lost power while another was still compiling. Reads stopped for
  at most 0.9 s.
- With every cache lost under load, reads resumed 6.9 s after the restart. A sealed round then waited
  13.4 s, probably for the leader's compiler, and published 26 s after the restart. P18 held, so the
  fourth check's guess was wrong.

The failover cost in seeds 6000 to 6007, as median and worst in seconds, was:

| Nodes affected | Faults, small and large model | No read | No verdict in a shard | Phone's wait, small model | Phone's wait, large model |
|---|---|---|---|---|---|
| Coordinators, leader included | 28, 20 | 0.7, 1.5 | 1.1, 2.4 | 0.8, 2.0 | 1.9, 3.3 |
| Other coordinators | 13, 12 | 0.5, 1.4 | 1.1, 2.3 | 0.8, 1.8 | 2.2, 3.6 |
| One aggregator failure domain | 37, 34 | 0.1, 0.8 | 1.6, 3.9 | 2.3, 5.4 | 3.2, 6.1 |
| The same, with SIGTERM | 5, 3 | 0.1, 0.2 | 0.7, 1.2 | 0.5, 2.1 | 2.0, 4.2 |
| Coordinators and a domain together | 16, 19 | 0.7, 1.4 | 1.4, 4.2 | 2.6, 7.7 | 3.2, 6.1 |

Some phone waited over 5 s in 8 of their 271 faults within the failure model. After the 8 kills of all
nodes in the 9 seeds, reads resumed in 2.3 to 3.4 s, and every node was ready in 3.9 to 6.8 s.

**32 phone waits exceeded 5 s**, during faults within the failure model:

| Seed | Fault | Waits | Longest, s |
|---|---|---|---|
| 6000 | Two aggregators receive no packets | 3 | 5.4 |
| 6000 | A coordinator and two aggregators paused | 8 | 7.7 |
| 6002 | A coordinator paused and two aggregators killed | 1 | 5.2 |
| 6002 | A coordinator and an aggregator partitioned, just after another aggregator's restart | 1 | 6.1 |
| 6003 | Two aggregators paused, and a coordinator's disk full | 2 | 5.7 |
| 6007 | Two aggregators paused, twice | 7 | 5.2 |
| 6008 | Two aggregators can send no requests, just after a third's pause | 3 | 6.0 |
| 6020 | Two aggregators partitioned | 2 | 5.6 |
| 6020 | A coordinator and an aggregator partitioned | 5 | 6.2 |

Seeds 6000 and 6007 have the small model, whose worst wait in the fourth check was 4.3 s. The fixes do
not touch the client or failover, and the commits were not compared on the same seeds. In the 7.7 s wait,
the phone left one paused aggregator after 5.0 s for the other, although an outage reply had listed that
one 2.6 s earlier.

Not repeated: 5 coordinators on separate machines, replaced machines, devices without TLS, and what the
fourth check did not repeat.

## The sixth check

Nodes now fsync Numba's cache before they report ready. The failed run was repeated once, with the same
seed, load and readiness limit, beside 6 new seeds.

| Servers | Run | Faults | Versions | Violations |
|---|---|---|---|---|
| `673a7c0` | Seeds 7000 to 7005, 400 s on 6 cores ([below](#figures-before-050)) | 229 | 594 | 0 |
| `673a7c0` | 3 coordinators and 4 aggregators on separate machines, seed 6020 | 14 | 66 | 0 |

No attempt was lost within the failure model. The 6 seeds had over 12,000 uploads of listed updates in
each encoding, 55 private versions and 440 rotation steps. No node logged a traceback, and the only
errors were corrupt blobs and full disks.

| After a power loss in seed 6020, one run each | `7f9cfff` | `673a7c0` |
|---|---|---|
| Restarts that found empty cache files | 12 of 12 | 0 of 12 |
| Coordinator ready, s | 23 to 35 | 2.6 to 3.6 |
| Aggregator ready, s | 5.5 to 8.3 | 1.9 to 2.3 |
| First read after the restart of all nodes, s | 6.9 | 1.8 |
| First version after that restart, s | 26 | 10 |

The fault schedule was rebuilt from the fifth check's fault records and logs, which give each fault's
kind, nodes and times. They omit the direction of the two one-way partitions, the sides of the partition
without a majority, and the size of the load's machine. This run used one partition in each direction,
separated all three coordinators, and gave the load 4 cores. As before, the first power loss came about
80 s after the coordinators were ready, so a power loss just after the fsync was not tested.

**22 phone waits exceeded 5 s**, during faults within the failure model:

| Seed | Fault | Waits | Longest, s |
|---|---|---|---|
| 7003 | Two aggregators paused, and a coordinator's clock wrong | 3 | 5.2 |
| 7005 | Two aggregators paused, and a coordinator receives no packets | 18 | 7.6 |
| 6020 | A coordinator and an aggregator partitioned | 1 | 5.2 |

In seed 7005, the round published without 15 of those uploads, which were refused as stale. The monitors
logged one paused aggregator as down after 2.1 s, as alive after 2.5 s, and as down again after 4.5 s.
They logged the other as down only after 4.1 s. Heartbeats that etcd committed late are the likely cause;
this was not confirmed. The six longest waits tried both paused aggregators in turn, as in the fifth check.

**The storm benchmark's new timeout** was reviewed by reading, and is as strict as it should be. The old
one ended 15 s after the load. Dropouts keep the round open until its deadline, so a storm that cleared
after 38 s left no time for publication at 56 s. The wait now lasts at least until 5 s after the deadline.
It cannot count a retried attempt, since each phone takes one assignment and has finished before the wait.
The deadline, the quorum and the verification are unchanged. Two older weaknesses remain: a storm that
lasts its whole duration gets about 11 s after the deadline instead of 5, and a run that does not publish
prints `"verified": true` and exits with 0, so its reader must look at `published`.

Not repeated: the options of seed 6008, and what the fifth check did not repeat.

## The seventh check

### What is promised since the sixth

| Promise | Check in `tests/robustness` |
|---|---|
| Pace steering, invitations ahead, time budgets (P21, P11) | `invitation_checks`, and P18 for steered jobs |
| Sampled uploads and difference downloads | `check_models`, `difference_checks` |
| Releases are linearizable, never go back and keep their model (R1 to R3) | `release_checks` |
| A secure sum is that of the listed reports, and three holders signed the list (S1). No phone is in two released sums of a model (S2), nothing per update is visible (S3), a phone declines or is refused only with cause (S4), and so is a job blocked (S5). | `secure_checks` and `repeat_checks`, on one job of every seed |
| One transaction seals and publishes | P8 and P13, in the seeds with a large model, whose faults are aimed at the close and at that transaction |
| One check-in serves several jobs | **Added.** In a third of the seeds, two jobs share all their phones. The record is split by job, and both parts get every check. |
| Each acknowledged evaluation ends (E2), counts each receipt once (E3) and has the right means (E4), also after an extension | **Added**, in another third. A phone's loss is a known function of the model. `test_evaluation_check.py` shows that E3 and E4 can fail. |
| Direction classes | P1 and P2. They need a quorum of 1,000, **which no seed had**, so one run has `--small-model --job-count 1 --cohort-size 2000 --parameter-count 8192 --process-count 5 --deadline-seconds 30 --no-commands`. |
| Link pings set a node aside without losing an update | The pings run in every seed, but only `scripts/impaired.toml` has slow and lossy links. The time to a finding is not checked. |

No history checks these: P19 and P20; that two jobs never invite one phone together, which has documented exceptions; the
fairness of slots; the weights and intervals of an evaluation; gates; routing; a secure job that shares its phones; and
a dishonest server or holder. The load keeps the default rules, but has cohorts of 20 to 100 and a deadline of 15 s.

### The first batch

Each seed had its own 6-core virtual machine. Those with 5 coordinators were saturated, with a load average of 13 to 23.

| Servers | Run | Faults | Versions | Violations |
|---|---|---|---|---|
| `2fcb865`, `bc2ff74` | 10 of the seeds 9412 to 9424, 120 to 300 s | 152 | 761 | **2**, both P18 in seed 9415 |
| `2fcb865` | Seeds 9414, 9417 and 9423 | 50 | | Not checked: the new evaluation check raised |
| `2fcb865` | `impaired.toml`, seed 9425 | 4 | | 0 |
| `2fcb865` | Direction classes, seed 9426 | 16 | 18, 7 of them with classes | 0 |
| `2fcb865` | One machine per node, seed 9450 | 16 | 158 | 0 |

Three defects of the product:

- **A job with a short deadline stalled after a pause.** In seed 9415, a private job with shared phones published nothing for 39.6 and 37.7 s,
  where P18 allows 35. After pauses of 6 to 9 s, it took 29 and 22 s to invite a cohort, with about 2 eligible candidates a second.
  A selection starts empty after a pause, and steering asked for one cohort per round period, up to 40 s, whatever the deadline. Slow
  rounds on the saturated machine had lengthened that period. The limit is now the deadline if that is shorter, so a default job is
  unchanged. Keeping the slots from before the pause was rejected by reasoning: rejected phones sleep until their next slot anyway.
  Seed 9415 was repeated once on the same machine with this fix, beside 9414: 38 faults, and no P18.
- **A device lost its second invitation with its first.** That repeat had two violations of P21. Both jobs had invited a phone, and the one that
  held its check-in was paused. The rejection makes a client drop the other round's prefetch and report. The reply is now `pending`.
  This fix and the previous one each have a test that fails without it. Seed 9415 was not repeated again.
- **`decode_quantized` had stopped validating its file**, so a truncated one gave NumPy's error. The load's phones raised within seconds.

Three defects of the test, none of which needed a weaker check:

- The injector chose no key holder if a kill of all nodes had come first. Seeds 9416, 9418, 9421 and 9424 raised, and were started again with shorter durations.
- The optimizer moved the evaluated model's one value until the losses left their range, so a result had no mean and the check raised.
  The first guess, `min_metric_group_size`, was wrong. The loss is now bounded, and a missing mean is a violation.
- The first check of seed 9450 reported S1 for its last three versions, because the holders' logs had been copied before the load
  ended. The same history passes with the complete logs.

### The final source

All runs are at `7431f3f`. No checked run had a violation, or lost an attempt within the failure model.

| Run | Faults | Versions |
|---|---|---|
| Seeds 9502 to 9504, 9508, 9510, 9512, 9516, 9518, 9520 to 9522 and 9524, 600 s on 6 cores | 478 | 2,205 |
| Direction classes, seed 9560, 240 s | 20 | 22, 13 of them with classes |
| 3 coordinators, 4 aggregators and 4 key holders on separate machines, seed 9550 | 16 | 129 |

**This misses the goal of 1,000 faults over 20 seeds.** Seeds 9500 to 9529 were started, and the machine hours ran out before
18 of them had been checked. Seeds 9526 to 9529 were ended early to save hours. The other 14 had completed 499 faults with no finding of the
injector, but their loads or checks were still running, and their histories are lost. The time after the last fault had been underestimated: sleeping
phones can take over 2 minutes to learn that their job has stopped. **The checked seeds are thus the faster ones.** Only two have 5 coordinators,
and the saturated runs, which found both defects above, are mostly missing.

The 12 seeds had 751 secure and 467 private versions, 41 declines, 24,130 sampled uploads, 1,255 cohorts invited ahead, 20,228 assignments to
shared phones, 2,155 releases and 76 evaluations, 24 of them extended.

The separate machines had power losses, up to every node, two wiped disks, two-way and one-way partitions, pauses and 9 s without a majority.
Their load was that of a seed with a large model and shared phones, without evaluations or rotation. They had no added delay, and no machine was replaced.

| Worst within the failure model, s | No read | No verdict in a shard | Phone's wait |
|---|---|---|---|
| The 12 seeds | 6.8 | 8.4 | 8.4 |
| Separate machines | 2.2 | 3.5 | 5.0 |
| The first batch | 4.7 | 8.4 | 16.1 |

**The goal of 5 s is missed:** some phone waited longer in 10 of the 12 seeds. Each machine ran up to 13 nodes and 5 jobs, with a load average
of 4 to 25, but the waits were not traced to that.

Not run on this source: `impaired.toml`, and a full-size history.

## Figures before 0.5.0

These runs had fixed check-in periods and no invitations ahead.

Long upload batches and the displacement of candidates need larger bodies and more phones. Seeds 6008,
5014 and 5015 therefore add `--small-model --job-count 1 --parameter-count 800001 --cohort-size 30
--phones-per-invitation 12 --stall-probability 0.1`.

| Seeds | Servers | Faults | Versions | Violations | Attempts lost within the failure model |
|---|---|---|---|---|---|
| 9200 to 9209 | `01450fc` | 264 | 873 | 0 | 0 |
| 9100 to 9105 and 8105, repeated [after fixes](operations-check.md) | `01450fc` | 172 | 563 | 0 | 0 |
| 7000 to 7005, one job for 400 s | `673a7c0` | 229 | 594 | 0 | 0 |
| 6008 | `7f9cfff` | 43 | 56 | 0 | 0 |
| 5014 and 5015, with `--no-device-tls` | `f1c5e75` | 77 | 130 | 0 | 0 |

The machines are 6-core AMD EPYC virtual machines, each with all nodes and phones of its seed.

### Failover cost

The goal is 5 s. The table has the faults of seeds 7000 to 7005 that were within the failure model and
stopped, paused or isolated a node for at least 3 s, as median and worst in seconds. A phone's wait is
the longest download or upload during a fault, with the SDK's default timeouts. It includes the test's
stalls, and the retries after the 4% of transfers that the test cuts.

| Nodes affected | Faults, small and large model | No read | No verdict in a shard | Phone's wait, small model | Phone's wait, large model |
|---|---|---|---|---|---|
| Coordinators, leader included | 25, 21 | 0.2, 1.8 | 1.1, 3.5 | 0.6, 3.3 | 2.0, 5.0 |
| Other coordinators | 11, 14 | 0.8, 1.7 | 1.2, 1.7 | 0.7, 1.8 | 1.8, 3.0 |
| One aggregator failure domain | 26, 21 | 0.1, 0.5 | 1.4, 3.4 | 2.2, 4.9 | 3.0, 5.2 |
| The same, with SIGTERM | 2, 2 | 0.1, 0.2 | 1.1, 1.2 | 0.5, 0.5 | 2.1, 2.1 |
| Coordinators and a domain together | 13, 9 | 0.7, 1.4 | 1.2, 5.2 | 2.3, 4.0 | 2.3, 7.6 |

**The worst case misses the goal.** Some phone waited over 5 s in 2 of these seeds' 200 faults within
the failure model. Both paused two aggregators together. Of the 21 such waits, 15 were uploads that
missed their round. In the longest, an upload waited 4.5 s for one paused aggregator and 3.0 s for the
other. In the 17 seeds of the first two rows above, the worst were 3.8 s without a read, 5.3 s without a
verdict and a phone's wait of 7.7 s. A client that
does not ask for [outages](../docs/protocol.md#outages) waits for its own read timeout instead.

After each of the 11 kills of all nodes in seeds 7000 to 7005, reads resumed 1.8 to 2.6 s after the
restart, and every node was ready after 3.1 to 4.7 s.

With one 2-core virtual machine per node and tunnelled networking, 3 coordinators and 4 aggregators
met 14 faults at `673a7c0` and published 66 versions. There was no violation, and no attempt was lost
within the failure model. The load was `tests.robustness.load --seed 6020 --duration 310
--parameter-count 270001 --stall-probability 0.1`. A simulated power loss drops unsynced writes, also
those to Numba's cache.

| Fault | Worst cost |
|---|---|
| Partition or one-way partition of a coordinator | 1.2 s without a read; a phone waited 2.7 s |
| Power loss of a coordinator | 0.8 s without a read; a phone waited 2.2 s. Ready 2.6 s after the restart. |
| Power loss of an aggregator | A phone waited 3.4 s |
| An aggregator or a failure domain goes silent, also with a coordinator | **A phone waited 5.2 s**, and a shard had no verdict for 4.6 s |
| No majority for 10 s | Reads resume about 1 s after the majority's return |
| Power loss on every node | Reads resume 1.8 s after the restart, every node is ready after 3.6 s, and the next version publishes after 10 s |
| The leader's machine is replaced by an empty one (at `f1c5e75`) | Ready 49 s after its start, compilation included; a phone waited 3.9 s |
| Coordinator disks limited to 20 operations a second (at `1f876d7`) | 1.4 s without a read; a phone waited 1.9 s |

### Full-size rounds

`tests.robustness.load --scenario` records the simulator's phones, and `--host-count` spreads them
over machines. These runs had 1,000 processes on 20 machines, 800,000 available phones of 40 million,
paced links, 40% dropout, TLS and 2,097,152 parameters. The servers were three 2-core coordinators and
eight 4-core machines with 2 aggregators each. No history had a violation.

| Run | Faults | Result |
|---|---|---|
| 10 rounds in float32, `99b73f9` | A machine joined and another drained. The leader and an aggregator machine lost power during the uploads, and later another such pair went silent. | 10 of 10 published, with 34,297 receipts. The first five took 84 to 97 s and the others 155 to 158 s, with or without a fault. |
| Default job, all phones arriving within 60 s, `1f876d7` | The leader and an aggregator machine lost power | 5 of 5 published in 28 to 49 s, and the round with the fault in 48 s |
| The same at `99b73f9` | Every server lost power for 30 s | The open attempt was abandoned. Reads resumed 4 s after the restart, and the next attempt published. |

In the first run, phones whose upload was interrupted reached the shard's new owner after 2.9 s, and
4.0 s at worst. **Their uploads start again from the first byte**, since partial bodies are not
replicated, and only 120 of those 266 were counted. The aggregators also
were [overloaded](../docs/admission.md#overload) for most of that run. No aggregator exceeded 1.2 GiB,
and no coordinator with its etcd member 1.6 GiB.
