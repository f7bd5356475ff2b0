# The proximal term was multiplied if `backward` replaced a gradient

Status: fixed

An independent tester (a model) found that the [fix for accumulation](accumulation-multiplies-proximal-term.md) was incomplete. With DDP's `gradient_as_bucket_view` or with `create_graph`, the term still counted once per batch.

Any new tensor in `.grad` was taken for a `zero_grad`, although it contained the term. The record of a term now follows a gradient that is replaced during `backward`, or by an equal copy. [Any other assignment](assigned-gradient-repeats-proximal-term.md) to `.grad` still counts as a new gradient.

Cost: two passes over the parameters per accumulated batch, and the use of PyTorch's private `queue_callback` and `_current_graph_task_id`.

Test: `tests/unit/client/test_client_proximal.py`.
