"""A Keras layer's identity depends on the network alone, and not on how or when it was built."""

import functools
import itertools
import os
import random

import numpy as np
import pytest

from rookfl.protocol.encodings import decode_quantized
from testkit.known_bugs import expect_bug, mark_known_bug

os.environ["KERAS_BACKEND"] = "torch"

INPUTS = np.random.default_rng(0).normal(size=(2, 3, 4)).astype(np.float32)
LEAF_KINDS = "dense", "slope", "lambda", "closure", "block", "sequential"
KINDS = *LEAF_KINDS, "model", "product", "cycle", "attention"


@functools.cache
def create_block_class():
    import keras

    class Block(keras.Layer):
        def __init__(self, variant, is_reversed=False, **options):
            super().__init__(**options)
            self.variant = variant
            layers = {
                "_self_first": keras.layers.Dense(4, ["tanh", "sigmoid"][variant]),
                "_self_second": keras.layers.Dense(4, ["sigmoid", "tanh"][variant]),
            }
            for name in sorted(layers, reverse=is_reversed):
                setattr(self, name, layers[name])

        def build(self, shape):
            self._self_first.build(shape)
            self._self_second.build(shape)

        def compute_output_shape(self, shape):
            return shape

        def call(self, values):
            return self._self_second(self._self_first(values))

        def get_config(self):
            return {"name": self.name, "variant": self.variant}

    return Block


def generate_tree(generator, kind, depth):
    """Operands have one kind, so that they are symmetric or differ only in their options."""
    if kind in LEAF_KINDS:
        return kind, generator.randrange(2)
    child_kind = generator.choice(KINDS[:-2] if depth else LEAF_KINDS)
    child_count = {"model": 1, "product": 2, "cycle": 4, "attention": 2}[kind]
    return kind, [generate_tree(generator, child_kind, depth - 1) for _ in range(child_count)]


def apply_tree(tree, values, generator):
    """`generator` chooses among equivalent forms."""
    import keras

    layers, (kind, argument) = keras.layers, tree

    def shuffle(items):
        return generator.sample(items, len(items))

    if kind in LEAF_KINDS:
        functions = {
            "lambda": [lambda x: x + 1, lambda x: x - 1][argument],
            "closure": lambda x: x + argument,
        }
        if kind in functions:
            return layers.Lambda(functions[kind], (3, 4))(layers.Dense(4)(values))
        if kind == "block":
            return create_block_class()(argument, generator.random() < 0.5)(values)
        if kind == "slope":
            return layers.Dense(4, layers.LeakyReLU(0.1 + 0.8 * argument))(values)
        dense = layers.Dense(4, ["tanh", "sigmoid"][argument])
        return (dense if kind == "dense" else keras.Sequential([dense]))(values)
    if kind == "model":
        inputs = keras.Input([3, 4])
        return keras.Model(inputs, apply_tree(argument[0], inputs, generator))(values)
    indexes = shuffle(range(len(argument)))
    outputs = {index: apply_tree(argument[index], values, generator) for index in indexes}
    if kind == "product":
        return layers.multiply(shuffle(list(outputs.values())))
    if kind == "cycle":
        pairs = [shuffle([outputs[index], outputs[(index + 1) % 4]]) for index in range(4)]
        return layers.add([layers.multiply(pair) for pair in shuffle(pairs)])
    attention = layers.MultiHeadAttention(1, 4)
    if generator.random() < 0.5:
        return attention(values, outputs[0], outputs[1])
    return attention(values, value=outputs[0], key=outputs[1])


def create_network(tree, seed):
    import keras

    inputs = keras.Input([3, 4])
    return keras.Model(inputs, apply_tree(tree, inputs, random.Random(seed)))


def assert_loads_equal_outputs(saved, networks, directory, **options):
    from rookfl.client.keras import load_weights, save_weights

    save_weights(saved, directory / "model", **options)
    model, expected = decode_quantized((directory / "model").read_bytes()), saved(INPUTS).detach()
    for network in networks:
        load_weights(network, model)
        np.testing.assert_allclose(network(INPUTS).detach(), expected, rtol=1e-3, atol=1e-3)


def generate_trees():
    generator = random.Random(0)
    for kind in LEAF_KINDS:
        yield "product", [(kind, 0), (kind, 1)]
    yield "product", [("model", [("dense", 0)])] * 2
    yield "cycle", [("dense", 0)] * 4
    yield "attention", [("dense", 0)] * 2
    for kind in ["product", "cycle", "attention"] * 5:
        yield generate_tree(generator, kind, 2)


@pytest.mark.filterwarnings("ignore:The object being serialized includes a `lambda`")
@pytest.mark.parametrize("tree", list(generate_trees()))
def test_equivalent_networks_have_equal_outputs(tree, tmp_path):
    import keras

    keras.utils.set_random_seed(0)
    saved, rebuilt, *networks = (create_network(tree, seed) for seed in (0, 0, 1, 2, 3))
    rebuilt.save(path := tmp_path / "app.keras")
    reloaded = keras.saving.load_model(path, {"Block": create_block_class()}, safe_mode=False)
    assert_loads_equal_outputs(saved, [rebuilt, reloaded], tmp_path)
    for network in networks:
        try:
            assert_loads_equal_outputs(saved, [network], tmp_path)
        except ValueError:
            # Siblings with different shapes have no record, so they must keep their order.
            assert list_layouts(network) != list_layouts(saved)


def list_layouts(network):
    return [
        sorted(tuple(x.shape) for x in layer.weights)
        for layer in network._flatten_layers()
        if layer.weights
    ]


def test_towers_that_differ_only_in_omitted_weights_do_not_swap(tmp_path):
    import keras

    def create_tower(variant):
        frozen = [
            keras.layers.Dense(x, None, False, "ones", trainable=False) for x in (2 + variant, 4)
        ]
        head = keras.layers.Dense(4, ["tanh", "sigmoid"][variant])
        return keras.Sequential([*frozen, head])

    saved, network = (create_product(create_tower, x) for x in (False, True))
    assert_loads_equal_outputs(saved, [network], tmp_path, include_frozen=False)


def create_product(create_branch, is_reversed):
    import keras

    inputs = keras.Input([3, 4])
    branches = [create_branch(variant)(keras.layers.Dense(4)(inputs)) for variant in range(2)]
    return keras.Model(inputs, keras.layers.multiply(branches[:: -1 if is_reversed else 1]))


@pytest.mark.parametrize(
    "form", ["function", "builtin", "failing_config", "partial_config", "torch", "torch_option"]
)
def test_layers_without_a_config_do_not_swap(form, tmp_path):
    import keras
    import torch

    class Transform(keras.Layer):
        def __init__(self, function, offset):
            super().__init__()
            self._function, self.offset = function, offset

        def call(self, values):
            return self._function(values) + self.offset

    class StaleTransform(Transform):
        def get_config(self):
            return {"width": self.width}

    class PartialTransform(Transform):
        def get_config(self):
            return {"name": self.name}

    create_branch = {
        "partial_config": lambda n: PartialTransform(keras.ops.tanh, n),
        "torch_option": lambda n: keras.layers.TorchModuleWrapper(
            torch.nn.LeakyReLU(0.9 * n), output_shape=(None, 3, 4)
        ),
        "function": lambda n: Transform([keras.ops.tanh, keras.ops.sigmoid][n], 0),
        "builtin": lambda n: Transform([torch.tanh, torch.sigmoid][n], 0),
        "failing_config": lambda n: StaleTransform(keras.ops.tanh, n),
        "torch": lambda n: keras.layers.TorchModuleWrapper(
            [torch.nn.Tanh(), torch.nn.Sigmoid()][n], output_shape=(None, 3, 4)
        ),
    }[form]
    saved, network = (create_product(create_branch, x) for x in (False, True))
    assert_loads_equal_outputs(saved, [network], tmp_path)


def test_input_names_with_a_default_prefix_identify_layers(tmp_path):
    import keras

    from rookfl.client.keras import load_weights, save_weights

    networks = []
    for names in itertools.permutations(["input_layer_user", "input_layer_item"]):
        inputs = [keras.Input([3, 4], name=name) for name in names]
        outputs = keras.layers.add([keras.layers.Dense(4)(x) for x in inputs])
        networks.append(keras.Model(inputs, outputs))
    save_weights(networks[0], tmp_path / "model")
    load_weights(networks[1], decode_quantized((tmp_path / "model").read_bytes()))
    expected = networks[0].predict_on_batch([INPUTS, -INPUTS])
    np.testing.assert_allclose(networks[1].predict_on_batch([-INPUTS, INPUTS]), expected, atol=1e-5)


def test_keyword_arguments_do_not_swap_operands(tmp_path):
    import keras

    networks = []
    for has_keywords in False, True:
        query = keras.Input([3, 4])
        value, key = (keras.layers.Dense(4)(query) for _ in range(2))
        attend = functools.partial(keras.layers.MultiHeadAttention(1, 4), query)
        outputs = attend(value=value, key=key) if has_keywords else attend(value, key)
        networks.append(keras.Model(query, outputs))
    assert_loads_equal_outputs(networks[0], networks[1:], tmp_path)


@mark_known_bug("keras-branches-that-differ-in-code-swap")
def test_functions_with_one_name_do_not_swap(tmp_path):
    import keras

    def create_branch(variant):
        if variant:

            def transform(values):
                return values + 1
        else:

            def transform(values):
                return values - 1

        return keras.layers.Lambda(transform, (3, 4))

    saved, network = (create_product(create_branch, x) for x in (False, True))
    with expect_bug():
        assert_loads_equal_outputs(saved, [network], tmp_path)
