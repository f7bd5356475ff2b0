# Copies of a shared weight diverge in a private or secure job if none or all of its names are those of embeddings

Status: open

A developer (a model) left this part of [the divergence of tied embeddings](tied-embeddings-diverge.md).
If a file has a shared layer under two names, such as `layers.0.weight` and `layers.1.weight`, noise makes the published copies differ.
An independent tester (a model) showed the same for `input_embedding.weight` and `output_embedding.weight` in a private job.
The copies differed by 112% of their norm, and reached 13% and 31% accuracy instead of 38%.
`find_tied_groups` excludes such a group, because separate embeddings can start from one pretrained table.

The file of such a model equals that of a model with deep copies, which must diverge, so no inference from the file can fix it.
A fix needs ties that the file or the devices declare, which was not attempted. The PyTorch adapter trains one copy consistently. Other clients still upload the copies' difference.
Saving one name, as `save_module` does, avoids it.

`test_copies_of_a_shared_layer_stay_equal_despite_noise` in `tests/unit/test_tensor_ties.py` shows it.
