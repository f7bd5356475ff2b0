# Copies of a shared weight diverge in a private job if none or all of its names are those of embeddings

Status: fixed

**Fix.** A private job [refuses equal tensors until they are declared](../declared-ties.md). `test_copies_of_a_shared_layer_stay_equal_despite_noise` in `tests/unit/core/test_tensor_ties.py` shows it.

The rest describes format 5.

A developer (a model) left this part of [the divergence of tied embeddings](tied-embeddings-diverge.md).
If a file has a shared layer under two names, such as `layers.0.weight` and `layers.1.weight`, noise makes the published copies differ.
An independent tester (a model) showed the same for `input_embedding.weight` and `output_embedding.weight` in a private job.
The copies differed by 112% of their norm, and reached 13% and 31% accuracy instead of 38%.
`find_tied_groups` excludes such a group, because separate embeddings can start from one pretrained table.

It is fixed for a secure job without privacy: equal tensors whose sums differ only by the rounding error get one mean delta (`core/aggregation/secure_noise.py`).
The decoding therefore keeps the sums of all slices in memory. `test_shared_layer_stays_equal_and_its_clone_diverges` in `tests/unit/core/secure/test_secure_noise.py` shows it.

In a private job, no inference can fix it. The file equals that of a model with deep copies, which must diverge. The noise hides the difference of their deltas,
and a comparison before the noise would publish whether one device changed them differently. The app would have to declare its ties, which was not built:
a file that can be given a declaration can as well store one name, as `save_module` does, and a declaration by devices needs a new protocol field.
The PyTorch adapter trains one copy consistently. Other clients still upload the copies' difference.
