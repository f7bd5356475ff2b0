# A model's tensors were sorted in simulation, and shuffled on devices

Status: fixed

An independent tester (a model) found it. A function that iterated over the model reached an error of 0.001 in simulation, and 0.65 on a cluster.

**Cause.** safetensors returns another order in each call.

**Fix.** Decoding sorts the names, and so does `split_controls`, through which every user's function gets its model.

**Cost.** One sort.

**Test.** `test_functions_and_versions_get_the_tensors_in_ascending_order`.
