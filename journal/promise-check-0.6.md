# The independent check of the promises for release 0.6.0

A tester (a model) that wrote none of the code listed the promises, and added what the [earlier checks](promise-check.md) lacked.
It found no loss and no wrong answer in the product, and one error in the checker.

## The promises, and what checks them

Labels are those of the violations that `tests/robustness` prints. "New" is in `tests.robustness.features`.

| Promise | Source | Checked under faults by |
|---|---|---|
| A version is exactly its manifest. An update counts once, in its own round and on its base. | Brief, guarantees | P1 to P7 |
| A receipt is listed, a refusal is not, and a retry gets the same receipt. | guarantees | P8 |
| No version has fewer updates than the quorum. A tolerated fault costs no attempt. | Brief, guarantees | P9 to P11; `close.toml`, `reopening.toml` |
| A version survives any minority, disks included. | Brief, guarantees | P12 to P14; the disk scripts |
| A read is the latest version or a refusal. | Brief, guarantees | P15 to P17; `selectors.toml` |
| Jobs progress, also under moving leaders and in an overload. | guarantees, architecture | P18; `job_leaders.toml`, `impaired.toml`, `overload.toml` |
| Cohorts are eligible and bounded, requests have no text, and memory is bounded. | Brief | P21 to P23 |
| A command takes effect once, and is audited. | guarantees, security | C1 to C4, A1 |
| Releases are linearizable, their numbers never fall, and a served one downloads. | releases | R1 to R3 |
| Metrics and evaluations are those of the counted reports, also if masked. | jobs, experiments | E1 to E4; `--evaluations` |
| A private job keeps its participation limit and budget, and reuses no noise. | privacy | D1 to D4, and P1 with the holders' noise |
| A device is in one secure sum per model, and no server sees a value of one update. | security | S1 to S5; `--secure-job`, `key_holders.toml` |
| A backup restores its job. | runbook | `--backups` |
| A query counts a device once, its result verifies, and its name has one budget. | queries | New: Q1 to Q5 |
| A client that pins the key gets the operator's files whatever the CDN sends. The store has an acknowledged release. | artifacts, protocol | New: F1 to F4 |
| A held response ends in time with a reply, and its device misses no round. | check-in | New: H1 to H3, and P15 and P21 for the SDK's phones |

No recorded history checks these. They have tests or benchmarks of their own, which were not rerun here:
accuracy; the verdicts of gates and the guard; routing; webhooks; roles; retention and archives; `job_budgets`; the Kotlin and JavaScript clients.

In the new histogram, each device has its own category and the noise is far below one answer, so the result shows how often each was counted.
`test_query_check.py` plants defects for Q1 to Q3. No defect was planted for the other new checks.

## Runs

All ran on four shared cores. `features` is `python -m tests.robustness.features`, and the other rows are options of `python -m tests.robustness`.
Versions are those of the jobs with a full history. No run lost an attempt within the fault model.

| Run | Seed | Commit | Faults | Versions | Result |
|---|---|---|---|---|---|
| `key_holders.toml`, secure and private, `--evaluations` | 7000 | `d1e136dc` | 8 | 6 | Passed. One of three masked evaluations failed, after three faults beyond the model. |
| `features`, twice | 1 | `d1e136dc` | | | Did not start: `weed` was not on the path, and then the test's CDN lacked TLS. |
| `features`, 60 s | 1 | `d1e136dc` | 6 | 10 | Passed: 8 queries, 22 releases, 492 downloads, 340 faults of the CDN |
| `features`, `sealed_queries.toml` | 2 | `d1e136dc` | 7 | 9 | Passed: 8 queries with 4 abandoned attempts, 20 releases, 499 downloads |
| `features`, 150 s | 4 | `feb9f235` | 10 | 21 | Passed: 20 queries, 45 releases, 985 downloads. Three more failed after their release was replaced or withdrawn. |
| A first `reopening.toml`, without and with a replication delay of 3 s | 7002 | `d1e136dc` | 6, 6 | 10, 8 | Both passed, but no round reopened. |
| `reopening.toml`, with triggers that mostly timed out | 7010 | `feb9f235` | 5 | 6 | Passed, with 1 reopening |
| The same, secure | 7010 | `feb9f235` | 5 | 7 | Passed, with none |
| `reopening.toml`, `--large-model` | 7012 | `feb9f235` | 5 | 8 | Passed, with 1 reopening |
| `reopening.toml` | 7014 | `c192ae74` | 5 | 8 | Passed, with 3 reopenings, one of them by a new leader |
| `overload.toml` | 7002 | `d1e136dc` | 9 | 8 | Passed. The cluster was overloaded, and a lost aggregator's shard moved after 8 s. |
| etcd: its leader paused for 25 s, 10% loss, all members paused, one-way loss; 3 jobs | 7004 | `feb9f235` | 5 | 42 | Passed. A leader's pause stopped reads for 0.9 s. |
| Five congested coordinators, then the loss of job leaders; 3 jobs | 7001 | `feb9f235` | 8 | 29 | **Failed** P1 in five versions, by the checker's error below |

`tests/state_machine/test_reopening_schedules.py` passed for seeds 0 to 69 and both model sizes. It faults an aggregator just after a close, and the leader then or at the next phase.
A third of the seeds are overloaded. In the 128 schedules from seed 6 on, 58 rounds reopened.

## The checker's error

An operator's command had ended difference downloads. The optimizer then assumes no grid error, but the reference kept the last one for a step.
It took two values of a small tensor for a penalty, and its state differed until a rollback. All other tensors of that version matched.
The reference now stores the error in every step and applies it by the current setting. The same history passes, with the same tolerance.

## What stays unchecked

- No secure round reopened. It closes only on committed slices, so only its weight quorum could cause that.
- No query had a sum that was released but not published, although Q2 covers that case.
- On one host, updates are committed before the close. Random seeds are therefore unlikely to reach a reopening, which needed delayed checkpoints and a tight quorum.
- The feature runs use no TLS between devices and aggregators, and a CDN of their own instead of nginx.

## Changed assertions since `b5d21b1c`

Most follow a deliberate change, such as the omission of a query's invalid values. Two matter more. `test_closing_from_arrivals.py` expects the earlier close, as designed.
`test_device_penalties.py` dropped the expected failure that required an amplification of at most 3. The product still misses that,
and [the bug](bugs/scattered-unused-values-are-amplified.md) is now called a limit.

## The unchanged fault test

Each run had nine cores of a busy Xeon. These are all that were started.

| `python -m tests.robustness` | Commit | Violations |
|---|---|---|
| Seeds 8401 to 8405 | 82db65cd | 0 |
| Seeds 8406 to 8410 | 77a5a265 | 0 |
| `key_holders`, `replaced_disks`, `damaged_disks`, `rolling_restart`, `selectors`, `impaired`, `overload` and `reopening` | 8ec5a528 | 0 |
| Seeds 8411 to 8416, `close` and `job_leaders`, after the last fixes and on ten cores | c796bb2d | 0 |
| `reopening` again | c796bb2d | 0 |
