# A secure evaluation's overall means were not corrected for interruptions

Status: fixed

An independent tester (a model) interrupted 70% of one of two equal locales before the baseline. The overall difference was -0.140 [-0.144, -0.135] instead of +0.25 (2 of 2 runs).

**Cause.** A slice's scale divided its invitations by the weights of all reports, but its sums have only the devices with both values.

**Fix.** The divisor omits the interrupted reports. Their weight is not a word of its own. Without noise it is their share of the weight that the valid reports lack.
With noise it is their count times the mean weight, because the weight word has four times the noise. That count's noise enters the interval.

**Cost and limits.** A private interval is wider if interruptions are frequent. A private mean is only partly corrected if the interrupted devices of a locale have other weights than the rest.
An invalid baseline counts as an interruption, since both have the same word.

**Test.** The two tests `test_masked_means_represent_interrupted_devices*` in `tests/unit/core/quality/test_inexact_scores.py`.
