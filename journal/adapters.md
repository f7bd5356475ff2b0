# Adapters for Keras and PEFT, and training in LiteRT

## Keras: which name does a weight have?

A job needs names that are equal on every device.

| Option | Result |
|---|---|
| `Variable.path` | It has a process-wide counter (`dense_7`), so a second instance of the model has other names |
| The index in `model.weights` | Stable and public, but `frozen_tensors` patterns and errors would name numbers |
| A walk over the layers, with default names renumbered within each parent (chosen) | Stable for a second instance and after `save` and `load_model`. It reads three private lists, hence `keras<4`. |
| Attribute names everywhere | Every new file would be unreadable for installed apps. |
| Numbers in the order of the attributes' names | It would silently swap the layers of stored models. |
| The attributes in the file's metadata (chosen) | `load_weights` gets only tensors, so quantized copies keep this key, and the SDK records it by the decoded arrays. Other file readers lose it. |
| Attribute names only where a swap would [raise no error](bugs/keras-attribute-order-swaps-weights.md) | Tried, and withdrawn: [installed apps refused the file](bugs/installed-keras-app-refuses-new-job.md). |
| An extra tensor with the attributes | Installed apps refuse an unknown tensor. |

Two details would have been silent errors. `enable_lora` makes a kernel non-trainable in a trainable
layer, which by the public attributes looks like a moving mean, so the role comes from the list in which
the weight was created. `Normalization` computes with a copy of its weights, so loading calls `finalize_state`.

## Keras: what may a layer's identity depend on?

Three fixes of the layers' record each added a special case, and two of them caused a regression: [a refusal](bugs/keras-nested-models-are-refused.md) and [a swap](bugs/keras-self-attributes-swap-layers.md).
The rule is now that an identity depends on the network alone: not on a counter, the backend, or the order in which the app wrote it. Each row is a violation of that rule.

| It depended on | Effect | Now |
|---|---|---|
| A nested model's config, with generated names | Refusal | The hash of the nested graph. Ignoring two more config keys would have left the order of its sublayers in the key. |
| The prefix of an attribute | Swap | The shortest path. A list of TensorFlow's attribute names would depend on its release. |
| The prefix of an input's name | Swap of `input_layer_user` and `input_layer_item` | Only a whole default name counts as one. Keras does not record whether a name was generated. |
| The depth-first order of symmetric layers | Swap in `ab + bc + cd + da` | One tied layer is marked, and the keys are refined until they are distinct. |
| Whether `key` and `value` were keyword arguments | Swap, since Keras sorts those by name | Operands are in the order of the parameters. |
| The order of branches that differ in a function or a PyTorch module | Swap | A function's name, closure and lambda code are options, as are a module's classes and attributes, and the constructor's arguments that a custom config omits. |
| Frozen weights that the file omits | Swap of towers with equal heads | Equal trainable shapes also require a record. |

A lambda's code is its names, constants and operators, since bytecode differs by Python version. That was run only on 3.11, and a difference would give a refusal.
Refusing all branches with lambdas was rejected, because it would refuse an unchanged ensemble that 0.6.0 loads.

`tests/unit/client/test_client_layer_identity.py` generates networks, and loads each into a rebuilt one, a reloaded one and three in other orders. 21 of its first 31 cases fail with the former code. 236 further generated networks passed once.
A wrong guess was that every order would load. Siblings with different shapes have no record, so another order is refused, as in 0.6.0. Recording them would refuse an app that renames any such attribute.

**What remains.** Branches that [differ only in other code](bugs/keras-branches-that-differ-in-code-swap.md) count as symmetric.
Unnamed inputs are identified by their index.

## PEFT

`load_module` dropped the key `default` only after `lora_*` and `ia3_l`. LoHa, LoKr and VeRA were
refused, and so was any adapter with another name. It now drops the module's active adapter name wherever it
occurs. The test loads PEFT's own files for nine methods under two names.

PEFT's file has no configuration, so a fetched version alone cannot be loaded. `save_adapter` puts the
configuration into the metadata, which every version keeps. It stores the module's tensors, not those of
`get_peft_model_state_dict`, which omits P-tuning's encoder and adds the whole embedding when LoRA targets it. An adapter's
frozen tensors are included, because they are random and would differ between devices.

The example, with 6 rounds of 3 updates, starts at a held-out loss of 4.732:

| Server optimizer | Local rate | Loss |
|---|---|---|
| default | 1.0 | 4.701 |
| average | 1.0 | 7.804 |
| average (chosen) | 0.1 | 4.597 |

With a rate of 0.1 and 8 rounds of 4 to 6, the default optimizer gained 0.035 on another sample. Longer jobs were not run.

## LiteRT

The graph has four signatures: `load`, `train`, `evaluate` and `save`. The weights pass as tensors, and
the graph has only built-in ops: the 16 steps are unrolled, and the embedding is a product with a one-hot matrix.
The converter turns that product back into a lookup, which failed on the padding index -1, so the graph clamps it.
Three steps agree with the simulator's kernels within 1e-5.

TensorFlow takes 1.6 GB, so CI does not install it. `lstm.tflite` is committed instead (475 kB, 42 kB
compressed, mostly zeros), and the test against the kernels detects a stale file. The Kotlin client was not joined to LiteRT's C library.

## Cost

Keras, Transformers, PEFT and LiteRT add 281 MB and 29 s to the development environment, and distilgpt2 350 MB.
One run each, with one simulator process, on a machine whose load was 25 or more on 32 cores:

| Example | Rounds | Wall time | Simulator's CPU | Held-out loss |
|---|---|---|---|---|
| Keras | 15 | 46 s | 21 s | 6.26 to 4.00; word frequencies give 5.13 |
| distilgpt2 | 6 | 31 s | 23 s | 4.73 to 4.60 |
| LiteRT | 15 | 48 s | 17 s | 7.60 to 5.57, at 7.6% accuracy; word frequencies give 5.32 and 5.2% |
