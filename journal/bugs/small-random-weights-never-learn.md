# A deep model of small random weights never learns

Status: fixed

**Fix.** Format 6 [measures whether steps are too short](../measured-step-bounds.md), and classifies no model. `test_small_random_weights_learn_without_softmax_loss` in `tests/unit/core/optimizers/test_step_bounds.py` passes with unchanged limits.

The rest describes format 5.

The generality benchmark found this regression of [the step bounds](optimizer-damages-pretrained-model.md). With seed 8821, `scale-1-lstm` stayed at 6.2% for 180 rounds,
and `scale-0-perceptron` stalled for 30. Paired runs of the former without the bounds, and with 0.5.0, left that plateau in round 11.

**Cause.** With weights near 0.006, the matrices' mean deltas were a million times smaller than the output bias's, and the bounds allowed a factor of 400.
An untrained start is exempt, but only an accuracy under 2% revealed one. This model guessed 2.9%. A model of few classes, or a job without metrics, never qualified.

**Partial fix.** Two or more small, uncorrelated, stalled matrices are exempt, if the reported loss is that of a uniform guess. The other matrices keep their bounds.

**What remained.** A job stalls if it reports no softmax cross-entropy as `loss`, or has a nonzero output bias and reports no `accuracy`. Using a lasting plateau as evidence has not been tried.

| Accuracy, one run each | Before | After | Centralized |
|---|---|---|---|
| `scale-1-lstm`, round 180 | 6.2 | 57.6 | 58.1 |
| `scale-0-perceptron`, round 30 | 7.2 | 48.9 | 52.2 |

**Failed attempts.** A bound per tensor that grew while consecutive rounds agreed reached only 31% in 100 rounds.
3d11467 exempted a single stalled matrix, whatever the metrics were. An independent tester (a model) trained such a pretrained model at a rate of 0.01, and it fell from 90.8% to 62.5%.
93661a6 let the metrics only veto the exemption. A pretrained model with a zero bias and no metrics fell from 92.2% to 86.4%, and one whose logit scale was taken for a bias of two classes from 56.9% to 38.2%.

**Cost.** Under a new output layer that guesses uniformly, a pretrained matrix that is small, stalled and uncorrelated is taken for a random one, and has no bounds, as in 0.5.0.
Beside a pretrained layer, the test's model needs 13 to 26 rounds, where format 4 needs 7 to 12. A model without a trained vector is not detected.

The benchmark figures are of an earlier draft of the rule. With the final rule, a model with PyTorch's default output bias reached only 36% in 40 rounds, although it reported both metrics.
