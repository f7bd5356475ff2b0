# Clipping that keeps an honest minority

## Problem

A tester (a model) showed that [the default clipping erased a class](bugs/adaptive-clipping-erases-rare-class.md) that 5% of the devices held.
At an optimum, the deltas of a share p of the devices cancel those of the rest, so they have up to 1 / p times their norm. The 90th percentile therefore always clipped them.
The model then fitted the majority better, whose norms fell, which lowered the clip norm and the `norm` limit again.

## Options

A logistic regression with 32 features, 2,000 devices of 64 examples and 600 per round, in process. Half of a minority device's examples are positive.
A cell is the balanced accuracy of versions 31 to 40 in one run, from zeros and from the centralized optimum.

| Rule | 0.5% | 1% | 2% | 5% | 10% |
|---|---|---|---|---|---|
| No clipping and no rejections | 79.8, 83.4 | 85.6, 87.6 | 88.2, 89.2 | 92.4, 92.5 | 94.0, 94.3 |
| Format 6 | 50.0, 65.8 | 50.0, 62.1 | 50.0, 58.0 | 50.0, 54.3 | 50.0, 75.0 |
| Clip at the `norm` limit | 50.0, 83.4 | 50.0, 87.6 | 50.0, 89.2 | 92.0, 92.6 | 94.0, 94.3 |
| That, and reject nothing | 50.0, 83.4 | 50.0, 87.6 | 88.5, 89.2 | 92.0, 92.6 | 94.0, 94.3 |
| A minimum for the limit, and the largest clip norm that keeps the mean norm within 3 Q3 | 79.8, 83.4 | 85.6, 87.6 | 88.3, 89.2 | 92.0, 92.6 | 94.0, 94.3 |
| **That, but at most the largest recent norm** | 79.8, 83.4 | 85.5, 87.5 | 88.2, 89.2 | 92.1, 92.6 | 94.0, 94.3 |

**Wrong guess: that deleting the percentile would suffice.** From zeros, the optimizer first overfits the majority. The minority then exceeds 50 Q3 and is rejected, and no later round can bring it back.
So the limit needs a minimum that does not follow the fleet. It comes from the job's first round, when all devices have similar norms.
The highest Q3 so far was rejected by reasoning: one divergence would disable the test for good. The first round's limit at the full factor of 50 would accept a 100-fold rate once the norms had halved.
With 16, the minimum was at most 29 Q3 in 40 rounds of four language models, so it changes nothing there.
In a job whose norms have fallen a hundredfold, a 100-fold fault is below that minimum. On most devices it then set the quartiles, and counted in full from its second round.
So a quarter or more of the updates above the limit without its minimum still count as [a broken build](broken-builds.md), and are clipped.
The minimum at first ignored a change of `[training]`. A tester (a model) then lowered the rate tenfold, after which a 100-fold fault passed. It now follows the change of Q3 across that round.
It also had the cube of the first round's spread, so a fault in over a quarter of that round disabled the test for good. 16 × min(Q3, 3 Q1) fixed that, but lost a minority of 0.5% in one of four runs from the optimum.
The spread now comes from the narrower half of the quartiles' range, since a fault's gap lies in only one of them.

**The fifth row failed two tests of faulty devices.** After a round without large updates, its clip norm is the `norm` limit, so a sudden fault counts in full once.
The chosen rule raises the clip norm only after it has seen a large update, and lets the margin decay by a tenth per round. In a language model the clip norm is 1.5 to 1.7 times the 90th percentile.
Twice the largest norm gained up to 1 point with 60 per round, but made a secure sum lose more small values than its test allows.

The state keeps the margin over the typical norm, and not the clip norm. With the latter, a fleet of equal devices lagged behind its falling norms for no gain.

## What it costs

Generated cases of seed 8821 with 1,000 invited, one paired run each. A cell is the accuracy of rounds 31 to 40, before and after.

| Fault | `declared-2-perceptron` | `hidden-4-lstm` |
|---|---|---|
| None | 59.48, 59.90 | 51.93, 51.61 |
| 100 times the delta on 5% | 59.87, 59.33 | 51.78, 51.86 |
| The same, without the quarter of the limit | 59.87, 58.24 | 51.78, 50.05 |
| 30 times on 5% | 59.56, **55.88** | 51.70, **47.34** |
| 10 times on 5% | 59.66, **58.21** | 52.18, **50.29** |
| 15 times on 20% | 59.34, 58.08 | 50.38, 49.01 |

Without faults, `declared-0-bigram` had 51.68 twice, and `pretrained-2-bilinear` 53.67 and 53.56. The simulated seconds were within 1%.
These runs preceded the change from a stored clip norm to a stored margin.

**A fault below the `norm` limit now costs accuracy.** It has the norms of an honest minority, and a secure round shows nothing else. Erasing a class is the worse error, and the fault's cost ends with the fault.
App versions could tell the two apart in a plain round. That was not built, because it would again erase a class that only one app version has.

A 100-fold fault is rejected, but its smallest updates pass, and they raised the clip norm to 40 times the typical one. An honest minority at 50 Q3 is at most 2% of the devices,
so more rejections than that show a fault, and the clip norm then stays below a quarter of the limit. The margin does not decay meanwhile, because an honest minority is then no longer among the reference updates.

A secure round uses 32-bit words instead of 24-bit ones if the margin would otherwise raise its error above 0.5% of the typical norm. That adds a third to its uploads.

## What remains

- [A minority above the first round's limit](bugs/tiny-minority-of-trained-model-is-rejected.md) is still rejected.
- [A class that most rounds lack](bugs/class-of-few-rounds-is-lost.md) is lost with or without clipping.
- A normalized round scales the minority down once.
- A job of format 6 takes its minimum from its first round after the upgrade. If it has already lost a class, it needs a rollback.
