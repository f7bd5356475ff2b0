# A Flower client's `fit` received the arrays that its `evaluate` had changed

Status: fixed

An independent tester (a model) found it. The adapter passed the same arrays to both calls, so steps that `evaluate` took in place entered the published model.

`evaluate` now gets copies, which costs one more copy of the model during that call.

Test: `test_flower_fit_does_not_receive_the_changes_of_evaluate` in `tests/unit/client/test_client_shared_buffers.py`.
