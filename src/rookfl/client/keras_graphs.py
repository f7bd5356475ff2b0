"""Identifies the layers of a functional Keras model by its graph.

Keras lists them in the order of a traversal, which differs between `a * b` and `b * a`.
"""

import hashlib
import inspect
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

import keras

from rookfl.client.keras_attributes import identify_attributes
from rookfl.client.keras_options import format_constant, format_constants, get_options

_COMMUTATIVE_CLASSES = ("Add", "Average", "Dot", "Maximum", "Minimum", "Multiply")
# `get_config` has other keys in each release of Keras.
_OPTIONS = ("activation", "axis", "dilation_rate", "go_backwards", "pool_size", "strides")
_OMITTED_CLASSES = keras.layers.Dropout, keras.layers.InputLayer
_DEFAULT_INPUT_NAME = re.compile(r"(keras_tensor|input_layer)(_\d+)?(CLONE)*")

# By an operation's `id`, and then by its class's and the option's name.
_Options = dict[int, dict[tuple[str, str], str]]


def identify_layers(graph: keras.Function) -> dict[int, str]:
    """Return a distinct key by the `id` of each layer with weights, or nothing for a chain.

    A key depends on as little of the graph as possible, so that an app can change the rest.
    """
    nodes = _list_nodes(graph)
    if len(graph.outputs) == 1 and all(len(node.input_tensors) == 1 for node in nodes):
        return {}
    calls = defaultdict[int, list[Any]](list)
    for node in filter(lambda node: _has_weights(node.operation), _list_depth_first(graph, nodes)):
        calls[id(node.operation)].append(node)
    keys = dict.fromkeys(calls, "")
    labels = {id(node): _describe_node(node) for node in nodes}
    for hashes in _iterate_hashes(graph, nodes, labels):
        _refine_keys(keys, calls, hashes)
        if not _list_tied_layers(keys):
            break
    while tied_ids := _list_tied_layers(keys):
        key_labels = {
            id(node): labels[id(node)] + keys.get(id(node.operation), "") for node in nodes
        }
        key_count = len(set(keys.values()))
        _refine_keys(keys, calls, ancestors := _hash_ancestors(graph, nodes, key_labels))
        _refine_keys(keys, calls, _hash_descendants(graph, nodes, ancestors))
        if len(set(keys.values())) == key_count:
            # The tied layers are symmetric, so any one may be first. The others follow from it.
            first_id = min(tied_ids, key=lambda x: (keys[x], _list_shapes(calls[x][0].operation)))
            keys[first_id] = _hash_values(keys[first_id])
    return {layer_id: f".{key}" for layer_id, key in keys.items()}


def _list_nodes(graph: keras.Function) -> list[Any]:
    nodes = [n for _, nodes in sorted(graph._nodes_by_depth.items(), reverse=True) for n in nodes]
    return [node for node in nodes if node.input_tensors]


def _list_tied_layers(keys: dict[int, str]) -> list[int]:
    counts = Counter(keys.values())
    return [layer_id for layer_id, key in keys.items() if not key or counts[key] > 1]


def _list_shapes(layer: keras.Layer) -> list[tuple[int, ...]]:
    return sorted(tuple(variable.shape) for variable in layer.weights)


def _refine_keys(keys: dict[int, str], calls: dict[int, list[Any]], hashes: dict[int, str]) -> None:
    for layer_id in _list_tied_layers(keys):
        outputs = [hashes[id(tensor)] for node in calls[layer_id] for tensor in node.outputs]
        keys[layer_id] = _hash_values(keys[layer_id], sorted(outputs))


def _iterate_hashes(
    graph: keras.Function, nodes: list[Any], labels: dict[int, str]
) -> Iterator[dict[int, str]]:
    """Yield hashes by each tensor's `id`, which depend on more and more of the graph.

    For the last two, this adds to `labels` what differs between otherwise equal nodes.
    """
    yield _hash_ancestors(graph, nodes, None)
    yield (exact := _hash_ancestors(graph, nodes, labels))
    yield _hash_descendants(graph, nodes, exact)
    twin_groups = defaultdict(list)
    for node in nodes:
        if not _is_dropout(node.operation):
            twin_groups[exact[id(node.outputs[0])]].append(node)
    for twins in (group for group in twin_groups.values() if len(group) > 1):
        options = _select_varying_options([node.operation for node in twins])
        descriptions = [_describe_call(node, options) for node in twins]
        if len(set(descriptions)) > 1:
            for node, description in zip(twins, descriptions, strict=True):
                labels[id(node)] += description
    yield (exact := _hash_ancestors(graph, nodes, labels))
    yield _hash_descendants(graph, nodes, exact)


def _select_varying_options(operations: list[keras.Operation]) -> _Options:
    """Only an option with two values counts, so one that a Keras release adds changes nothing."""
    options: _Options = {}
    while operations:
        if id(operation := operations.pop()) not in options:
            name = type(operation).__name__
            options[id(operation)] = {(name, key): x for key, x in get_options(operation).items()}
            operations += _list_children(operation)
    counts = Counter(key for key, _ in {pair for item in options.values() for pair in item.items()})
    return {
        operation_id: {key: text for key, text in item.items() if counts[key] > 1}
        for operation_id, item in options.items()
    }


def _list_children(operation: keras.Operation) -> list[keras.Operation]:
    """Only a graph's children are in an order that depends on how the app wrote it."""
    if isinstance(operation, keras.Function):
        children = operation.operations
    elif isinstance(operation, keras.Layer):
        paths = identify_attributes(operation)
        children = sorted(operation._layers, key=lambda child: paths.get(id(child), ""))
    else:
        children = []
    return [child for child in children if not isinstance(child, _OMITTED_CLASSES)]


def _describe_call(node: Any, options: _Options) -> str:
    arguments = {key: value for key, value in node.arguments.kwargs.items() if value is not None}
    constants = sorted(format_constants(arguments).items())
    return _hash_values(
        _describe_node(node), constants, _describe_operation(node.operation, options)
    )


def _describe_operation(operation: keras.Operation, options: _Options) -> str:
    """Return a hash of its options and its structure, which has no name of a layer."""
    if isinstance(operation, keras.Function):
        nodes = _list_nodes(operation)
        labels = {id(node): _describe_call(node, options) for node in nodes}
        hashes = _hash_ancestors(operation, nodes, labels)
        children = [hashes[id(tensor)] for tensor in operation.outputs]
    else:
        children = [_describe_operation(child, options) for child in _list_children(operation)]
    constants = sorted(options.get(id(operation), {}).items())
    return _hash_values(type(operation).__name__, constants, children)


def _list_operands(node: Any) -> list[keras.KerasTensor]:
    """Return them in the order of the parameters. Keras sorts keyword arguments by name."""
    if len(node.input_tensors) == 1 or not (keywords := node.arguments.kwargs):
        return list(node.input_tensors)
    names = [*inspect.signature(node.operation.call).parameters, *sorted(keywords)]
    values = [node.arguments.args, *(keywords[name] for name in sorted(keywords, key=names.index))]
    return [x for x in keras.tree.flatten(values) if isinstance(x, keras.KerasTensor)]


def _list_depth_first(graph: keras.Function, nodes: list[Any]) -> list[Any]:
    producers = {id(tensor): node for node in nodes for tensor in node.outputs}
    visited, stack = {}, list(graph.outputs)
    while stack:
        if (node := producers.get(id(stack.pop()))) and id(node) not in visited:
            visited[id(node)] = node
            stack += _list_operands(node)
    return list(visited.values())


def _hash_ancestors(
    graph: keras.Function, nodes: list[Any], labels: dict[int, str] | None
) -> dict[int, str]:
    """`labels` is by each node's `id`. Without it, the hashes omit unary operations and options."""
    hashes = {
        id(x): str(index) if _DEFAULT_INPUT_NAME.fullmatch(x.name) else x.name
        for index, x in enumerate(graph.inputs)
    }
    for node in nodes:
        operands = [hashes[id(tensor)] for tensor in _list_operands(node)]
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
        for index, tensor in enumerate(_list_operands(node)):
            use = _hash_values(outputs, 0 if _is_commutative(node) else index)
            uses[id(tensor)] += outputs[0][1] if _is_dropout(node.operation) else [use]
    return {tensor_id: _hash_values(sorted(values)) for tensor_id, values in uses.items()}


def _describe_node(node: Any) -> str:
    options = [getattr(node.operation, name, None) for name in _OPTIONS]
    values = [getattr(x, "__name__", x) for x in (*options, *node.arguments.args)]
    constants = [text for x in values if x is not None and (text := format_constant(x))]
    return f"{type(node.operation).__name__}{constants}"


def _has_weights(operation: keras.Operation) -> bool:
    return isinstance(operation, keras.Layer) and bool(operation.weights)


def _is_commutative(node: Any) -> bool:
    return type(node.operation).__name__ in _COMMUTATIVE_CLASSES


def _is_dropout(operation: keras.Operation) -> bool:
    return isinstance(operation, keras.layers.Dropout)


def _hash_values(*values: object) -> str:
    return hashlib.sha256(repr(values).encode()).hexdigest()[:12]
