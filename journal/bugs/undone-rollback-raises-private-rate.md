# An undone rollback to version 0 gave an unfrozen pretrained tensor the full rate

Status: fixed

An independent tester (a model) rolled a private job back to version 0, and at once to version 13. The largest step of a pretrained embedding grew from 0.3 to 7.7.
The product and the reference also disagreed if the base was repeated between a rollback to version 0 and a change to `fine_tune = false`.

**Cause.** [An earlier fix](private-job-stops-learning-after-rollback.md) applied the declaration in any child of such a rollback, whichever model that child had, and in no later version.

**Fix.** Only a round that trains the model of version 0 applies it. A rollback never adds a tensor to `random_tensors`.

**Cost.** Private manifests of format 5 store `initial_model_digest`, which identifies that model after any number of repeats.

**Test.** `test_tensor_that_was_frozen_in_version_0_does_not_get_the_full_rate` and `test_reference_agrees_after_any_history` in `tests/unit/core/versions/test_random_tensors.py`.
