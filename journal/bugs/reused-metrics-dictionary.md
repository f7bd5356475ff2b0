# A reused metrics dictionary let a gate release a worse model

Status: fixed

An independent tester (a model) found it. A training function returned the same dictionary for both models of an evaluation. The client read it after both calls, so the candidate got the baseline's scores.

The Python and Kotlin clients now copy the metrics after each call, as JavaScript did. Kotlin's case was found by reading, and has no test of its own.

Test: `test_each_model_keeps_its_scores_if_train_reuses_the_metrics_dictionary` in `tests/unit/client/test_client_shared_buffers.py`.
