"""Identifies the layers of a functional Keras model by its graph.

Keras lists them in the order of a traversal, which differs between `a * b` and `b * a`.
"""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from types import EllipsisType
from typing import Any

import keras
import numpy as np

_COMMUTATIVE_CLASSES = ("Add", "Average", "Dot", "Maximum", "Minimum", "Multiply")
# `get_config` has other keys in each release of Keras.
_OPTIONS = ("activation", "axis", "dilation_rate", "go_backwards", "pool_size", "strides")
# An app or a longer vocabulary may change these, and the shapes already check the sizes.
_IGNORED_KEYS = frozenset(
    {"name", "trainable", "training", "seed", "dropout", "recurrent_dropout"}
    | {"units", "filters", "input_dim", "output_dim"}
)
# The config of the last has its weights.
_OMITTED_CLASSES = keras.layers.Dropout, keras.layers.InputLayer, keras.layers.TorchModuleWrapper


def identify_layers(graph: keras.Function) -> dict[int, str]:
    """Return a distinct key by the `id` of each layer with weights, or nothing for a chain.

    A key depends on as little of the graph as possible, so that an app can change the rest.
    """
    nodes = [n for _, nodes in sorted(graph._nodes_by_depth.items(), reverse=True) for n in nodes]
    nodes = [node for node in nodes if node.input_tensors]
    if len(graph.outputs) == 1 and all(len(node.input_tensors) == 1 for node in nodes):
        return {}
    output_ids = defaultdict[int, list[int]](list)
    for node in filter(lambda node: _has_weights(node.operation), _list_depth_first(graph, nodes)):
        output_ids[id(node.operation)] += map(id, node.outputs)
    keys = dict.fromkeys(output_ids, "")
    for hashes in _iterate_hashes(graph, nodes):
        counts = Counter(keys.values())
        for layer_id, key in keys.items():
            if not key or counts[key] > 1:
                keys[layer_id] = _hash_values(key, sorted(hashes[x] for x in output_ids[layer_id]))
        if len(set(keys.values())) == len(keys):
            break
    # Layers that still have equal keys are symmetric, and numbered branch by branch.
    counts = Counter()
    for layer_id, key in keys.items():
        keys[layer_id] = f".{key}.{counts[key]}"
        counts[key] += 1
    return keys


def _iterate_hashes(graph: keras.Function, nodes: list[Any]) -> Iterator[dict[int, str]]:
    """Yield hashes by each tensor's `id`, which depend on more and more of the graph."""
    yield _hash_ancestors(graph, nodes, None)
    labels = {id(node): _describe_node(node) for node in nodes}
    yield (exact := _hash_ancestors(graph, nodes, labels))
    yield _hash_descendants(graph, nodes, exact)
    twin_groups = defaultdict(list)
    for node in nodes:
        if not _is_dropout(node.operation):
            twin_groups[exact[id(node.outputs[0])]].append(node)
    for twins in (group for group in twin_groups.values() if len(group) > 1):
        options = [dict(_iterate_options(node)) for node in twins]
        # Only a key with two values counts, so one that a release of Keras adds changes nothing.
        counts = Counter(key for key, _ in {pair for item in options for pair in item.items()})
        for node, item in zip(twins, options, strict=True):
            labels[id(node)] += repr(sorted(pair for pair in item.items() if counts[pair[0]] > 1))
    yield (exact := _hash_ancestors(graph, nodes, labels))
    yield _hash_descendants(graph, nodes, exact)


def _iterate_options(node: Any) -> Iterator[tuple[tuple[int, str], str]]:
    """Yield the constants of a call, and those in the configs of its layer and its sublayers."""
    operation = node.operation
    layers = operation._flatten_layers() if isinstance(operation, keras.Layer) else [operation]
    layers = [layer for layer in layers if not isinstance(layer, _OMITTED_CLASSES)]
    # Every node has these two, since an absent sublayer or argument is a difference too.
    yield (-1, "classes"), repr([type(layer).__name__ for layer in layers])
    arguments = {key: value for key, value in node.arguments.kwargs.items() if value is not None}
    yield (-1, "arguments"), repr(sorted(_iterate_constants(arguments)))
    for index, layer in enumerate(layers):
        # Keras cannot create the config of a custom layer with arbitrary arguments.
        with suppress(NotImplementedError):
            yield from (((index, key), x) for key, x in _iterate_constants(layer.get_config()))


def _iterate_constants(config: dict[str, Any]) -> Iterator[tuple[str, str]]:
    for key, value in config.items():
        # A function's config is its name. That of a lambda differs by Python version.
        constant = value.get("config") if isinstance(value, dict) else value
        if key not in _IGNORED_KEYS and (text := _format_constant(constant)):
            yield key, text


def _list_depth_first(graph: keras.Function, nodes: list[Any]) -> list[Any]:
    producers = {id(tensor): node for node in nodes for tensor in node.outputs}
    visited, stack = {}, list(graph.outputs)
    while stack:
        if (node := producers.get(id(stack.pop()))) and id(node) not in visited:
            visited[id(node)] = node
            stack += node.input_tensors
    return list(visited.values())


def _hash_ancestors(
    graph: keras.Function, nodes: list[Any], labels: dict[int, str] | None
) -> dict[int, str]:
    """`labels` is by each node's `id`. Without it, the hashes omit unary operations and options."""
    hashes = {
        id(x): str(index) if x.name.startswith(("keras_tensor", "input_layer")) else x.name
        for index, x in enumerate(graph.inputs)
    }
    for node in nodes:
        operands = [hashes[id(tensor)] for tensor in node.input_tensors]
        is_unary = len(operands) == 1 and not _has_weights(node.operation)
        label = labels[id(node)] if labels else type(node.operation).__name__
        for index, tensor in enumerate(node.outputs):
            if _is_dropout(node.operation) or (is_unary and not labels):
                hashes[id(tensor)] = operands[0]
            else:
                ordered = sorted(operands) if _is_commutative(node) else operands
                hashes[id(tensor)] = _hash_values(label, ordered, index)
    return hashes


def _hash_descendants(
    graph: keras.Function, nodes: list[Any], ancestors: dict[int, str]
) -> dict[int, str]:
    """Return a hash of each tensor's uses, by its `id`."""
    uses = defaultdict(list)
    for index, tensor in enumerate(graph.outputs):
        uses[id(tensor)].append(str(index))
    for node in reversed(nodes):
        outputs = [(ancestors[id(tensor)], sorted(uses[id(tensor)])) for tensor in node.outputs]
        for index, tensor in enumerate(node.input_tensors):
            use = _hash_values(outputs, 0 if _is_commutative(node) else index)
            uses[id(tensor)] += outputs[0][1] if _is_dropout(node.operation) else [use]
    return {tensor_id: _hash_values(sorted(values)) for tensor_id, values in uses.items()}


def _describe_node(node: Any) -> str:
    options = [getattr(node.operation, name, None) for name in _OPTIONS]
    values = [getattr(x, "__name__", x) for x in (*options, *node.arguments.args)]
    constants = [text for x in values if x is not None and (text := _format_constant(x))]
    return f"{type(node.operation).__name__}{constants}"


def _format_constant(value: object) -> str:
    """Return an empty string for a tensor or another object. A .keras file changes the types."""
    if isinstance(value, list | tuple):
        texts = list(map(_format_constant, value))
        return f"[{', '.join(texts)}]" if all(texts) else ""
    if isinstance(value, slice):
        return f"slice{_format_constant((value.start, value.stop, value.step))}"
    if isinstance(value, np.generic | np.ndarray):
        return _format_constant(value.tolist())
    if isinstance(value, int | float):
        # A float32 has only these digits.
        return f"{value:.6g}" if isinstance(value, float) else str(int(value))
    return repr(value) if isinstance(value, str | EllipsisType | None) else ""


def _has_weights(operation: keras.Operation) -> bool:
    return isinstance(operation, keras.Layer) and bool(operation.weights)


def _is_commutative(node: Any) -> bool:
    return type(node.operation).__name__ in _COMMUTATIVE_CLASSES


def _is_dropout(operation: keras.Operation) -> bool:
    return isinstance(operation, keras.layers.Dropout)


def _hash_values(*values: object) -> str:
    return hashlib.sha256(repr(values).encode()).hexdigest()[:12]
