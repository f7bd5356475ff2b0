"""Identifies the layers of a functional Keras model by its graph.

Keras lists them in the order of a traversal, which differs between `a * b` and `b * a`.
"""

import hashlib
from collections import Counter, defaultdict
from typing import Any

import keras

_COMMUTATIVE_CLASSES = ("Add", "Average", "Dot", "Maximum", "Minimum", "Multiply")
# `get_config` has other keys in each release of Keras.
_OPTIONS = ("activation", "axis", "dilation_rate", "go_backwards", "pool_size", "strides")


def identify_layers(graph: keras.Function) -> dict[int, str]:
    """Return a distinct key by the `id` of each layer with weights, or nothing for a chain.

    A key depends on as little of the graph as possible, so that an app can change the rest.
    """
    nodes = [n for _, nodes in sorted(graph._nodes_by_depth.items(), reverse=True) for n in nodes]
    nodes = [node for node in nodes if node.input_tensors]
    if len(graph.outputs) == 1 and all(len(node.input_tensors) == 1 for node in nodes):
        return {}
    coarse, exact = (_hash_ancestors(graph, nodes, is_exact) for is_exact in (False, True))
    output_ids = defaultdict[int, list[int]](list)
    for node in filter(lambda node: _has_weights(node.operation), _list_depth_first(graph, nodes)):
        output_ids[id(node.operation)] += map(id, node.outputs)
    keys = dict.fromkeys(output_ids, "")
    for hashes in coarse, exact, _hash_descendants(graph, nodes, exact):
        counts = Counter(keys.values())
        for layer_id, key in keys.items():
            if not key or counts[key] > 1:
                keys[layer_id] = _hash_values(key, sorted(hashes[x] for x in output_ids[layer_id]))
    # Layers that still have equal keys are symmetric, and numbered branch by branch.
    counts = Counter()
    for layer_id, key in keys.items():
        keys[layer_id] = f".{key}.{counts[key]}"
        counts[key] += 1
    return keys


def _list_depth_first(graph: keras.Function, nodes: list[Any]) -> list[Any]:
    producers = {id(tensor): node for node in nodes for tensor in node.outputs}
    visited, stack = {}, list(graph.outputs)
    while stack:
        if (node := producers.get(id(stack.pop()))) and id(node) not in visited:
            visited[id(node)] = node
            stack += node.input_tensors
    return list(visited.values())


def _hash_ancestors(graph: keras.Function, nodes: list[Any], is_exact: bool) -> dict[int, str]:
    """Return a hash by each tensor's `id`. Only an exact one has unary operations and options."""
    hashes = {
        id(x): str(index) if x.name.startswith(("keras_tensor", "input_layer")) else x.name
        for index, x in enumerate(graph.inputs)
    }
    for node in nodes:
        operands = [hashes[id(tensor)] for tensor in node.input_tensors]
        is_unary = len(operands) == 1 and not _has_weights(node.operation)
        label = _describe_node(node) if is_exact else type(node.operation).__name__
        for index, tensor in enumerate(node.outputs):
            if _is_dropout(node) or (is_unary and not is_exact):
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
            uses[id(tensor)] += outputs[0][1] if _is_dropout(node) else [use]
    return {tensor_id: _hash_values(sorted(values)) for tensor_id, values in uses.items()}


def _describe_node(node: Any) -> str:
    options = [getattr(node.operation, name, None) for name in _OPTIONS]
    values = [getattr(x, "__name__", x) for x in (*options, *node.arguments.args)]
    constants = [x for x in values if isinstance(x, str | int | float | slice | tuple)]
    # The name of a tensor has a counter.
    constants = [x for x in constants if "KerasTensor" not in repr(x)]
    return f"{type(node.operation).__name__}{constants}"


def _has_weights(operation: keras.Operation) -> bool:
    return isinstance(operation, keras.Layer) and bool(operation.weights)


def _is_commutative(node: Any) -> bool:
    return type(node.operation).__name__ in _COMMUTATIVE_CLASSES


def _is_dropout(node: Any) -> bool:
    return isinstance(node.operation, keras.layers.Dropout)


def _hash_values(*values: object) -> str:
    return hashlib.sha256(repr(values).encode()).hexdigest()[:12]
