# A device of an earlier sum is invited and trains before it is refused

Status: open

A tester (a model) ran `python -m tests.robustness --script tests/robustness/scripts/replaced_disks.toml` at commit 74cea65b. It failed P18, because the secure job
published nothing for 49.9 s.

| Round | Seconds | Invited | Phones that uploaded | Refused as repeated | Updates, of a quorum of 20 | End |
|---|---|---|---|---|---|---|
| 11 | 90 to 94 | 66 | 60 | 0 | 39 | A rollback |
| 12 | 96 to 103 | 66 | 24 | 8 | 13 | No quorum |
| 13 | 105 to 115 | 80 | 78 | 28 | 44 | A rollback |
| 14 | 118 to 135 | 80 | 64 | 14 | 47 | Published |

**Cause.** Only key holders knew who is in [an earlier sum](../secure-rules.md), and they first learn a device's ID from its report. Round 12 was one in which the test lets
exactly a quorum upload and the others abort, and listed phones used up part of that quorum. A phone that declines before it trains does not.
Without the loss of that round the gap is within the limit. A real fleet loses the training and the upload of those devices, and their share of the cohort.

**Fix.** While a secure job's latest version is a rollback or a restore, each aggregator reads the manifests that were trained from the same model, and marks a candidate whose
pseudonym of such a round is in one. The leader omits those candidates. Other jobs and versions read nothing. The search covers 2,000 versions and 5 s, and skips a manifest that it cannot read.
The rollback also cancels the cohorts that were invited ahead, which were selected for another model.

The options were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| An aggregator asks the holders at the assignment | Installed apps would still train, and holders would answer for any device ID. |
| The test does not count such a phone toward its quorum | It changes the workload, and saves no device's work. |
| An aggregator rejects the device at once | The other devices of a small fleet never fill the cohort, so each attempt waits for `selection_timeout_seconds`. |
| The leader never invites it | A small fleet's job would wait instead of being `blocked`. The fault test would stall, since it replaces a phone only after a refusal, and one sum can leave under 20 of its 84 phones. |
| **The leader counts it toward the end of the selection, and invites it only to fill the cohort of a fleet that lacks its quorum** | Chosen. No selection takes longer, and `blocked` keeps one rule for all causes. |

**What remains.** Such a device still trains in vain in these cases:

- The other candidates do not fill the cohort, and they are fewer than the quorum or an attempt on this version has lacked it. A `blocked` job doubles its delay between rounds, up to 600 s.
- The earlier sum is another job's, was lost, has no readable manifest, or left the model unchanged.

With the fix, one run of the same command had 0 violations and no refusal as repeated. Its secure job had one rollback, to a model with a sum of 20 phones, so it did not repeat the two rollbacks above.
A run with `--secure-job first --job-count 1 --seed 4402 --small-model --duration 150` had two rollbacks, 0 violations and no such refusal.
Two earlier runs (seed 4401, and 4402 with `scripts/key_holders.toml`) shared eight busy cores with each other and with tests. They failed P18 before version 1, so before any rollback, and were stopped.

**It still fails the fault test.** At commit 93667f5e, on six cores of its own, `--secure-job first --job-count 1 --seed 4401 --duration 150` failed P18 with a gap of 79.5 s, and lost no update.
The operator rolled back four times in 61 s, three times to a model that already had two sums. The first attempt on it took 18 s and had 18 updates of 50, and rollbacks cancelled the next three.
Its history shows that 157 of the 210 phones were in those sums. That attempt had 21 of the other 53, and the leader filled it with 79 summed phones, so it could not succeed.
All 53 would hardly have reached the quorum either, and the test replaces a phone only after a refusal. A fix must make that refusal immediate, instead of costing a round. Seed 4402 with `scripts/key_holders.toml` passed beside it.

**Second fix: one rule, and a refusal in the assignment.** Such a candidate ranks last, does not count toward a full cohort, and otherwise fills vacancies. Its assignment has `is_summed`,
on which the Python, Kotlin and JavaScript clients abort before they download. That replaces the three conditions above. Installed apps ignore the field, and key holders still refuse their reports.
In a fleet with fewer other devices than a cohort, more installed apps therefore train in vain than before.

| Option | Result |
|---|---|
| Refuse at check-in, and never invite | The least code, and right for installed apps too. Not built: the fault test replaces a phone only after a refused upload, so its job would wait forever. |
| Close a round once aborts make its quorum unreachable | Not built. It would have saved about 9 of 15 s, but it cuts off the counts from which the next cohort's size and `blocked` follow. |
| A short round of only such devices | Not built. It serves only the test's way to replace phones. |

The command above, once before and twice after that change, on six cores that other programs shared:

| Code | Load average | Gaps that fail P18 | Attempts that lacked their quorum with such phones |
|---|---|---|---|
| Before | 60 | 43.3 s and 59.2 s | 1, with 66 of 100 members |
| After | 93 | 58.0 s | 1, the run's last: 51 of 106 members, and only 33 uploads had an answer by its deadline |
| After | 45 to 66 | 65.0 s | 0. The cohorts had 8 to 28 of them. |

**P18 still failed.** In the last run, three rollbacks within 25 s cancelled 25 s of attempts, which are excused. The other 40 s, against a limit of 35, were one round that ran to its deadline
and four selections of 2.7 to 8.6 s, two of them under a fault of the leader. Pace steering had sent the spare phones away for 12 s, and the members of each cancelled round were still busy.
The test's phones ignore `is_summed`, so a fleet that has no quorum without them still loses a round.

**A later run passed.** A separate stall after a rollback, of seeds 4701 and 4710, was [the guard's masked check](../masked-evaluations.md#a-check-stalled-the-training).
After its fix, the command above ran once on six cores, at a load average of 40 to 60, and had 0 violations. It had five rollback commands and 29 refusals as repeated, and its longest gap
was 57.3 s, of which the checker excused enough. The failures above predate masked checks, so that fix does not explain the pass, and the bug stays open.

**Third fix: installed apps decline too.** They ignore `is_summed`, but check before the download that the training settings equal the signed descriptor's. So such an assignment has the further setting
`device_is_in_earlier_sum`. The Python client of d4def0b accepted an ordinary assignment of a real cluster, and declined that one. Its Kotlin client has the same check, and was not run.
An invalid `slice_index` would have worked too, but the fault test's phones use it, and they must keep uploading to exercise the key holders' refusal.

No released client now trains in vain after a rollback, unless the earlier sum is one that the search misses. The test's phones skip both checks, so this fix cannot change P18.

The tests are `test_device_of_an_earlier_sum_does_not_train`, `test_device_of_an_earlier_sum_displaces_no_other` and `test_summed_candidates.py`.
`test_equal_list_cannot_isolate_the_device_whose_data_changed` also covers an app that ignores the field and the setting.
`test_device_of_the_sum_of_another_job_does_not_train` is the expected failure: the search misses the sums of other jobs.
