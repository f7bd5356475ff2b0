# Dropout correction without informative declarations

## Problem

Release 0.3.0 weighted and closed by declared locale and link class. Where those said little, it ended
5 to 15 points behind centralized training, and example-weighted FedAdam 1 to 4. Most of that loss
came from the early close ([close-rule.md](close-rule.md#probe-rounds)). This entry is about the rest.

## What the server can know

It sees when an update arrives, but not when a missing one would have arrived. A completion rate by
speed therefore cannot be measured, and needs an assumption: missing devices resemble the slowest
finishers. With `L` the missing share of the invitations, an update at quantile `u` of the arrival
times gets the factor `1 − L + L × h(u)`, where `h` is `(1.02 − u)^−1.5` scaled to a mean of 1. Each
stratum is then rescaled to its target share, so informative strata are not corrected twice.

Link classes test the assumption when they carry any signal: if late classes finish as often as early
ones, a regression slope near 0 removes the factor. That slope was not measured by itself.

A surrogate ranked the options before any training: the divergence KL(uniform ‖ dialect mix) of
weight × local steps, as a mean over 135 generated populations, with every finisher counted.

| Weights | Divergence | Effective sample size per update |
|---|---|---|
| Example counts | 0.234 | 0.49 |
| Strata only | 0.160 | 0.82 |
| Arrival quantile, exponent 0.5; 1; **1.5**; 2 | 0.123; 0.100; 0.098; 0.102 | 0.77; 0.60; 0.43; 0.35 |
| Arrival time to the power 1; 2; 3 | 0.116; 0.104; 0.106 | 0.71; 0.52; 0.40 |
| Quantile of the exact upload speed, exponent 1.5 | 0.094 | 0.44 |
| Exponent 1, times the square root of the example count | 0.114 | 0.45 |
| Oracle: each phone's true completion probability | 0.076 | 0.67 |

- **Upload speed gains almost nothing,** even without measurement error. A buffering proxy or a small
  model hides it, and a resumed upload has several. Arrival time is one subtraction at the shard's
  owner, and is committed with the sum.
- **The rank within a shard** would need no clock and ignore failovers. It was rejected by reasoning:
  a shard's final count varies by 4%, and the last 3% of the updates matter most.
- The first design let each stratum's own missing share ride on its late updates. A round that ran
  20% faster than the last would then have lost the correction between strata too.

## Each change by itself

`python -m experiments.dropout_variants 'FAMILY-*'` has the arms. Each family has 5 cases of seed 1,
with 6,000 invited. A cell is the change of the mean accuracy of versions 51 to 60. Single runs of the
LSTM, residual and transformer models vary by about 0.4.

With the `whitened` optimizer, relative to 580a563 (example cap 8, boost 3, no step counts):

| Change | `declared` | `hidden` | `slow-text` | `rare` | `fast` | `mcar` |
|---|---|---|---|---|---|---|
| All rules of 0.3.0 | +0.04 | −2.03 | −5.57 | −6.45 | −2.07 | −0.59 |
| No arrival factor | +0.13 | −0.21 | −0.15 | −2.11 | −0.81 | +0.07 |
| Exponent 1 | +0.07 | +0.20 | +0.11 | −0.56 | −0.17 | +0.05 |
| 1.05 instead of 1.02 | +0.03 | +0.26 | −0.04 | −0.30 | −0.05 | 0.00 |
| Example cap 4 | +0.07 | +0.16 | −0.14 | 0.00 | +0.05 | −0.06 |
| Example cap 1 | +0.07 | +0.06 | −0.13 | 0.00 | −0.01 | 0.00 |
| No short rounds | +0.06 | +0.14 | +0.07 | +0.05 | −0.09 | +0.10 |
| Example weights and the full deadline | −1.74 | −0.02 | −0.09 | −0.28 | −2.45 | −0.07 |

The exponent 1.5 was kept because too little correction costs more than too much.

**A high example cap is right only by accident,** when the slow phones hold just enough extra text.
On top of the correction, a cap of 512 lost 1.1 and 1.7 points on two `slow-text` cases. The arrival
factor cost `slow-writers` 0.3 points, and a cap of 4 gained 0.4 there. A cap of 1 gained 0.7, but
lost up to 0.9 on single cases.

## Step counts

A phone with more text takes more steps, so where slow phones hold more text the arrival factor raised
them a second time: in `slow-text-4` the fastest quarter of the dialects had 27% of its fair share.
The server estimates steps from the example count, and lists them in the manifest. With the
`adaptive` optimizer of 62ecb8e:

| Change | `slow-text` | `rare` | `slow-writers` |
|---|---|---|---|
| Each arrival class divided by the square root of its mean steps | +0.46 | −0.09 | +0.16 |
| **`L` lowered by the ratio of late updates' steps to the mean** | +0.26 | −0.03 | +0.04 |
| That, and the cap of 4 | +0.30 | −0.03 | +0.64 |
| **Those, and each stratum divided by the square root of its mean steps** | | | +1.75 |

The single ratio was chosen over the classes because it is one number of state and costs `rare` less.
The estimate is wrong for an application that always takes the same number of steps. In the surrogate
a full division then raised the divergence from 0.080 to 0.107, and a square root to 0.087. A private
job uses neither step counts nor arrival times in a weight, since both depend on a device's data.

## Result

At 16f8571, `slow-writers` ends at 56.2 instead of 55.0, and its lowest dialect at 48.4 instead of
43.6 (3 seeds, new optimizer included). On 40 cases of seed 78, which informed nothing, the defaults
are on average 0.94 points ahead of example weights with the same optimizer, in rounds of 41 s instead
of 155. They are at most 0.39 behind on 39 cases, and 1.75 behind on `aliases-4`.

Where neither speed nor any declaration predicts dropout (`hidden-0` of seed 1), the factor only adds
variance, and cost 1.2 points. Nothing that the server sees tells this case from the others.

If devices are later given work in proportion to their speed, arrival times will no longer differ. The
owner must then record the time scaled to the full work, and the close rule the real time.
