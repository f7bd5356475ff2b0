# A secure job's metric means count at most `max_example_count` examples per device

Status: open

A developer (a model) found this remainder of [the weights of a mean](metric-mean-ignores-example-counts.md). If half of the devices have 1,000 examples and a loss of 1, and the others 10 and a loss of 5, a secure job shows 3.0 and a plain one 1.04.
Its updates, gates and checks are not affected. Raising `max_example_count` changes the mean, but also the updates' weights.

**Cause.** A device weights its metrics before it masks them, with the capped weight of its update.

**Attempts.** Two weightings were prototyped on arrays, with 2,000 rounds of 750 devices, which is one default slice. A device's loss was 5 - 0.4 ln(count), with noise of 0.5.

| Example counts | Mean with whole counts | Today | With a factor of up to 16 | Whole counts: rounds below `min_effective_size` | One device's largest share, in 1% of the rounds |
|---|---|---|---|---|---|
| Log-normal, sigma 1, up to 512 | 3.23 | 3.61 | 3.30 | 0% | 1% |
| Log-normal, sigma 2 | 2.20 | 3.50 | 2.75 | 0% | 8% |
| Pareto, index 1 | 2.80 | 4.05 | 3.61 | 57% | 39% |

| Option | Why it was not kept |
|---|---|
| Devices use their whole count for the metrics | The key holders' `min_effective_size` covers only the update's weight. With Pareto counts one device is 39% of the mean, and servers could arrange more, which reveals its loss. |
| A second weight in the report's header, which holders check | It was thought the likely fix. With Pareto counts the holders would refuse 57% of the rounds, and at the least slice of 150 devices 91% with a sigma of 2. Installed apps cannot send it. |
| `metric_factor` follows the count of the ready report | It needs no new app, and no round fell below the minimum. Its span of 16 removes only 35% to 83% of the difference, and the dropout correction already uses that span. |

With heavy tails, the exact mean and the holders' minimum exclude each other. A cap per round that the leader derives from earlier counts, with the second weight, would fix light tails. It needs a new report in all three clients.

**Test.** `test_mean_counts_more_examples_than_an_update_does` in `tests/unit/core/secure/test_secure_metrics.py`, an expected failure.
