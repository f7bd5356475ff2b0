# Server optimizer: whitened steps, relative to each tensor

## Problem

Time to target is rounds times round time. With its dropout corrected, server Adam needed 36 rounds
in a prototype, and its rate did not transfer: 0.2 suited 43,584 parameters, and 0.02 to 0.06 suited
2 million. A round averages about 130,000 examples, so its mean delta is nearly a full gradient.
Conditioning limits progress more than noise does.

## Prototype results

These come from a throwaway simulator with a different draw of the language (baseline 57.5).

| Optimizer | Accuracy at round 100 | Rounds to within 3 points |
|---|---|---|
| FedAvg / with a tuned server rate | 34.1 / 40.7 | never |
| Momentum / Nesterov | 49.0 / 49.8 | never |
| Adam with the usual beta1 0.9 and epsilon 1e-3 | 47.1 | never |
| Adam, beta1 0.7, beta2 0.9 | 56.8 | 36 |
| Yogi | 56.7 | 33 |
| Muon-like | 56.1 | 64 |
| One-sided SOAP | 56.8 | 30 |

## Search over families

`python -m experiments.optimizer_search` trains on exact gradients of 65,000 examples per round. Each
family got 128 configurations from the same evolutionary search, on validation users. The first
search scored round 16, and the second (`--rounds 24`) scored round 24.

| Family | Scored at | Round 8 | Round 16 | Round 24 |
|---|---|---|---|---|
| Momentum | 16 | 15.8 | 24.6 | 30.1 |
| Adam | 16 | 37.9 | 47.9 | 51.1 |
| Yogi | 16 | 37.2 | 47.1 | 50.0 |
| Adam, one rate per tensor | 16 | 41.4 | 50.0 | 53.1 |
| Muon, one rate per tensor | 16 | 36.8 | 47.6 | 49.3 |
| Muon with row normalization, same | 16 | 42.8 | 52.6 | 53.7 |
| One-sided SOAP, same | 16 | 41.8 | 51.8 | 53.4 |
| Kronecker factors (diagonal and full), same | 16 | 45.4 | 52.9 | 53.9 |
| Whitening, then Adam per row, same | 16 | 48.8 | 52.5 | 53.6 |
| Whitening by the plain inverse, same | 24 | 48.2 | 51.4 | 54.0 |
| Adam, step relative to the tensor's RMS | 24 | 40.4 | 49.8 | 53.6 |
| **Whitening by the plain inverse, relative step** | 24 | 44.6 | 50.5 | **55.1** |

- The relative step and the whitening each gain by themselves. The relative step also replaces three
  tuned per-tensor rates with none.
- Muon fails because rare words need their rows normalized; with that, it matches the others.
- K-FAC with true activation statistics, which phones would have to upload, was expected to be far
  better. A throwaway version reached 53.0 at round 16 and 54.0 at round 24 (112 configurations,
  scored at round 20). What is slow after 50% is finding features, not conditioning.
- The search moved the exponent of the whitening from 0.5 to between 0.78 and 0.96. The plain
  inverse needs no eigendecomposition, which matters because `rookfl verify` cannot use LAPACK.
- Weight decay of 0, 0.05 and 0.12 times the rate gave 57.09, 57.03 and 56.97 with real phones. It
  was removed; it would also have shrunk frozen tensors.

With real phones, dropout and encodings, replacing the default by the controls' tuned Adam and
nothing else raises the rounds to target from 22 to 32
([ablations](accuracy-benchmark.md#each-part-by-itself)).

## Transfer

The same settings at 600 invited, mean of rounds 28 to 32, one seed: 54.2 with 43,584 parameters and
56.4 with 2,084,864. Halving the rate for the large model gave 54.9.

`python -m experiments.other_models` runs the defaults on regressions and classifiers that they were
not tuned on. It found one failure. The loss of a 7-layer classifier rose from 2.7 to 838 by round
10, because relative changes add up over layers. Dividing the rate by a third of the number of
matrices fixed that. The table is from that time, when the rate was 0.6.

| Loss at round 30 | Default | Default without the division | Adam 0.03 | Adam 0.2 |
|---|---|---|---|---|
| Linear regression from zero, large weights | 0.050 | same | 0.94 | 0.63 |
| Logistic regression | 0.70 | same | 0.96 | 0.71 |
| 2-layer classifier | 0.33 | same | 0.45 | 0.34 |
| 7-layer classifier | 0.50 | 1.7 | 0.89 | 1.54 |
| 7-layer regression | 0.16 | 0.69 | 0.31 | 0.82 |

[adaptive-rate.md](adaptive-rate.md) has recurrent, convolutional and attention models.

## Schedule

A linear decay over 27 rounds does most of the work. The tail decays with the inverse square root of
the version, so a run needs no known end. Tail fractions of 0.05, 0.1 and 0.2 ended 80 rounds at
57.7, 57.8 and 57.7, but 0.2 let one late version fall to 55.4, below the target. The search chose
0.07. It also drove the warm-up to one round, so there is none.

## Cost

One step on 2,084,864 parameters takes 75 ms of one core, and Adam's takes 79 ms. The state is about
the model's size, half of Adam's. The loops have a fixed order and no fast-math; a test pins a step's
digest, which is the same with AVX-512 and with `NUMBA_CPU_NAME=generic`.

## Trained initial models

The first version of the defaults destroyed a trained model, which is the usual start in production.
`python -m experiments.warm_start` (at d4def0b) pretrains with Adam and then runs 40 rounds (one seed).

| Initial model | Invited | Schedule | Version 0 | Lowest | Round 40 |
|---|---|---|---|---|---|
| Trained | 1,500 | From scratch | 55.2 | 8.1 | 41.2 |
| Trained | 1,500 | Default | 55.2 | 55.2 | 56.5 |
| Half-trained | 1,500 | Default | 42.4 | 42.4 | 52.5 |
| Trained | 50 | Default | 55.2 | 51.9 | 52.3 |
| Random | 50 | Default | 0.0 | 0.0 | 40.9 |

Options, of which only the last was built:

- A small default rate. From scratch, a rate of 0.03 is slower than Adam on most of the models above.
- A rate that follows the signal-to-noise ratio of the mean delta. A model that was trained on other
  data has a strong signal too, and a large step creates the signal that would justify the next.
- **Test version 0 for randomness.** The columns of a randomly initialized matrix are uncorrelated,
  and training correlates them. The test needs no update, so it does not depend on the cohort or the
  data. A trained model gets only the tail's rate, which is what a run from scratch uses once it is
  trained. A false alarm costs speed. A miss (tiny matrices, vectors only, very little training)
  costs what the model had learned, and `fine_tune = true` prevents it.

With 30 updates per round, noise still cost a trained model 3 points;
[adaptive-rate.md](adaptive-rate.md) has the fix.

## Plugins

A plugin is named by an entry point. An import path in the configuration would let anyone with the
operator token run any importable callable on the coordinators. The class is created anew for each
step, so nothing but the stored state can carry over a failover. It runs in the coordinator's process:
a subprocess would also contain a hang or a segmentation fault, but would copy the model twice per
round, and whoever installs a package there is trusted already. Every exception, `SystemExit`
included, abandons only the round. Otherwise each coordinator in turn would become the leader, repeat
the sealed round's step, and exit.
