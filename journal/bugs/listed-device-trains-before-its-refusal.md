# A device of an earlier sum is invited and trains before it is refused

Status: open

A tester (a model) ran `python -m tests.robustness --script tests/robustness/scripts/replaced_disks.toml` at commit 74cea65b. It failed P18, because the secure job
published nothing for 49.9 s. It was not run again.

| Round | Seconds | Invited | Phones that uploaded | Refused as repeated | Updates, of a quorum of 20 | End |
|---|---|---|---|---|---|---|
| 11 | 90 to 94 | 66 | 60 | 0 | 39 | A rollback |
| 12 | 96 to 103 | 66 | 24 | 8 | 13 | No quorum |
| 13 | 105 to 115 | 80 | 78 | 28 | 44 | A rollback |
| 14 | 118 to 135 | 80 | 64 | 14 | 47 | Published |

**Cause.** Only key holders know who is in [an earlier sum](../secure-rules.md), and they first learn a device's ID from its report. Round 12 was one in which the test lets
exactly a quorum upload and the others abort, and listed phones used up part of that quorum. A phone that declines before it trains does not.
Without the loss of that round the gap is within the limit. A real fleet loses the training and the upload of those devices, and their share of the cohort.

Two fixes are possible, and neither is built.

- An aggregator asks the holders at the assignment, while the model has a list, and the SDK declines before it trains. Installed apps would still train, and holders would answer for any device ID.
- The test does not count a phone with a receipt for the same model toward that quorum. That changes its workload, and saves no device's work.

The test is `test_device_of_an_earlier_sum_does_not_train`.
