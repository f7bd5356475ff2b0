# The accuracy benchmark: a fair comparison, and each part's gain

## Problem

A prototype showed that an easy test proves nothing. Plain FedAvg fails even without dropout (34.1
against 57.5), and two half-corrected systems pass the 3-point bound on the mean. The prototype also
tuned on its test set. The benchmark needs tuned controls, separate validation users, and the worst
dialect beside the mean.

## Design

- **One process, real `core` functions.** Plans, weights, the accumulator, the close rule, cohort growth
  and publication are the cluster's. Local SGD and stochastic rounding are Numba copies that tests
  compare with the simulator's and the SDK's. The copy takes 0.06 ms per step, and a first version
  that passed array views to its helpers took 0.16 ms. A full round costs about 1 s of one core.
- **Dropout is drawn before any transfer**, so it is 40.06% for every recipe and encoding.
- **The baseline** is AdamW for 60,000 steps of 1,024 examples from a pool of 8 million. Validation
  accuracy at rates 0.003, 0.01 and 0.03 was 58.62, 58.68 and 58.70 on the pooled mix, and 58.75,
  58.85 and 58.83 on the balanced mix. A tenth of the steps gives 58.54, so it has converged.
- **The controls get more than their papers give them:** a tuned server rate with momentum or a
  schedule, and a tuned limit on local steps, which also caps their example weights.

## Tuning effort

`python -m experiments.tune_recipes` runs the same search, 64 configurations, for every recipe, on
validation users and on seeds that the reported runs do not use.

| Recipe | Search at cohort | Further configurations at 6,000 |
|---|---|---|
| Defaults | 6,000 | About 70, and 18 close rules compared by timing alone |
| FedAdam, deadline | 6,000 | 7 |
| The same, with encodings | The search above | 12 |
| FedAdam, first 3,000 | 600 | 5 |
| FedAvg and FedProx, each close rule | 600 | None; they end 1.8 points or more below the target |

The effort is not equal in one respect. The default optimizer is the winner among 12 families of 128
configurations each ([server-optimizer.md](server-optimizer.md)); Adam is one of them.

The search gave FedAdam a high final rate and a deadline near 100 s. On a second seed, late dips then
delayed "reached and kept" to round 69 or beyond. A lower final rate and 125 s gave 36 and 40 rounds,
and the benchmark uses those. FedAdam with the first 3,000 misses the target by only 0.7 points and is
still improving at round 100, so a much longer run may pass on the mean. Its worst dialect is 18 down.

## Each part by itself

`python -m experiments.recipe_ablations default float32 adam no- close --seeds 2 --attempts 50`, on
validation users (baseline 58.85). The table predates the locale boost, the lower example cap and the
short rounds; [target-mix.md](target-mix.md) and [close-rule.md](close-rule.md) give their own gains.

| Change from the defaults | Accuracy | Worst dialect's gap | Rounds | Round (s) | Time to target (s) |
|---|---|---|---|---|---|
| None | 57.60 | 5.7 | 22 | 43 | 976 |
| float32 in both directions | 57.65 | 5.4 | 21 | 155 | 3,255 |
| The controls' tuned Adam | 57.37 | 5.8 | 32 | 43 | 1,409 |
| No dropout correction | 56.89 | 9.2 | 24 | 43 | 1,019 |
| No adaptive clipping | 57.57 | 5.6 | 22 | 43 | 955 |
| No step budget | 57.69 | 5.4 | 21 | 43 | 904 |
| Close at the first 3,000 | 56.50 | 9.7 | 37 | 19 | 695 |
| Close at a tuned deadline of 25 s | 57.51 | 5.5 | 23 | 30 | 690 |
| Close at the default deadline of 150 s | 57.68 | 5.6 | 22 | 155 | 3,410 |

The encodings gain 3.3 times, together with the early close that turns them into shorter rounds, and
the optimizer 1.4 times. The correction buys accuracy and not time.
Clipping and the step budget gain nothing here; they bound what one device can do. A deadline that is
tuned to this population beats the early close by 1.4 times, and
[close-rule.md](close-rule.md) says why it is not the default. With float32 the early close never
fires, because the slowest links deliver until the deadline.

## The worst dialect

The goal was a gap of 3 points, and the first result was 5.4. The largest gaps were mostly on small,
well-connected dialects, so dropout was not the cause: counting every finisher left 5.6 at round 60.

- The population has 35% of its phones in the six slowest dialects and 20% in the six fastest, while
  the baseline weights them equally. Centralized training on the pooled mix is 3.2 to 4.5 points behind
  on its worst dialect, depending on its rate.
- The gap is a maximum over 24 noisy differences. Balanced baselines at two rates differ by up to 1.4.
- Rare dialects are learned last. With the first close rule, the validation gap was 4.0 at round 100 and
  3.5 at round 250, where the mean was 0.66 below the baseline.

Raising the small locales brought it to 3.4 ([target-mix.md](target-mix.md)).

## A second search of the optimizer's settings

With the locale boost and short rounds, 13 changes of the rate, the decay, the tail, the moments and
the damping (3 seeds each) reached the target in 645 to 804 s, and the defaults in 645 and 688 s in
two runs on different processors. None was adopted.

## The held-out scenario that does worst

`slow-writers` keeps the promise, but needs 64 rounds. Its dialects' median phones hold from 3 to 132
examples. With the defaults, the eight dialects with the least text are 7 to 10 points behind at round
50, and those with the most are up to 3.7 *ahead*. One seed, not used to choose any default:

| Change | Accuracy at round 50 | Worst dialect's gap | Rounds to target |
|---|---|---|---|
| None | 55.12 | 9.9 | 64 |
| No short rounds | 55.21 | 10.2 | over 50 |
| `max_example_count = 1` | 55.60 | 7.6 | 36 |
| That, and `max_step_count = 1` | 55.75 | 4.9 | 35 |

So the cause is not dropout. A phone with more text counts more, through its weight and through its
number of steps, while the test weights dialects equally. Dividing each delta by its step count, as
FedNova does, might remove the second part and keep the steps; it was not tried.

## The baseline of the 8 MB model

`python -m experiments.large_baseline`: 6,000 steps on the balanced mix at rates 0.001, 0.003 and 0.01
gave 58.94, 59.15 and 59.06 on validation users. The best scores 58.49 on the test users. It has a tenth
of the small baseline's steps; more could add at most 0.7 points, the distance to the best predictor.

## Agreement with the cluster

Without short rounds, the cluster and the single process gave 55.84 and 55.93 at version 28, in rounds
of 46.4 and 43.6 s. With them they gave 56.53 and 56.08 at version 30, in 40.1 and 33.7 s. That run
shared saturated cores. Its rounds closed later and counted 42 more updates each, which may explain
some of the difference; it was not repeated on an idle machine. So the time to target of the main
table is a virtual-clock figure that this run exceeds by a fifth per round.

## At equal encoding

`--quick` omitted the encoded control, so its plot credited the recipe with the gain of the encodings. With that control and
two seeds, the defaults reach the target 14.6 times sooner than FedAdam in float32 (360 s against 5,265), and 4.3 times sooner than
FedAdam with `int8` downloads and `int4` uploads (1,534 s). The encoded control has no prefetch, differences or sampled rows. Its
seeds need 42 and 57 rounds, because it hovers near the target. The baseline scored 58.35 in this run and 58.27 in the previous one; the
cause of that difference was not examined. `--plot docs/accuracy.png` draws the manual's figure.
