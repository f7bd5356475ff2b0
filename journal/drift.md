# Drift correction: a step budget and a proximal term

## Problem

Local steps pull each phone's model toward its own dialect. Phones keep no state, so SCAFFOLD's
per-client control variates are not available.

## Measurements

`python -m experiments.drift_correction`: default server recipe, 1,500 invited, validation users,
mean of two seeds and of the three rounds up to the one named. Light training is at most 4 steps of
one epoch; heavy training is at most 16 steps of 4 epochs. Bytes are multiples of the encoded model.

| Correction | Down / up | Light, round 30 | Light, round 40 | Heavy, round 30 | Heavy, round 40 |
|---|---|---|---|---|---|
| None | 1 / 1 | 56.04 | 56.32 | 55.53 | 56.00 |
| **Proximal, mu 0.1** | 1 / 1 | 55.77 | 56.32 | 55.42 | 55.94 |
| Proximal, mu 1 | 1 / 1 | 55.95 | 56.39 | 54.94 | 55.44 |
| SCAFFOLD per stratum | 2 / 1 | 55.69 | 56.17 | 55.54 | 56.12 |
| Mime-style, with the last round's mean gradient | 2 / 2 | 55.24 | 55.70 | 55.07 | 55.67 |

Differences under about 0.2 are noise. Heavy training costs 0.3 points, and no correction recovers
them. The control variates are one round old, and the server's step is large, which is the likely
reason. Prototype results with server Adam agree: 56.8 with no correction, with the proximal term and
with per-region variates, and 56.9 with Mime's term from an extra round trip; with four epochs 55.7,
55.5 and 55.8 for the first three.

## Decision

Every assignment carries `max_step_count = 4`. That keeps a device out of the heavy regime and bounds
its training time: a phone with 512 examples needs up to 100 s. It was expected to shorten rounds and
did not. With one epoch and no budget, the early close leaves out 70 more phones per round, and the
accuracy is the same (57.69 against 57.60). The proximal term is on at
0.1. It gained nothing here, but it costs no bytes and no accuracy, and it bounds the drift of a
device that ignores the step budget.

Control variates are not in the protocol. They would double the download, which is most of a round's
time, and the per-stratum form needs one accumulator per stratum.
