# A trained regression model that reported an accuracy of 0 got the first step of a random one

Status: fixed

A developer (a model) had [recorded this](../random-start.md#the-slow-start-was-the-test-for-chance-level), and a reviewer (a model) listed it as a wrong default. The step multiplied such a model's excess error by 5 to 60.

**Cause.** An accuracy of exactly 0 counted as chance level if the loss was near the logarithm of the model's longest axis. A squared error can match that by chance, and the step bounds were then lifted for good.

**Fix.** That guess is deleted. Only an accuracy above 0 shows that an app measures one. `core/legacy/format_6.py` keeps the rule to verify stored versions.

**Cost.** A random model whose first round has no correct guess starts at the safe rate. That needs a small round or a large vocabulary. Such a start once left an LSTM 0.7 points behind at round 10, and [delays a cohort of 30 by about ten rounds](random-model-without-correct-guess-starts-slowly.md).

A model still starts fast if it reports an accuracy between 0 and 2%, with a loss at chance level, and no matrix looks trained. By its own metric, it then has little to lose.

**Test:** `test_accuracy_0_of_a_regression_model_does_not_change_its_step` in `tests/unit/core/optimizers/test_adaptive_optimizer.py`.
