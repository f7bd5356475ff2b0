# A moving variance omits the differences between devices

Status: open

An independent tester (a model) normalized inputs of which two are constant per user, such as an age. Their published variance falls toward 0, although it is 1 over the fleet, and the model then amplifies them without bound in inference.
With PyTorch's momentum it is 0.0002 at version 20. With Keras's it is 0.24 at version 36, where the model still scores 91%. When [a larger step](batch-statistics-lag-behind-weights.md) took it to 0.0006, the model scored 32%.

**Cause.** Each device measures the variance within its own batches, and the server averages those. The fleet's variance also has that of the devices' means.

**Attempts.** None was built. The missing term needs the squares of the devices' means, which no sum holds. A plain round could add the squares of the mean's deltas, but those are scaled by a momentum that the server does not know, and a secure round needs new clients.
The training would stay wrong even then, since a device's own batch normalizes such a feature to 0. Normalize such inputs with frozen statistics, or use layer normalization.

**Test:** `test_moving_variance_covers_a_feature_that_is_constant_per_device` in `tests/unit/core/optimizers/test_trained_models.py`, an expected failure.
