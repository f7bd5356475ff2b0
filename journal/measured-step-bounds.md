# A step exceeds the devices' own only where it was measured to be too short

## Problem

Format 5 bounded each value's step by A = 10 × √(update count) times its mean delta, unless the model seemed untrained. Three rules guessed that, from the metrics, the correlation of
columns, the size of weights and the norm of the first step. A wrong "trained" [stalled small random weights](bugs/small-random-weights-never-learn.md), and a right one [slowed fine-tuning](bugs/step-bounds-slow-fine-tuning.md).

## Rule

With d as a value's mean delta less its [penalty](device-penalties.md):

1. Every step is at most `rate × gain × (2 × min(row RMS, column RMS) + A × |d|)`.
2. It is also at most `A × |d|`, unless the tensor's agreement has once exceeded 0.5 and every slice through the value has grown.
   A slice has grown if the moving sum (factor 0.7) of `max(p, 0.02 p)` is at least 0, where p is the raw mean delta times the parameter.
   The value also needs [evidence of its own](bugs/scattered-unused-values-are-erased.md), which was added after the runs below.
3. A chance-level start with uncorrelated columns presets both conditions. A miss only delays training by a few rounds.

The bounds on the rate, the gain and the scale are gone, and so is `Manifest.starts_untrained`.

## Results

Single runs of in-process rounds of `benchmarks.generality`, as the mean accuracy of versions 56 to 60. The prototype had format 5's penalty fits, and these devices have no penalty.

| Case | Format 5 | Prototype | Format 6, `--omit-link-class` |
|---|---|---|---|
| 8821 pretrained-3-transformer | 42.3 | 50.0 | 49.5 |
| The same at round 180 (centralized 53.4) | 49.4 | 52.5 | |
| 8821 scale-0; scale-1; scale-2 | 50.9; 57.1; 46.4 | 51.1; 57.0; 47.9 | 51.2; 56.8; not run |
| 8821 tiers-0; pretrained-0; converged-4 | 46.9; 52.4; 61.4 | 47.2; 52.4; 61.4 | |
| 4409 pretrained-2; pretrained-4; converged-0 | 55.0; 56.3; 58.1 | 56.5; 56.4; 58.1 | |
| Held out: 7331 scale-0; scale-1; hidden-2 | 52.0; 53.6; 61.8 | 52.0; 53.4; 61.8 | |
| Held out: pretrained-0; -1; -2 | 51.5; 62.1; 52.9 | 52.2; 62.2; 53.0 | |
| Accuracy benchmark, rounds to 55.35, four seeds | 28, 33, 28, 30 | 30, 30, 29, 29 | |
| Small text LSTM, rounds to 15.44 | 18 | 20 | |

With one pooled gradient per round and no reported metrics, the prototype took `scale-1-lstm` from 6.3 to 56.5, and an LSTM at 1/50 of its device rate from 11.4 to 45.5 (two seeds each).

## Costs, measured on the prototype

- Trained weights near 1e-4 fall 1.1 to 3.2 points below their best version, where format 5 lost at most 0.5. When mistuned, they gain about 8 points instead of 1 to 8.
- A held-out LoRA case dipped 1.0 below its start.
- Small initializations that format 5 detected start slower: 21.9 against 34.2 at round 10, and within 0.4 by round 30.
- A rollback loses the preset of item 3.

## Rejected variants, on pooled gradients or unit tests

| Variant | Result |
|---|---|
| The amplification grows 4 to 8 times per round, without item 1 | Tiny trained weights fall 29 to 33 points |
| Signs replace the penalty fits | 19 of 128 tests fail, because narrow trained rows also only shrink |
| A backoff at an agreement below 0; −0.5; −1 | pretrained-3 reaches 43.1; 45.5; 50.1 against 49.4, and the last costs a low-rate LSTM 2.2 |
| Keeping the bound on the scale | scale-1 without metrics reaches 35.0 |
| A relative factor of 1; 3 | scale-1 has 34.5 against 49.1 at round 25; a transformer 50.4 against 53.4 |
| The mean of the tensors' agreements | No gain |

## Upgrade

`core/legacy/optimizer_state.py` keeps the moments and the rate. A tensor that had no bounds is preset as in item 3, and any other is measured from then on.
A job from format 2 with a customized `whitened` optimizer ran `RelativeStepOptimizer` up to format 5. It restarts as `adaptive`, whose first rate is safe for a trained model.
The old optimizers are in `core/legacy/optimizers/`. Their tests pin digests that d4def0b computed, in place of a second reference implementation.

`test_pretrained_job_has_the_bounds` asserted the slowness itself, and is now `test_pretrained_job_keeps_learning`. `tests/unit/core/optimizers/test_step_bounds.py` still checks what the bounds protect.

A step of the three 8 MB models takes 0.67 to 0.74 CPU-seconds instead of 0.62 to 0.69 (`experiments.optimizer_cost`, on busy cores).
