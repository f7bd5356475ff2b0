# A second secure simulation of one model stalls without a cause

Status: fixed

A tester (a model) ran `rookfl simulate` twice in one trial cluster, with 60 phones and the same initial model. Key holders refused the phones of the first job's sum.
The second job stayed `running`, and abandoned each round at its deadline with "11 updates arrived". The simulator showed only a count of `malformed_update`.

**Cause.** The leader infers [that cause](../secure-rules.md) from aborts. The SDK aborts after a refusal that leaves the ticket valid, but the simulator has its own upload step, which did not.

**Fix.** Both call `abort_refused_update`, and each simulator process prints the first such refusal of each code. An app that never aborts still leaves the job without a stated cause.

The test is `test_second_simulation_of_a_model_states_why_it_is_blocked`.
