# A rate that is safe from 3 to 6,000 updates

## Problem

The whitened optimizer normalizes its step, so it moves as far on noise as on signal. With a cohort of
50, a trained model fell from 55.4 to 51.6, and with a cohort of 6 to 49.7. Most first trials are of
that kind. Only dense networks had been tried.

## What a sweep of the settings showed

On the next-word model, with cohorts of 6, 50 and 300 (effective update counts of 2, 13 and 91):

- For a trained model only the rate mattered. At a cohort of 50, rates of 0.7, 0.2 and 0.05 gave 53.3,
  55.7 and 56.3 at round 20. Longer averages (`beta1` 0.85, `beta2` 0.95) and more damping were
  expected to help, and did not.
- From random parameters the full rate was as good as a lower one at every size (44.8 against 42.6 at
  a cohort of 50). So the correction belongs to fine-tuning alone.

## Options

| Option | Result |
|---|---|
| Signal-to-noise ratio from the manifest's norms | Not built. The norms include normalization statistics, a private job may not use them, and they describe the sharp directions, which the whitened step avoids. |
| Rate × `sqrt(count / 1000)` | Safe: no loss at any size. But a half-trained model (42.6) reached only 46.5 in 100 rounds with a cohort of 50. |
| The same, times a gain that follows the sign of ⟨mean delta, previous step⟩ | Safe, and 48.5 to 49.2. The new round's devices are fresh, so the sign is an unbiased test of whether the last step stopped short. It needs no new state but the gain. |
| A gain that falls as fast as it rises | On pure noise it is a random walk, and cost a trained model up to 0.4. It now falls twice as fast. |
| A cap of 14 instead of 4 times the tail | No change on the transformer, and 0.7 points on the half-trained LSTM. Not worth the larger worst case. |
| From random parameters, a longer and lower schedule for small counts | 0.8 to 2.5 points better at round 100, but 2 to 5 worse at round 30. Not kept. Lengthening it without lowering it collapsed to 11%. |

**That was too cautious for a deep pretrained model.** ResNet-18, fine-tuned on 8 × 8 digits by 4
devices, moved by 0.07% in 6 rounds: the factors for depth, count and warm-up multiply to a rate of
4e-5 in the first round. The devices' own learning rate had no effect at all. A fine-tuning step
therefore also adds a multiple of the mean delta, which follows the same sign.

| One seed, in one process | ResNet-18, round 6 | 10 | 16 | Worst loss of a trained model below, 3 updates |
|---|---|---|---|---|
| Plain averaging | 44% | 68% | 84% | |
| A fixed multiple of 1 | | | | 1.5 |
| No mean delta | 12% | 14% | 43% | 0.5 |
| **Starting at 0.4** | 21% | 72% | 94% | 0.4 |

Starting at 1 made the half-trained LSTM dip by 3.7 points instead of 2.6; its devices' rate is too
high for it, and tuned FedAvg dips by 4.0.

## The next-word model

`python -m experiments.warm_start` (at d4def0b), one seed. A cell is the accuracy at round 60, and the lowest.

| Start | Cohort | Fixed rate | Default |
|---|---|---|---|
| Trained, 55.4 | 6 | 49.8 (49.7) | 55.5 (55.3) |
| | 50 | 54.3 (51.6) | 55.6 (55.1) |
| | 400 | 56.9 (55.1) | 56.6 (55.3) |
| | 6,000 | 58.1 (55.3) | 58.0 (55.3) |
| Half-trained, 42.4 | 6 | 43.0 (40.8) | 45.2 (42.4) |
| | 50 | 48.3 (42.4) | 47.2 (42.4) |
| | 400 | 52.6 (42.4) | 51.9 (42.4) |
| | 6,000 | 57.0 (42.4) | 57.5 (42.4) |
| Random | 6, 50, 400 | 33.2, 45.6, 54.8 | 32.7, 46.0, 54.9 |

At full size from random parameters, both reach 57.6 in 50 rounds (3 seeds).

## PyTorch models

`python -m experiments.torch_models` (at d4def0b), one seed, 60 rounds. A cell is the mean accuracy of the last 5
versions, and for a pretrained start the lowest of any version. FedAvg is the best of 4 settings and
FedAdam of 5 rates, chosen *per row* on the reported figure; FedAdam's best rate ranges from 0.001 to
0.1. The CNN's rows predate the scaling of normalization statistics; three repeats with it agreed
within 1.4 points from random parameters and 0.1 otherwise.

| Model | Start | Updates | Default | Fixed rate | Tuned FedAvg | Tuned FedAdam |
|---|---|---|---|---|---|---|
| LSTM | Random | 3 | 38.2 | 37.9 | 32.7 | 36.0 |
| | | 30 | 45.0 | 44.9 | 39.1 | 42.4 |
| | | 300 | 47.4 | 47.4 | 41.2 | 45.9 |
| | 150 steps, 30.4 | 3 | 34.7 (27.8) | 34.7 (30.4) | 33.3 (26.4) | 37.6 (23.0) |
| | | 30 | 42.6 (30.6) | 39.5 (30.5) | 39.7 (26.0) | 45.3 (24.8) |
| | | 300 | 46.2 (30.6) | 42.4 (30.5) | 41.7 (30.2) | 47.6 (27.3) |
| | 2,000 steps, 47.3 | 3 | 47.0 (46.9) | 46.1 (45.1) | 46.9 (46.7) | 47.3 (47.2) |
| | | 30 | 47.2 (46.9) | 47.8 (46.7) | 47.1 (47.0) | 47.8 (44.7) |
| | | 300 | 48.4 (46.9) | 48.8 (46.9) | 47.5 (46.7) | 48.7 (36.2) |
| Transformer | Random | 3 | 25.9 | 25.4 | 23.5 | 24.5 |
| | | 30 | 29.1 | 28.6 | 26.0 | 29.5 |
| | | 300 | 32.1 | 31.3 | 27.7 | 33.3 |
| | 150 steps, 25.5 | 3 | 25.8 (25.0) | 26.3 (25.2) | 25.9 (23.0) | 27.0 (22.9) |
| | | 30 | 28.4 (25.3) | 27.6 (25.4) | 29.8 (25.0) | 38.3 (21.2) |
| | | 300 | 33.1 (25.5) | 29.5 (25.5) | 32.7 (25.2) | 41.3 (21.2) |
| | 2,000 steps, 46.5 | 3 | 46.4 (46.3) | 45.6 (45.4) | 46.2 (46.0) | 46.2 (46.1) |
| | | 30 | 46.8 (46.3) | 46.9 (46.2) | 46.5 (46.4) | 46.8 (45.1) |
| | | 300 | 47.5 (46.4) | 47.8 (46.5) | 47.0 (46.2) | 47.9 (45.8) |
| CNN with BatchNorm | Random | 3 | 74.6 | 74.1 | 68.0 | 74.7 |
| | | 30 | 87.3 | 87.0 | 85.5 | 86.7 |
| | | 300 | 90.5 | 90.6 | 89.0 | 90.5 |
| | 150 steps, 83.9 | 3 | 84.1 (82.9) | 84.4 (80.9) | 84.1 (82.9) | 84.6 (82.5) |
| | | 30 | 87.4 (83.4) | 87.8 (83.3) | 86.6 (82.1) | 88.5 (49.8) |
| | | 300 | 89.5 (83.2) | 89.8 (84.1) | 88.0 (83.1) | 90.5 (64.8) |
| | 2,000 steps, 91.5 | 3 | 91.7 (91.1) | 90.9 (88.6) | 91.6 (91.1) | 91.7 (91.0) |
| | | 30 | 91.4 (90.6) | 91.3 (90.1) | 91.6 (91.4) | 91.7 (90.0) |
| | | 300 | 92.7 (91.0) | 92.7 (90.8) | 91.8 (90.9) | 93.2 (85.7) |

Nothing diverged. The largest miss is the transformer after 150 steps, up to 10 points behind FedAdam.
It seems to be on a plateau that only large steps leave: FedAdam loses 4 points before it gains. The
gain looks one step ahead, so it never accepts such a loss, and it stayed below its cap.
