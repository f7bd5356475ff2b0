# A retry that resolved the median norm clipped widely spread updates

Status: fixed

An independent tester (a model) started secure jobs of plain averaging whose norms were log-normal with a sigma of 1.5. The first sum failed for its rounding error.
In 4 of 12 jobs, the retry failed too, and the job waited for a rollback.

[An earlier fix](single-large-update-blocks-job.md) lowered the retry's clip norm until it resolved half of the median. The check of a sum uses the mean, which is three
times the median here, so the retry gave up its margin above the largest norm for no gain.

It now resolves half of the mean of the lowest 95% of the norms. These are the failed retries among 48 simulated jobs, with 100 devices and then 75:

| Norms | Mean | Half of the median | Half of the trimmed mean |
|---|---|---|---|
| Log-normal with a sigma of 1, 1.5 and 2 | 6, 10, 18 | 0, 15, 25 | 0, 6, 18 |
| 1, 3 and 8 updates of 10 to 39 times the usual norm, in the first sum only | 30, 39, 48 | 4, 6, 8 | 4, 6, 16 |

The cost is the last case, in which over 5% of the updates are large only once.
Two of the tester's four jobs then trained. The other two needed [a wider range](spread-norms-fail-secure-retry.md).

The test is `test_retry_keeps_a_margin_above_widely_spread_norms`.
