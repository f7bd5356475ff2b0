# Light writers in a class of heavy ones

## Problem

With [few heavy writers](bugs/few-heavy-writers-miss-one-version.md), one version was 3.09 points behind, and the mean was about 2. We had taken that for a swing. It was a bias:
the heavy writers hold 62% of the text, and had 51% to 56% of weight × steps × clip factor, and 42% in single rounds.

Each [direction class](direction-classes.md) counts as its text, and shares that weight among its devices. The top class had about 250 heavy writers, and from 10 to 110 light ones, depending on how the alignments had drifted since the last round.
Those took up to 30% of its weight. The cap on example counts costs about another 2 points.

## Options

Single runs of `benchmarks.minorities few-heavy-writers`, which share their rounds before the classes start. A cell has the heavy writers' share in rounds 45 to 80, and the mean and worst gap of versions 71 to 80.

| Rule | Seed 1 | Seed 3 |
|---|---|---|
| Before | 51.0%; 1.87, 2.02 | 53.1%; 2.39, 2.53 |
| The two top bounds at 1.5 and 2 standard deviations | | 54.9%; 2.27, 2.61 |
| At 1.15 and 1.75 | | 55.1%; 2.23, 2.47 |
| The fit sees the capped weights, and a factor can reach 12 | | 53.8%; 2.38, 2.61 |
| The counts to the power 9/8 | 57.5%; 0.96, 1.14 | 59.0%; 1.99, 2.20 |
| That, with the bounds at 1.15 and 1.75 | 59.1%; 0.85, 1.01 | |
| **Toward the power 5/4, as far as a shortfall is measured** | 58.2%; 0.88, 1.03 | 59.6%; 1.80, 2.05 |

The miss itself did not recur in the first row, whose code had other small changes.

- Wrong guess: that the weight limit holds the heavy writers down. They need 8 times the mean, and the limit is about 10.
- Higher bounds move the errors to the heavy writers, of whom a tenth then fall into a light class. They also leave a small job's top class under 30 updates.
- The fixed power overshoots where the classes are pure. The unit tests' fleets got 60% to 61% for 57% of the text, and three assertions failed.

## Rule

`offset_mixed_classes` calls a writer heavy if its count exceeds the round's mean. It computes their share of the weight if each class counted as its text, and if it counted as the sum of its counts to the power 5/4.
The fit uses the mix of the two that gives them their share of the text, or the nearer end. Those fleets now get 54% to 56%, with pure classes as before, and with mixed ones 56% instead of 53%.

A device's own count still does not enter its weight, and the weight limit is unchanged. The effective sample size of this population falls from about 880 to 750. Formats 4 and 5 keep their fit.

## Result

At commit 3691c624, whose optimizer also publishes the average by default, one run each:

| Population | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `few-heavy-writers` | 1.95, 2.10 | 1.41, 1.70 | 1.79, 2.18 |
| `overlapping-speeds`, its first two seeds at 7a60f1c7 | 1.47, 1.59 | 1.53, 1.64 | 0.61, 0.79 |

Seed 1 is a point worse than in the table above, and no run has separated the causes. No generated case has run with this rule yet.
