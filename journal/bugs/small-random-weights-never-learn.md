# A deep model of small random weights never learns

Status: open

The generality benchmark found this regression of [the step bounds](optimizer-damages-pretrained-model.md). With seed 8821, `scale-1-lstm` stayed at 6.2% for 180 rounds,
and `scale-0-perceptron` stalled for 30. Paired runs of the former without the bounds, and with 0.5.0, left that plateau in round 11.

**Cause.** With weights near 0.006, the matrices' mean deltas were a million times smaller than the output bias's, and the bounds allowed a factor of 400.
An untrained start is exempt, but only an accuracy under 2% revealed one. This model guessed 2.9%. A model of few classes, or a job without metrics, never qualified.

**Attempt, in 3d11467.** The first round's deltas are evidence too. A model without correlated columns also counts as untrained if most of its matrices are [stalled](../../docs/optimizers.md#the-adaptive-optimizer).
If new layers stall all matrices of a partly pretrained model, only the uncorrelated ones are exempt.

| Accuracy, one run each | Before | After | Centralized |
|---|---|---|---|
| `scale-1-lstm`, round 20 | 6.2 | 52.9 | |
| `scale-1-lstm`, round 180 | 6.2 | 57.7 | 58.1 |
| `scale-0-perceptron`, round 30 | 7.2 | 48.9 | 52.2 |

It was undone, because it damaged pretrained models. An independent tester (a model) trained one with a small, uncorrelated matrix on 20 devices at a rate of 0.01.
It counted as untrained despite its reported accuracy, which fell from 90.8% to 62.5%. Letting a reported accuracy far above chance veto the exemption has not been tried.

**Another attempt.** A bound per tensor that grew while consecutive rounds agreed reached only 31% in 100 rounds.

**Test.** `test_deep_model_of_small_random_weights_learns_without_metrics` in `tests/unit/test_step_bounds.py`.
