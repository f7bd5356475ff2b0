# Review of federated queries

A second reading of the [privacy argument](queries.md#the-privacy-argument) against the code, and of the error bounds. The argument holds after three fixes.

## Privacy

| Claim | Finding |
|---|---|
| A device's norm is at most 1 | **False for a mean in Python.** The mean of clipped values was not clipped again. With `bounds` of 0.1 and 0.1 + 1e-11, the value `float32(0.1)` gave a norm of 210, because NumPy compares in float32. Three float64 values gave 2.2 with adjacent bounds. Servers choose the bounds. Fixed. Histograms, words and Kotlin were right. |
| Nothing else depends on the values | **False in Kotlin against dishonest servers.** It did not check the state. With a word at index 4,096 of `words`, or 1,024 of `categories`, exactly the devices that held it would fail, which reveals the word without noise. Descending bounds or a missing field failed only with values. It now checks every field before it reads them. Python's decoder already did. |
| One budget covers all rounds and attempts | Holds. Every attempt uses the series `evaluation` of an exclusive budget, and `check_sum` refuses a device of any earlier sum of the job ID, published or not. A repeated report of an attempt that was never unmasked reveals nothing. A deletion keeps the holders' ledger, and coordinators refuse the name. |
| The noise has that budget | Holds. autodp's exact Gaussian bound gives 0.094, 0.943 and 9.51 for the multipliers of epsilon 0.1, 1 and 10. That is the continuous mechanism; the gap is the conversion from zCDP. Only one pair's noise is counted. |
| No record has a rare word | In one run with 98 devices and a killed leader, each device had a word of its own. None was in any node's files, logs or etcd. |

A query whose kind did not fit the type of the app's values [revealed whether a device has any](bugs/value-type-reveals-device-data.md). Such values are now omitted.

A release's report summed only its training jobs. It now says that the budgets of the queries behind its vocabulary must be added. It says so always, because a word list
can also arrive in an uploaded model, and no record links a reviewed file to its query.

## Error bounds

`python -m experiments.query_error_bounds` draws 4,000 rounds of 6,000 invitations for each case. Slow devices are 30%, and with skew answer a quarter as often. The weights are exact.
Each cell has the range of the three kinds' coverage, at epsilon 1 and 10.

| Case | With Kish's effective size | With total weight over largest weight |
|---|---|---|
| No skew, a share of 0.3 | 0.94 to 0.95 | The same |
| No skew, a share of 0.002 | 0.93 to 0.99, and 0.84 for a word at epsilon 1 | The same |
| Skew, a share of 0.3 everywhere | 0.95 | 0.99 |
| Skew, and only slow devices have the value | **0.83 to 0.90** | 0.95 to 0.96 |

Kish's size assumes that values are independent of weights, but the weights exist because they are not. For values from 0 to 1, the variance is at most `share × (1 − share)` times the largest weight over
the total, so the bound now uses that. It is up to 1.45 times as wide here. The 0.84 is a selection effect: a word near the threshold is reported only if its noise was positive.
No bound covers the bias of capped or wrong weights.

## Can any method reach a recall of 0.9?

Probably none with five disjoint rounds. `python -m experiments.heavy_hitter_limit` measures the 100 top words in one round without collisions, in standard deviations of the noise:

| Dropout | Invitations in the sum | 10th percentile | Median | Above 2 | Above 3.5 |
|---|---|---|---|---|---|
| Skewed | 65,000 | 1.6 | 3.8 | 0.80 | 0.56 |
| Even | 65,000 | 3.9 | 4.7 | 0.99 | 0.85 |
| Skewed | 325,000 | 7.9 | 18.7 | 1.0 | 1.0 |

Every compared method with noise must keep a word after its first round, where a threshold of 2 already loses a fifth of the words and admits 700 empty buckets. Their best recall was 0.65.
The budget itself is no limit. If every device answered all five rounds with a fifth of rho each, the signal would be √5 times larger: 3.5 at the 10th percentile, near the even case, whose recall is 0.93.
That estimate was not run. It needs sums above 65,536 devices, devices that return, and five reports within 100 KB. Inviting more slow phones would also help, and changes no sum's size.

## Use

One run had the default check-in period, a leader killed in round 3, and d4def0b apps in a training job beside it. All five rounds were published and verified, also after a deletion and a restore.
The guide also ran with the default period, and 2,500 available phones for cohorts of 300.
A d4def0b app that was pointed at the query declined. Markup, escape sequences and joined emoji stayed text in the table and the dashboard. `--words-file` kept a right-to-left override, which
can disguise a word from its reviewer, and now omits it.

The guide's training had a `goal_count` of 15 in cohorts of 30. At 40% dropout one round in ten misses that, and waits 150 s for its deadline, so its test timed out. It now has 12 in 40.
Training for 12 rounds instead of 16 would save about 5 s, but one of two runs then missed the new word. With 16, all seven runs predicted it.
