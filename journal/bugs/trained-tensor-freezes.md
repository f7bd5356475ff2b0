# A trained tensor became frozen once a value resembled a mask

Status: fixed

An independent tester (a model) found a regression that stopped after one coefficient fell below -9,984. Roles were inferred from
each version's values. A version now records in its metadata each role that its new values would change, which costs one more
inference per publication.

The test is `test_trained_tensor_that_resembles_a_mask_stays_trained` in `tests/unit/core/aggregation/test_sum_precision.py`.
