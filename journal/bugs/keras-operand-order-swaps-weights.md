# In a functional Keras model, `item * user` instead of `user * item` swapped two layers

Status: fixed

An independent tester (a model) found it. `load_weights` succeeded, and the outputs differed by 2.7.

**Cause.** Default names are numbered in the order of Keras's traversal of the graph.

**Fix.** `client/keras_graphs.py` gives each layer a key from its connections, with the operands of commutative operations sorted, and the [metadata](installed-keras-app-refuses-new-job.md) records it.
A key uses the layer's weighted ancestors, then their options and unary operations, then its uses, and stops once it is unique. A network without that key is refused. Siblings with equal explicit names are identified too.

| Option | Verdict |
|---|---|
| Keys in the tensor names | Installed apps would refuse the file. |
| Numbers in the order of creation | It swaps the layers of stored models and of installed apps. |
| One hash of the whole graph | An app without the training graph's dropout would be refused. |
| Symmetric layers numbered in Keras's order | Tried. That order is by depth, so a dropout in one branch mixed the branches, with a relative error of 1.0. Depth-first numbers replaced it, [and then a refinement](../adapters.md#keras-what-may-a-layers-identity-depend-on). |

**Tensors without metadata.** The tester's script reads the file with `safetensors.numpy.load_file`, which drops it. With the names that 0.6.0 needs, the files of both operand orders have equal names and shapes, so no loader can tell them apart.
`load_weights` now refuses such tensors if two unnamed layers have equal shapes and an equal depth, or are attributes of one layer. The script therefore ends at that refusal. A residual network still loads. The simulator's copies had lost the metadata too, and keep it.

**Limits.** A file of 0.6.0 never had the metadata, and must still open, so it loads by order, as does any file in an app of 0.6.0.
[A later fix](keras-operands-swap-wrapped-layers.md) adds the other options, and says which branches still count as symmetric.

**Cost.** A later app that changes such a layer's connections or its input's name is refused. A program that reads such a model with `load_file` must call `decode_quantized` instead.

**Test.** `test_order_of_operands_does_not_swap_weights` makes the script's check with the SDK's decoder. `test_tensors_without_metadata_do_not_swap` checks the refusal.
