# The Keras adapter swapped two layers if an app assigned them in another order

Status: fixed

An independent tester (a model) found it. A later app version loaded a release without an error, and scored 12% instead of 100%.

**Cause.** Default names were numbered in the order of assignment.

**Fix.** Where unnamed siblings of one class have equal shapes, a new file's metadata names them by attribute, such as `dense.query/kernel`. That covers lists, dictionaries and unnamed variables.
See [the options](../adapters.md#keras-which-name-does-a-weight-have).

**Cost.** A stored model keeps its numbered names, which do not record the attributes, so its apps must keep their order until it is loaded and saved again.

**Test.** `test_order_of_assignments_does_not_swap_weights` and `test_stored_names_by_order_still_load`.
