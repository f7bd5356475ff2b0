# Keras branches that differ only in Python code swap if an app reorders them

Status: open

A review of [the layers' identity](../adapters.md#keras-what-may-a-layers-identity-depend-on) by a model found it. Two unnamed branches of equal shapes count as symmetric if they differ only in the bodies of two functions or classes with one name, or in an object that is no constant, function or layer.
An app that also writes `b * a` instead of `a * b` then loads each branch's weights into the other, without an error, as in 0.6.0. An unchanged app is unaffected.

| Attempt | Result |
|---|---|
| Functions' names and closures, lambdas' code, constructor arguments, and PyTorch modules' attributes as options | Kept. It leaves these cases. |
| The code of every function and `call` method | Not built. Any edit of that code would refuse the app, and it would still miss the functions that the code calls. |
| Refusing all symmetric branches with custom code | Not built. It would refuse unchanged ensembles that 0.6.0 loads. |
| Recording the outputs for a fixed input | Not tried. It needs valid inputs, and a tolerance that holds across backends. |

**Workaround.** Give the branches' layers a `name`.

**Test.** `test_functions_with_one_name_do_not_swap` in `tests/unit/client/test_client_layer_identity.py` is an expected failure.
