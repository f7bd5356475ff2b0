# Devices report how often they are interrupted

## Problem

Where the speeds of a group that drops out [overlap](bugs/overlapping-speeds-hide-dropout.md) those of one that does not, no weight by speed separates them.
The group had 54% of the weight for 60% of the text, its labels were nearly tied, and single versions were over 3 points behind.
The server has no history of a device, which is invited about once in two days. The device has its own.

## The rule

A ready report may have `interruption_rate`. Its quantile class is one more feature of the [completion model](measured-weights.md), so only what the class has
predicted in earlier rounds counts. A false rate gains what a false speed does, within the same weight limit. A private job ignores it, because longer training is interrupted more often.

`PersistentDevice` and the Kotlin client measure it. A call that waits or works is stored as interrupted, and as complete when it returns, so a killed process counts too.
A call that returns at once says nothing about idle periods, and is left out. The rate is that of the last 4 to 16 calls. The JavaScript client has no scheduler, so its app sets the value.

## What a simulated phone knew

Each phone had from 0 to 16 earlier periods, and reported nothing with fewer than 4. A period was cut short with the probability 0.7 × its dropout rate + 0.3 × a uniform
number of its own. **That relation is an assumption; no real phone has been measured.** The gain depends on it, as these runs without training show:

| Report | The weight of the groups with 60% of the text, rounds 3 to 7 | Bytes of the plan |
|---|---|---|
| None | 54.4% | 57,000 |
| **As above** | 55.9% | 122,000 |
| 16 periods at the exact dropout rate | 59.3% | 123,000 |
| The exact rate, as a control | 60.7% | 89,000 |

We had expected the noisy report to restore most of the missing share. It restores a quarter, which is enough to leave the tie.

## Options

The population has two locales. In one, 62% of the fast phones drop out and 8% of the slow ones, and in the other the reverse. A cell is the mean and the worst gap of versions 71 to 80,
on the virtual clock with the optimizer of d4def0b. The longer average starts at round 31.

| | First seed | Second | Third | Their weighted steps |
|---|---|---|---|---|
| d4def0b | 1.89, **3.19** | 1.50, 2.97 | 2.15, **3.68** | 54% |
| A moving average twice as long, that is 95% of a late version | 1.73, 2.79 | 1.44, 2.27 | 2.05, 2.86 | 54% |
| **Interruption rates alone** | 1.09, 2.20 | 1.04, 1.62 | 1.46, 2.56 | 55% |

With the optimizer of 6129211d, and the longer average phased in from round 30 to 50:

| | First seed | Second | Third | Pooled gap of `slow-text-1-lstm`, seed 4409, round 60 |
|---|---|---|---|---|
| Neither | 1.65, 2.93 | 1.35, 2.65 | 2.18, **4.06** | 8.20 |
| The longer average alone | 1.72, 2.58 | 1.46, 2.45 | 1.93, 2.76 | 8.79 |
| **Interruption rates alone** | 1.07, 2.13 | 0.85, 1.56 | 1.40, 2.44 | |

The longer average passes too, and needs nothing of the apps. But it only damps the swings, and it costs a deep model that is still learning 0.6 points, in one run.
So it is not the default, and a fleet whose apps report no rate can still miss by a point. Lengthening the average only once the loss has levelled off might avoid that cost, and was not tried.
It was `_LATE_AVERAGE_FRACTION = 0.95` in `core/optimizers/adaptive.py`, with the average's weight halved.

## Cost

More cells double the plan, and a `device_class` has 32 bits, [which the largest cohort needs](bugs/interruption-rates-overflow-the-plan.md). A persistent call writes its state once more in Python, and twice in Kotlin.
A fleet that reports no rate has the weights of format 5. Some of the fault test's phones report one.

## The simulator's phones

They now report as [above](#what-a-simulated-phone-knew), on a cluster and on the virtual clock. The earlier periods are drawn after everything else, so no other behaviour of a phone changed.
The population of the tables above then has mean and worst gaps of 1.16, 2.17; 0.75, 1.27; and 1.14, 2.09.

`python -m benchmarks.minorities` rebuilds it, and [the few heavy writers](weight-quorum.md), from the generality benchmark's parts. Seeds 1 to 3, versions 71 to 80:

| Population | Mean and worst gap, by seed | With `--omit-interruption-rate` |
|---|---|---|
| `overlapping-speeds` | 1.04, 1.28; 1.61, 1.81; 0.56, 0.74 | 1.43, 1.61; 1.82, 1.94; 0.77, 0.83 |
| `few-heavy-writers` | 2.07, 2.56; 1.60, 1.89; 2.21, 2.45 | Not run |

Its language has no near ties, so it shows the gain but not the miss of 4 points. With a tenth of each group in the middle tier instead of 30%, the mean gaps were 0.77, 0.96 and 0.46 against 0.88, 1.36 and 0.68.
