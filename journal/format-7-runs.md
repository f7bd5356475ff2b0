# Testers, runs and unverified leads on format 7

## Testers

Each tester had the code, the promises and the known bugs, and showed every find on separate processes. Each find has a file in `bugs/`.

| Scope | Finds |
|---|---|
| Core: rounds, storage and faults | 6 |
| Clients and connectors | 6 |
| Operator's tools | 5 |
| The fixes of releases | 9 |
| The fixes of backup and restore | 8 |
| The fixes of storage | 6 |
| The fixes of learning and input files | 6, of which 3 were regressions |
| The fixes of leadership and rounds | 2, of which 1 was a regression |
| The fixes of gates and guards | 8 |

The six testers of changes found 39 bugs, and the three of unchanged code 17. A test that fails without its fix shows only that the reported case is gone.
The key holders' retention of sums was read but not run, and the limit on tensors was neither.

Three testers of the speed work and of the next fixes found 8 bugs. Seven more then tested the faster system:

| Scope | Finds | What passed |
|---|---|---|
| Clients' records under faults | 3, all of availability | Eight runs with up to five coordinators, two replicas, eight jobs and models of 12 MB, and 17 sustained faults |
| Clients and connectors | 7 | Three languages' apps of 0.6.0 that upgraded, through 133 kills, with 165 verified versions |
| Operator's tools | 3, of which 2 were wrong answers during an upgrade | Three rolling upgrades under faults, and backups to a directory and to SeaweedFS |
| The fixes of starts, failover and receipts | 3, of which 1 was a loss and 2 were regressions | 43 faults, and 26 iterations of reversals and power losses |
| The fixes of models, gates and key holders | 5, all regressions | An upgrade, pooled gates, and three lost disks of key holders |
| The fixes of voters and of stalled Raft streams | 3, all regressions | Five coordinators shrunk to three and grown to four, with power losses |
| The copied suspicion | 1 regression | 38 iterations of power losses and reversals, and an upgrade |

So 11 of the 12 finds in the fixed code were regressions. The last fixes of Keras layer names and of the unreachable replica have had no tester.
PEFT, Flower, a private job's guard, and restores of secure or private jobs were not run.

## Generated cases

[The table](format-7-generality.tsv) has **all 130 cases** of `benchmarks.generality.regression`, in one run of 180 rounds each. All ran at commit 1538b071. The optimizer and the clipping of plain jobs have not changed since.
A case takes about 7 core-minutes.
`format_6` is the latest of [that format's runs](format-6-runs.md), most of which predate deead80c, and `centralized` is training on the pooled text.

| Points | Mean | Cases beyond the limit |
|---|---|---|
| Change against d4def0b | +0.08 | Over 0.5 worse: 6173 `scale-0-bigram` -0.67 |
| Change against format 6 | +0.00 | Over 0.5 worse: 8821 `pretrained-3-transformer` -2.85, 6173 `pretrained-0-lora` -0.57 |
| Gap to centralized training | 0.46 | Over 3: 8821 `pretrained-3-transformer` 4.03, 8821 `tiers-0-lstm` 3.18 |

- `scale-0-bigram` is [a known loss](bugs/two-generated-cases-lost-accuracy.md) of format 6, and is 0.11 behind centralized training. `tiers-0-lstm` is [the deep model](bugs/deep-model-misses-accuracy-limit.md).
- `pretrained-3-transformer` repeats [the early false alarm](bugs/fine-tuned-transformer-lost-accuracy.md) with its cohorts, which no rule without a guess has avoided.
- `pretrained-0-lora` has 53.37, and is no regression. deead80c itself gives 53.24, format 7 with the earlier clipping 53.38, and format 7 with other cohorts 53.60. The table's 53.94 is from an earlier commit.

So no arithmetic was changed for these cases.

## What the checks do not show

- The reference optimizer's rule for vectors follows the manual, but its author had read the product's code. Two tests of closed forms check that rule without the reference.
- The `partition_clients` fault did not reproduce the bugs for which it was added. Their own tests do.
- Of the two fault scenarios in `test_start_order.py`, only `run_node_faults` is shown to find a planted loss.
- The state machine of backups runs 2 seeds of 25 random steps.
- Three tests that a tester had judged weaker are strict again, except that today's first step has looser bounds than the deleted rule had. The timing bounds of the closing tests are wider since rounds [fail only at their deadline](closing-from-arrivals.md).
- A reviewer (a model) read the 30 test files that the speed work changed, and judged three weaker. They were tightened again.
  `test_closing_from_arrivals.py` has its timeout of 20 s, which needed [a fix](bugs/unreachable-aggregator-needs-two-redirects.md). `test_held_check_ins.py` runs both sides of the race that it had slept past, and one is [an expected failure](bugs/silent-dropouts-cost-a-deadline.md).
  `test_guard_sampling.py` allows 1.5 cohorts of scorers per check and version, two checks per version, and again 2 cohorts per version. That last bound is not the product's: it failed at deead80c on 1 of 16 scenario seeds.
  A second reviewer planted defects, and found that `test_early_derivation.py` no longer noticed a plan that was sent after the commit. It does again.
  The [LiteRT and Keras examples](bugs/random-model-without-correct-guess-starts-slowly.md) train longer.
- The tester of the speed changes injected about 50 faults on slow cores, with models of 1 MB and three coordinators. That is weak evidence against narrow races.
- The scenarios of `tests/state_machine` draw from one generator, so an unrelated change reshuffles them. `test_isolation.py` and `test_early_derivation.py` have each failed on some other seed.
  `test_job_gets_other_aggregators_if_no_coordinator_reaches_its_own` has only seconds of margin, and two drafts of other fixes failed it.

## Races in tests

A test asserted that a killed aggregator was listed as dead once its round had published. With faster rounds, that failed on an idle machine, because a shard can move before its owner's heartbeat expires.
Load hides such a race: all 1,518 tests outside `tests/unit` and `tests/state_machine` ended as expected at a load average of up to 217.
So the 674 tests of the files that stop or cut off nodes ran once more, with the failure detector 2 s slower and 15% of the watch's events 0.15 s late. None depended on either delay.
One failed by finding two processes after the demo's exit. The test compared only process IDs, which that machine reused every 30 s, so it now compares start times too. That cause is an inference.

## Leads

Testers read these in the code or saw them once, and did not reproduce them. None is known to be a bug.

| Area | Lead |
|---|---|
| Leadership | An idle job moves to a partly partitioned leader. No task observes the failure of the accepting task. |
| Rounds | With a replica in every other domain, a slow aggregator that is set aside still delays every commit. A cut between one aggregator and the coordinators slowed jobs to a third, probably since only a failing job or shard starts the probes. A secure round reopens only for its quorum. |
| Supervisor | After a lost write, the members that had it stayed "not a voter yet" for over 90 s, without advice. A cut between two followers alone still waits for TCP's backoff. |
| Models | A trained model with batch normalization fell from 93% to under 30% in 12 versions if each device had one class, in process. A state that has only a getter, and a dynamically quantized scale, are not loaded. |
| Upgrades | Later coarse copies and metric weights differ between the nodes of a mixed cluster. |

These leads were examined later.

| Lead | Result |
|---|---|
| An app that declares nothing moves to a flagged release | [Reproduced and fixed](bugs/withdrawal-moves-undeclared-app-to-flagged-release.md). |
| Only the client refuses a restore | [Fixed](bugs/server-restores-withdrawn-remaining-release.md). |
| Placement stops while the cluster's leader is unready | [Reproduced and fixed](bugs/unready-leader-moves-no-job.md). |
| Up to 28 shards moved in the portfolio without a fault | [A regression, which is fixed](bugs/scan-delays-heartbeats.md). 4 to 10 still move. |
| One store took 39 s, and a step holds its slot while it fetches its parent | [The first is fixed, and the second refuted](bugs/store-waits-for-lost-followers.md). |
| Release waves stalled at full size | [Not reproduced in three runs](artifact-store.md#with-070). |
| `-0.0` in Kotlin | [Reproduced and fixed](bugs/kotlin-declines-negative-zero.md). |
| `--set cohort_size` lowers an explicit `quorum = 3000` | Reproduced. It is the released rule that a quorum equal to its default follows the cohort, since a record does not store which keys were explicit. Set both keys. |
| Constant buffers drift in a secure job | [Reproduced and fixed](bugs/secure-rotation-error-moves-constant-buffer.md). |
| `get_extra_state`, and quantized Keras weights | Reproduced and fixed: [the first](bugs/extra-state-is-not-loaded.md) and [the second](bugs/quantized-keras-weights-have-wrong-roles.md). |
| Rotating a signing key | By reading, it costs one uncancelled noise and [no privacy](holder-noise.md). |
| A key holder's failed `fsync`, and `chown` | By reading, both cost only availability. An endorsement follows its commit, and a copy keeps its lists and gets new counts. The holder's readiness was not run. |
| A holder without ledgers shows as ready | [Reproduced and fixed](bugs/holder-without-ledgers-shows-as-ready.md). |
| A `conflict` budget spreads | [Reproduced and fixed](bugs/single-holders-budget-spreads.md). |
| A cold CDN ignores ranges, and some failures of the bucket reach devices | Reproduced and fixed: [ranges](bugs/cold-cdn-ignores-ranges.md), [statuses and DNS](bugs/bucket-failures-reach-devices.md). One run of the shipped files with TLS on both sides served 64 MiB from the bucket, and from the aggregator if the bucket's certificate was not trusted. |
| A late holder's removal of an enrollment key, on a cluster | In one run, the holder was paused for 1.5 s during each upload. Both devices of the removed key were refused, and the round survived another holder's restart. |
| A 256 MiB model needs 11 GB | It still does: 11.2 GB after four versions and 11.3 GB after eight, against 3.5 GB for 64 MiB. These are proportional set sizes of the process tree, sampled twice a second. The manual states them, and their parts were not examined. |
| Repeating a 0.6.0 `query create` returns `job_exists` | It follows from the [new default](bugs/query-omits-numpy-booleans.md), and the changelog has the step. The refusal now names the stored value. |
| One device with 10,000 examples dominates its group's mean | True of the charts, but by reading it decides no verdict. Gates and checks count each device once, a mean only starts a check, and the periodic check runs without it. |
| The entry job's gate has no evaluators if routes cover the fleet | By reading, its evaluation waits for a quorum, so it gives no verdict. No device would get that release. |
| The guard pauses a job that starts from zeros and has a class of 2% | The pause follows the documented rule. In a simulation with 100 invited, zeros predict the majority and score 0.99. Versions 1 to 3 score 0.61 to 0.69, which is over 1.5 times worse on 84% to 38% of the devices, while every device's loss stays within that factor. Version 7 has 0.99 again. 0.6.0 has the same figures. Exempting version 0 would hide a divergence in the first round, and letting one metric excuse another would hide real harm. |
| A version had a `copy_lookahead` without differences | [Reproduced and fixed](bugs/reused-budget-keeps-copy-spacing.md). |
| A worker runs newer modules than its coordinator | [Reproduced and fixed](bugs/worker-runs-updated-modules.md). |
| An aggregator keeps one set of bases per invited round until a publication | Refuted by reading: every change of the job's record drops the sets of rounds that are no longer live. |
