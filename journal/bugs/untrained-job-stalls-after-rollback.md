# A job that started untrained nearly stopped learning after an upgrade, a restore or a rollback

Status: fixed

An independent tester (a model) found this regression of [the step bounds](optimizer-damages-pretrained-model.md), with a local rate of 0.01 and the trigger at version 3.

| Accuracy 30 rounds later, one run each | Upgrade from 0.5.0 | Restore | Rollback | No trigger |
|---|---|---|---|---|
| Before the fix | 50.6 | 42.8 | 42.8 | 60.6 |
| After | 60.6 | 59.5 | 59.4 | |

**Cause.** The exemption from the bounds was stored only in the optimizer's state. Format 4 lacks it, and a rollback discards it.

**Fix.** Each manifest has `starts_untrained`. For a job from an earlier format it follows from the first accuracy in the optimizer's state, or from `model_age`.
A first attempt read the state's reference loss, which the optimizer rescales after a fast drop. The highest loss is used instead.
Another independent tester (a model) found that the stored exemption then reached a pretrained encoder that was unfrozen later, which cost 7 points. Ending it at any change of the role settings
stalled a job that froze a tensor and rolled back, as a third one found. Only a new trained tensor ends it now.

**Cost.** That inference can err both ways. A pretrained model whose first step under 0.5.0 exceeded 1/16 of its norm stays unbounded, as it was.
A random one with a smaller first step gets the bounds if it was rolled back before its first version of format 5.

**Test.** `tests/unit/core/optimizers/test_low_device_rate.py`.
