# A model with both names of a tied embedding hardly learned in a private or secure job

Status: fixed

An independent tester (a model) created jobs from a `state_dict()`. The secure one reached 14.8% instead of 44.7%, and the private one 4.9% instead of 37.8%.

Privacy noise and the rounding of a secure sum are independent for each copy. `load_module` then loaded a random one of them,
and `create_result` subtracted each name's own base, so one delta held the whole difference between the copies.

In format 5, such a job ties an embedding to the other layers that equal it (`core/tensor_ties.py`). The copies take one step from the mean of their deltas,
so every client gets equal bases. The private optimizer receives one copy, scaled to the declared noise, because its rate control assumes independent values.
Equality alone cannot decide, because deep copies start equal too. Nor can the deltas, whose difference privacy noise hides.
The PyTorch adapter loads the module's last name, as `load_state_dict` does, and sends that copy's delta under every name.

The tester's secure job now reaches 45.1%, and the private one 38.1%. Both copies are still uploaded and count toward the clip norm. An untied output layer that starts equal to the embedding is tied too, unless `save_module` wrote the file.
[Other shared weights](shared-layers-diverge.md) are not recognized.

`test_copies_of_a_tied_embedding_stay_equal` in `tests/integration/client/test_secure_clients.py`, `tests/unit/core/test_tensor_ties.py`
and `test_difference_between_copies_of_a_tied_weight_is_no_part_of_a_delta` show it.
