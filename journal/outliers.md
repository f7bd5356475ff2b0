# Rejecting the updates of faulty devices

The clipping below is that of formats 3 to 6. [Its replacement](minority-clipping.md) keeps an honest minority, and bounds a fault less tightly.

## The problem

With 1% of the phones uploading their trained weights, 0.3.0's benchmark ended at 3 to 6% instead of 56%.
Clipping bounded each such update, but they all point one way in every round, while honest deltas mostly
cancel. The first round was not even clipped, since its clip norm is the configured 100.

A verdict has to be final when the body arrives, and equal at every owner of the shard. It may therefore
depend only on the update, the base model and the plan. That excludes medians, trimmed means and running
statistics of the current round.

## What separates the faults

Honest updates in the accuracy benchmark and in generated cases, with 0.3.0's optimizer:

| Statistic | Honest | Faulty |
|---|---|---|
| Largest norm over the third quartile | Mostly 1.3 to 4; 13 for an LSTM initialized with deviation 1 | About 80 for a 100-fold delta. Weights have under 2 in that LSTM, so no norm limit finds them. |
| Density (L1 / (√n L2)) | 0.03 to 0.62 by architecture, with quartiles about 0.1 apart or less | 0.80 for Gaussian noise of any scale |
| Projection on the base model | Within 0.001 of 0 in the accuracy benchmark | 1 for weights |

The density costs one more addition in the pass that computes the norm. The projection needs a pass over
the base, but only for an update whose norm is 0.75 to 3 times the model's. Validating and adding an
update of 2,097,152 values, median of 3 alternating runs (`580a563` against `7d7adf7`, AMD EPYC):

| Encoding | Before, ms | After, ms | Worst run after, ms |
|---|---|---|---|
| float32 | 1.26 | 1.35 | 1.37 |
| int8 | 1.69 | 1.90 | 1.97 |
| int4 | 2.41 | 2.49 | 2.82 |

An aggregator also keeps one float32 copy of the base model per open round.

## A round without history

| Option | Assessment (only the last was built) |
|---|---|
| One sum per norm range, combined at the seal | Multiplies memory and checkpoint traffic |
| Abandon the first attempt if it had outliers | Discards a round with a quorum, and lets an abandoned upload affect the model |
| A limit relative to the model's norm | Honest deltas are 0.004 to 3 times the model |
| **Scale every update to one norm, and restore the magnitude at publication** | No state and no lost round; exact for parallel deltas |

## Results

Seed 1 of the generated cases, 60 rounds, 5% faulty phones, the `adaptive` optimizer of `2e33c11`. The cost
is the fall in the mean accuracy of the last 10 versions, in points.
`python -m experiments.outlier_rules 1 '*' none,weights,noise,flipped,scaled default 8`:

| Fault, 40 cases | Mean | Lowest | Highest | Cases over 0.5 |
|---|---|---|---|---|
| Weights | −0.01 | −0.62 | 0.68 | 1 |
| Noise | 0.00 | −0.95 | 0.51 | 1 |
| Flipped sign | 0.08 | −0.30 | 1.10 | 2 |
| 100-fold delta | −0.04 | −1.15 | 0.39 | 0 |

**The goal of 0.5 is missed in 4 of 160 runs.** The negative costs show how much two runs of one case
differ by chance. The highest cases were therefore repeated with other cohorts:

| Case and fault | First run | Other cohorts | Their mean |
|---|---|---|---|
| `scale-0-transformer`, weights | 0.68 | 0.37, 0.83, 0.07, 0.20, 0.17 | 0.33 |
| `pretrained-3-transformer`, flipped | 1.10 | −0.36, 0.58, 0.72 | 0.31 |
| `scale-2-perceptron`, flipped | 0.57 | 0.52, 0.09, −0.38, −0.03, 0.15 | 0.07 |
| `slow-text-2-perceptron`, flipped | 0.50 | 0.41, 0.23, 0.23, 0.12, 0.10 | 0.22 |

A flipped sign has a real cost: it removes a tenth of the mean and none of the variance. No test for it was
built. It would compare each update with the previous mean, and a small dialect's honest updates can oppose
that mean too.

Each part alone, on the 10 cases `slow-text-*` and `pretrained-*`, against the full rule without faults:

| Rule | Fault | Mean cost | Highest |
|---|---|---|---|
| Clipping only | Weights | 35.4 | 54.0 |
| Clipping only | Noise | 1.33 | 9.97 |
| Clipping only | 100-fold delta | −0.15 | 0.26 |
| No density test | Noise with the honest norm | 1.43 | 11.1 (LoRA) |
| No normalization | Noise with 100 times the honest norm | 0.05 | 0.61 |
| Full rule, rollback at round 50 (against the same without faults) | The same noise | 0.00 | 0.78; lowest −0.52 |

The weights and density tests give all of the measurable gain. Clipping already handles a 100-fold delta, so
the norm test only tells the device and the operator. That is why its limit is a generous 20 times the third
quartile ([50 in format 4](large-lstm.md#what-the-runs-found)). Normalization gains nothing measurable either, probably because this optimizer's first step is
small. It stays because it bounds the first round for every optimizer.

## The cost to honest devices

- Without faults, 8 of 8.1 million updates in the 40 cases were rejected, all by norm in `scale-4-lstm`. The
  smallest distance of an honest density from its limit was 0.037.
- Turning the rule off gains 0.06 points on the 10 cases, and 0.13 in the lowest dialect. Turning off only
  normalization gives the same runs. Turning adaptive clipping off too gains 0.07 and 0.30.
- In 30 rounds of three `slow-text` cases, clipping kept 98 to 99% of the delta of the tenth of the phones
  with the most text, and 95 to 97% in the most clipped dialect.

## Mistakes

- The first weights test was ‖delta − base‖ < ‖base‖ / 2 (`7d7adf7`). In `scale-4-lstm`, the first deltas are
  half as large as the model, so some weights passed: 50.3% against 53.6% with 0.3.0's optimizer. The
  projection gave 54.1%.
- A model that starts at zero equals its first delta, and three honest devices lost their second attempt.
  The weights test now also needs 1.5 times the previous third quartile, in rounds of every size.
- The in-process loop closed a round at a quorum that included rejected updates, and abandoned up to 7 of 60
  attempts. A cluster counts only committed updates, and the loop now does too.
- An empty `outlier_counts` in a shard head stopped the commits of 0.3.0's aggregators. It is now omitted.

## Private jobs

Limits from the previous round would let one device's data decide whether others count, which the
sensitivity bound does not cover. A private job therefore has only the weights test, which reads the
update and a published model. Its fixed clip norm bounds the other faults; their cost was not measured.

## The weights test turned itself off

After a change of optimizer at version 40, 36 of 120 devices sent weights, and were still counted 30 attempts
later. There were two faults. The relaxation for a model near zero was tied to the optimizer's step count,
which an upgrade, a rollback and a new `kind` all reset. The relaxed round then took the third quartile of
all norms, so the norm of the weights became ordinary, and stayed so.

| Measure of age | Why not |
|---|---|
| The version | After a rollback to version 0, an honest fleet would be refused for good |
| Steps since version 0 or a rollback to it | A pretrained model would still accept weights in its first 15 steps |
| **The same, only if version 0 was within 16 times its first step** | Chosen: `Manifest.model_age` |

A relaxed round now takes its limits from the updates that the test would have accepted. If those are under
a tenth, it takes all, because a whole honest fleet can equal a young model. So a young model can still take
in weights for up to 15 steps, and a fleet in which nearly all devices start to send them then is not detected.
