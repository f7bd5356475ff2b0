# Installed apps refused the files of the new Keras and PyTorch adapters

Status: fixed

An independent tester (a model) found it, before a release. An app of 0.6.0 raised "the job's model lacks the network's weights" in a plain job that it could train before.

**Cause.** Two fixes changed a file's tensor names: [Keras layers got their attributes' names](keras-attribute-order-swaps-weights.md), and [PyTorch views were omitted](shared-storage-tie-breaks-private-job.md).

**Fix.** Both adapters write the names of 0.6.0 again, and put what they know into the metadata.

- Keras: `rookfl.layer_names.v1` identifies the layers. Plain and coarse copies keep that key from format 7 on, so that a mixed cluster derives equal bytes. `decode_quantized` records it by array, since an app passes only tensors to `load_weights`.
- PyTorch: `rookfl.aliases.v1` lists the views. A private job omits them from version 0 unless `tied_tensors` declares them, and refuses an update that removes the declaration. A frozen view is never stored, because 0.6.0 does not need it and would load its stale values.

Refusing the private job left no remedy for a transposed view, which `tied_tensors` cannot express.

**Cost.** A plain job transfers each view again, as in 0.6.0. An app of 0.6.0 refuses a private job with undeclared views, in which it hardly learned. A cluster of 0.6.0 ignores both keys.
Keras tensors from another file reader [are refused if their order matters](keras-operand-order-swaps-weights.md).

**Test.** `test_installed_app_loads_new_files` runs the SDK of 0.6.0. Also `test_quantized_copies_identify_the_layers` and `tests/unit/client/test_client_aliases.py`.
