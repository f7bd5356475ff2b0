# Three rules for secure jobs, in place of comparisons and retries

## Problem

Each of three mechanisms had collected special cases, and each still had an open bug.

- Key holders allowed a second sum of a model if its list differed enough from the earlier ones, or was equal. To decide that, they compared weights,
  searched linear combinations, hashed the plan's settings and stored histograms of norms. An equal list still
  [revealed a device whose data had changed](bugs/changed-data-isolates-device-in-equal-list.md), since holders see no deltas.
- The leader judged a sum's precision after its release, discarded it, and retried with another clip norm. That needed the second sum, and
  [five rules for that clip norm each failed](bugs/spread-norms-fail-secure-retry.md).
- A round's encoding depended on its oldest app and on the format in which its job was created, and the older encoding
  [cannot give the right step](bugs/installed-apps-limit-secure-statistics.md).

Commit d4def0b has all three.

## A device is in one sum per model

A holder stores a tag for each device of each list that it endorses, and refuses a device whose tag it has. Two sets of three endorsers share two holders,
so the rule survives one holder that lies or has lost its disk. The veto of a single holder over a list was needed only for combinations of three lists, and is gone.

| Where to refuse | Result |
|---|---|
| Only the list | Not built. After a rollback, a cohort of 6,000 from 800,000 devices has about 16 of the earlier 3,600 among its updates. Nearly every list would be refused. |
| The leader excludes them at selection | [Added for a job's own published sums](bugs/listed-device-trains-before-its-refusal.md), to save training. It is no guarantee, because pseudonyms differ by job and a lost sum has no manifest. |
| The device remembers its models | Not built. It would save the device's training, but installed apps remember only their last version. |
| **The report, and again the list** | Chosen. The report is checked against the tags at the key's creation, and the list against the database, which covers concurrent jobs. |

A refused report leaves the ticket valid, so installed apps abort, and the round closes without waiting for them. The refusal does not count toward a
holder's eight refusals in a row, which would mark a healthy holder as failed after every rollback. The model's digest without controls and metadata moved from the
endorsement to the key request, because the holder now needs it before the first report.

The tags keep their four bytes, so the old table migrates without device IDs. Among 3,600 stored and 3,600 new tags, one collides with a probability of 0.3%, and costs
that one report. Without weights a device takes 5 bytes instead of 8, so holders keep 20,000 lists instead of 10,000. A rollback further back than that is not covered.
Converting 400 lists of 3,600 devices that d4def0b had stored took 0.7 s, so a full database delays a holder's first start by about 17 s.

**The cost** is that a small fleet cannot retrain a model, after a lost sum or a rollback. Publishing the base again no longer helps, so base repeats are deleted.
The job is `blocked` with that cause once a larger cohort has failed too. The leader sees only aborts, so it takes the holders' count of listed devices as their upper bound.
Clusters for trials have the rule too, although their minimums are 1: an exemption would be a second rule to review.

A tester (a model) found that one round of zero deltas has the same cost, also under `adaptive` and `adam`, because its version is the same model. A rollback does not help, since the fleet
has trained every earlier model too. Changing the model by one bit would lift the rule although the metrics of both sums could still be subtracted, so this stays a stated limit.

## No sum is judged after its release

The scale follows from the plan, so the worst rounding error is known before the round opens, as a fraction of the clip norm. What remained was a clip norm far above the norms.

| Option | Result |
|---|---|
| Only require 1% of the clip norm | The settings of the bug pass it with 0.09%. At a `clip_norm` of 100, that is 90 times their norms of 0.001. |
| Require `adaptive_clipping` | It removes plain averaging, which the manual describes, and an unadapted first round still has `clip_norm`. |
| Require 0.001% of a fixed clip norm | It refuses a `max_example_count` of 1,000 even with a well-chosen `clip_norm`, and stays silent about smaller norms. |
| Keep lowering a fixed clip norm, without the retry | It would clip updates silently in a job that asked for a fixed norm. |
| **Normalize an unadapted round, and check a fixed clip norm against the last measured norms** | Chosen. |

These four were compared by the error formula, and not run. With `adaptive_clipping`, a round without measured norms is now normalized also below 20 devices and without
`reject_outliers`, so its precision does not depend on `clip_norm`. A fixed clip norm must resolve a norm of 0.1 at creation, and from then on the previous round's 90th percentile.
Otherwise the job is `blocked` before any device trains, with a `clip_norm` that would pass. A stored job meets the same check at its next round.

Two things remain. The first version of a fixed clip norm can have an error of 0.001, which is over 1% of smaller norms. And a sudden fall of the norms makes one version
less precise before the next plan follows. Both versions are unbiased and are published, [with a warning](bugs/imprecise-secure-version-is-unmarked.md).

I first expected a normalized round to be exact at any magnitude. At a norm of 1e-9 with 1 of 1,000 examples, its sum of norms rounds to under 8 units, and the step's length
comes from the histogram, 4.8% off.

## One encoding

Every secure job now refuses an app without `masked_exact`, and a routed one leaves it with the entry job. So the aggregator no longer reads the model to decide that.
A job of format 4 gets the current encoding in format 6, without converted state. Its first round may see other densities and norms than its limits assume. If that costs the
quorum, the next attempt is relaxed as after any such change, and no sum is released in between. Its private mean grows by `slice_count`, as [measured earlier](bugs/upgraded-private-job-divides-mean-by-slices.md).

`core/legacy/secure_*.py` verifies the old versions, without judging their precision again. `tests/fixtures/test_secure_variants.py` re-derives versions that d4def0b wrote
with a retry, a lowered clip norm, a repeated base, old apps and an upgrade.

## The fault test

S2 now counts a phone's released lists by model and not by version, which replaces the check of differences between lists. S4 requires an earlier endorsed list for each refusal. S5 requires a cause
for each blocked job, and a stated cause if all phones of the largest cohort were excluded. C3 no longer excuses a version that no operator asked for. A phone aborts after the new refusal, as the SDK
does, and is replaced after one or two such rounds. An attempt that lacks its quorum only for listed phones does not count as lost to a fault.

A tester (a model) compared these checks with those of d4def0b, and found three weaker. S1 no longer compared an endorsement's base version. S5 accepted a block after a list that only one holder
had endorsed, although the retry can omit that holder. And listed phones excused an attempt even if a fault had cost the other phones' quorum, or had ended it before the seal. Each now has a test.

Two runs of `python -m tests.robustness --secure-job first --job-count 1`, each on three cores of a machine with a load average of about 65:

| Options | Faults | Versions | Refused as repeated | Violations | Attempts lost within the failure model |
|---|---|---|---|---|---|
| `--seed 4401 --duration 150` | 8 | 4 | 40 | 0 | 1 |
| `--seed 4402` with `scripts/key_holders.toml` | 8 | 7 | 157 | 0 | 0 |

The lost attempt had 28 updates during a fault, and no excluded phone. In each run, one more attempt lacked its quorum for the phones that were refused after a rollback,
because that fleet has only 2.1 cohorts. Neither run blocked the job or lost a released sum, so only the integration tests cover those.

The tester ran seed 4401 twice more, with 0 violations each time. On three cores that other tests shared, it lost 2 attempts: downloads lasted until the deadline, and even refusals took 2 to 3 s.
Alone on four cores, which were still under 2% idle, it lost none. A lack of CPU time is therefore the likely cause of the attempt with 28 updates, whose history was not kept.
