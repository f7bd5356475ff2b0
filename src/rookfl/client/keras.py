"""Conversion between a Keras 3 model and a job's tensors. `rookfl.client` does not import it."""

import json
import re
import reprlib
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import keras
import numpy as np
from numpy.typing import NDArray

from rookfl.client.keras_attributes import identify_attributes
from rookfl.client.keras_graphs import identify_layers
from rookfl.client.training import Metrics, TrainingResult, subtract_tensor
from rookfl.tensors import Tensors, encode_tensors
from rookfl.tensors.control_variates import split_controls
from rookfl.tensors.layer_names import LAYER_NAMES_KEY, get_layer_names
from rookfl.tensors.role_inference import Roles, encode_roles, infer_buffer_role

# `Bidirectional` puts this before the name of its layer.
_DIRECTION_PATTERN = "(?:forward|backward)_"

# By network, the result of `_match_names` in the last `load_weights`.
_loaded_names = WeakKeyDictionary[keras.Layer, dict[str, str]]()

_formatter = reprlib.Repr()
_formatter.maxstring = 200


class _Weight(NamedTuple):
    variable: keras.Variable
    layer: keras.Layer
    is_buffer: bool


class _Alias(NamedTuple):
    """A layer's or variable's name by its attribute or graph: `dense.query` for `dense_1`."""

    name: str
    # Whether a sibling of its class has equal shapes, so that a swap would raise no error.
    is_required: bool
    # Whether the order of two operands or assignments alone would swap it with such a sibling.
    is_order_dependent: bool


def get_roles(network: keras.Layer) -> Roles:
    """Return the role of each weight, under its name in the job's model."""
    return _infer_roles(_index_weights(network))


def _infer_roles(weights: dict[str, _Weight]) -> Roles:
    roles: Roles = {}
    for name, (variable, layer, is_buffer) in weights.items():
        if variable.trainable:
            # The optimizer overwrites the scales of a float8 layer with their measured values.
            roles[name] = "averaged" if variable.overwrite_with_gradient else "trained"
        elif layer.trainable and is_buffer and not layer._is_quantized:
            roles[name] = infer_buffer_role(name, _convert_to_array(variable))
        else:
            roles[name] = "frozen"
    return roles


def save_weights(network: keras.Layer, path: str | Path, *, include_frozen: bool = True) -> None:
    """Write the weights and their roles. A shared weight is stored once.

    Without `include_frozen`, every device must have its own copy of the frozen weights.
    """
    weights = _index_weights(network)
    _check_sublayers_built(network, "", include_frozen)
    if keras.backend.backend() == "torch":
        _check_torch_containers(network, weights, include_frozen)
    roles = {
        n: role for n, role in get_roles(network).items() if include_frozen or role != "frozen"
    }
    arrays = {name: _convert_to_array(weights[name].variable) for name in roles}
    metadata = encode_roles(roles)
    if layer_names := _create_layer_names(network, roles):
        metadata[LAYER_NAMES_KEY] = json.dumps(layer_names, separators=(",", ":"))
    Path(path).write_bytes(encode_tensors(arrays, metadata))


def load_weights(network: keras.Layer, model: Tensors) -> None:
    """Copy `model` into `network`. It may lack the frozen weights."""
    roles = _infer_roles(weights := _index_weights(network))
    if get_layer_names(model) is None:
        _check_order_independent(network, model)
    names = _match_names(network, split_controls(model)[0], weights)
    model = {name: model[model_name] for model_name, name in names.items()}
    missing_names = [name for name in weights if name not in model and roles[name] != "frozen"]
    unknown_names = sorted(model.keys() - weights.keys())
    if missing_names or unknown_names:
        raise ValueError(
            f"the job's model lacks the network's weights {_formatter.repr(missing_names)} "
            f"and has the unknown tensors {_formatter.repr(unknown_names)}; an unnamed layer "
            "must keep its attribute, or its connections in a functional model"
        )
    _loaded_names[network] = names
    for name, array in model.items():
        variable = weights[name].variable
        if array.shape != tuple(variable.shape):
            raise ValueError(
                f"tensor {name!r} has shape {array.shape} in the job's model "
                f"and {tuple(variable.shape)} in the network"
            )
        # On the NumPy and JAX backends, the variable could share the array's memory.
        variable.assign(array.copy())
    # `Normalization` computes with a copy of its weights, which this call refreshes.
    for layer in {weights[name].layer for name in model}:
        if hasattr(layer, "finalize_state"):
            layer.finalize_state()


def create_result(
    network: keras.Layer, model: Tensors, example_count: int, metrics: Metrics | None = None
) -> TrainingResult:
    """Return the change of `network` since `load_weights(network, model)`."""
    weights, delta = _index_weights(network), {}
    # A copy of the arrays has no layer names.
    names = _match_names(network, model, weights) | _loaded_names.get(network, {})
    for name, array in model.items():
        variable = weights[names[name]].variable
        if variable.dtype == "bfloat16":
            array = _convert_to_array(keras.ops.cast(array, "bfloat16"))
        delta[name] = subtract_tensor(_convert_to_array(variable), array)
    return TrainingResult(delta, example_count, is_delta=True, metrics=metrics or {})


def _check_order_independent(network: keras.Layer, model: Tensors) -> None:
    paths = {path for path, alias in _iterate_aliases(network) if alias.is_order_dependent}
    for parts in (tuple(name.split("/")) for name in model):
        if any(parts[:length] in paths for length in range(1, len(parts) + 1)):
            raise ValueError(
                f"tensor {'/'.join(parts)!r} belongs to one of several unnamed layers with equal "
                "shapes, which only the file's metadata tells apart, and `model` has copied arrays "
                "or is from another file reader; pass the result of `download_tensors` or of "
                "`rookfl.client.decode_quantized(file_content)`"
            )


def _check_sublayers_built(layer: keras.Layer, prefix: str, include_frozen: bool) -> None:
    for name, sublayer in _iterate_sublayers(layer):
        has_build_method = type(sublayer).build is not keras.Layer.build
        may_add_weights = has_build_method and not sublayer.built and not sublayer.weights
        if may_add_weights and (include_frozen or sublayer.trainable):
            raise ValueError(
                f"layer {prefix + name!r} is not built, so its weights would be omitted; "
                "call it once, build it or remove it"
            )
        _check_sublayers_built(sublayer, f"{prefix}{name}/", include_frozen)


def _check_torch_containers(
    network: keras.Layer, weights: dict[str, _Weight], include_frozen: bool
) -> None:
    """Neither Keras nor PyTorch tracks a module or parameter in a list, tuple, set or dict."""
    addresses = {weight.variable.value.data_ptr() for weight in weights.values()}
    owners = {module: layer for layer in network._flatten_layers() for module in layer.modules()}
    for module, layer in owners.items():
        for name, value in vars(module).items():
            if name in ("_modules", "_parameters"):
                continue
            for tensor in _iterate_contained_tensors(value, set()):
                if (include_frozen or tensor.requires_grad) and tensor.data_ptr() not in addresses:
                    raise ValueError(
                        f"attribute {name!r} in layer {layer.name!r} has untracked PyTorch "
                        "tensors, which would be omitted; use torch.nn.ModuleList or ParameterList"
                    )


def _iterate_contained_tensors(value: object, visited_ids: set[int]) -> Iterator[Any]:
    import torch

    if isinstance(value, torch.nn.Parameter):
        yield value
    elif isinstance(value, torch.nn.Module) and not isinstance(value, keras.Layer):
        yield from filter(torch.is_tensor, value.state_dict(keep_vars=True).values())
    elif isinstance(value, list | tuple | set | dict) and id(value) not in visited_ids:
        visited_ids.add(id(value))
        for item in value.values() if isinstance(value, dict) else value:
            yield from _iterate_contained_tensors(item, visited_ids)


def _create_layer_names(network: keras.Layer, names: Iterable[str]) -> dict[str, str]:
    """Return the name with aliases for each of `names` that another order would swap."""
    aliases = {path: alias.name for path, alias in _iterate_aliases(network) if alias.is_required}
    saved_names = {}
    for name in names:
        path = tuple(name.split("/"))
        saved_names[name] = "/".join(aliases.get(path[:n], part) for n, part in enumerate(path, 1))
    return {name: alias for name, alias in saved_names.items() if alias != name}


def _match_names(
    network: keras.Layer, model: Tensors, weights: dict[str, _Weight]
) -> dict[str, str]:
    """Return the name in `_index_weights`, by the name in `model`."""
    paths = {(*path[:-1], alias.name): path for path, alias in _iterate_aliases(network)}
    names, layer_names = {}, json.loads(get_layer_names(model) or "{}")
    for name in model:
        path: tuple[str, ...] = ()
        for part in layer_names.get(name, name).split("/"):
            path = paths.get((*path, part), (*path, part))
        names[name] = _match_name("/".join(path), weights)
    return names


def _iterate_aliases(
    layer: keras.Layer, prefix: tuple[str, ...] = ()
) -> Iterator[tuple[tuple[str, ...], _Alias]]:
    """Yield those of the children, whose numbers follow the assignments or a graph's traversal."""
    sublayers = dict(_iterate_sublayers(layer))
    for name, sublayer in sublayers.items():
        yield from _iterate_aliases(sublayer, (*prefix, name))
    depths: dict[int, int] = {}
    if isinstance(layer, keras.Function):
        suffixes = identify_layers(layer)
        depths = {
            id(x): depth for depth, items in layer._operations_by_depth.items() for x in items
        }
    elif not (suffixes := identify_attributes(layer)):
        return
    variables = dict(_assign_names(layer._trainable_variables + layer._non_trainable_variables))
    children = variables | sublayers
    stems = {name: _get_default_stem(child) or child.name for name, child in children.items()}
    layouts = {
        (name, stems[name], shapes) for name, x in children.items() for shapes in _list_layouts(x)
    }
    counts = Counter(layout[1:] for layout in layouts)
    ambiguous_stems = {stem for (stem, _), count in counts.items() if count > 1}
    # Keras numbers a graph's layers by depth, so only the order within one depth can change.
    positions = {x: (depths.get(id(children[x[0]])), x[1:]) for x in layouts}
    position_counts = Counter(positions.values())
    tied_names = {x[0] for x, position in positions.items() if position_counts[position] > 1}
    for name, child in children.items():
        if suffix := suffixes.get(id(child)):
            alias = _Alias(stems[name] + suffix, stems[name] in ambiguous_stems, name in tied_names)
            yield (*prefix, name), alias


def _list_layouts(child: keras.Layer | keras.Variable) -> list[tuple[tuple[int, ...], ...]]:
    """Return the sorted shapes of all its weights, and those of a file without the frozen ones."""
    groups = (
        [child.weights, child.trainable_weights] if isinstance(child, keras.Layer) else [[child]]
    )
    return [tuple(sorted(tuple(x.shape) for x in group)) for group in groups if group]


def _match_name(name: str, weights: dict[str, _Weight]) -> str:
    """Release 0.5.0 stored the counter of a `Bidirectional` layer's sublayers."""
    renumbered = re.sub(rf"(/{_DIRECTION_PATTERN}\w+)_\d+/", r"\1/", name)
    return renumbered if name not in weights and renumbered in weights else name


def _index_weights(network: keras.Layer) -> dict[str, _Weight]:
    if not network.built:
        raise ValueError(f"{network.name!r} is not built; give it an Input, or call it once")
    weights: dict[int, tuple[str, _Weight]] = {}
    for name, weight in _iterate_weights(network, ""):
        weights.setdefault(id(weight.variable), (name, weight))
    result = dict(weights.values())
    if keras.backend.backend() == "torch":
        known_ids = {id(weight.variable.value) for weight in result.values()}
        for name, weight in _iterate_torch_weights(network, "", known_ids):
            if result.setdefault(name, weight) is not weight:
                raise ValueError(f"a Keras variable and a PyTorch tensor are both named {name!r}")
    return result


def _iterate_weights(layer: keras.Layer, prefix: str) -> Iterator[tuple[str, _Weight]]:
    """`Variable.path` is not unique, and changes when a model is saved and loaded."""
    for name, variable in _assign_names(
        layer._trainable_variables + layer._non_trainable_variables
    ):
        is_buffer = any(item is variable for item in layer._non_trainable_variables)
        yield prefix + name, _Weight(variable, layer, is_buffer)
    if isinstance(layer, keras.layers.TorchModuleWrapper):
        for name, variable in _iterate_torch_buffers(layer):
            yield prefix + name, _Weight(variable, layer, is_buffer=True)
    for name, sublayer in _iterate_sublayers(layer):
        yield from _iterate_weights(sublayer, f"{prefix}{name}/")


def _iterate_sublayers(layer: keras.Layer) -> Iterator[tuple[str, keras.Layer]]:
    stem_prefix = _DIRECTION_PATTERN if isinstance(layer, keras.layers.Bidirectional) else ""
    return _assign_names(layer._layers, stem_prefix)


def _iterate_torch_weights(
    layer: keras.Layer, prefix: str, known_ids: set[int]
) -> Iterator[tuple[str, _Weight]]:
    """Yield the tensors that only PyTorch tracks, and add their IDs to `known_ids`."""
    import torch

    child_names = {name for name, child in layer._modules.items() if child in layer._layers}
    is_wrapper = isinstance(layer, keras.layers.TorchModuleWrapper)
    for name, tensor in layer.state_dict(keep_vars=True).items():
        path, is_buffer = name.split("."), not isinstance(tensor, torch.nn.Parameter)
        # `_torch_params` holds the Keras variables, which include metrics and random seeds.
        if path[0] in child_names or "_torch_params" in path or id(tensor) in known_ids:
            continue
        known_ids.add(id(tensor))
        is_wrapped_buffer = is_wrapper and is_buffer and path[0] == "module"
        if isinstance(tensor, torch.Tensor) and not is_wrapped_buffer:
            alias = torch.nn.Parameter(tensor, requires_grad=False) if is_buffer else tensor
            variable = keras.Variable(
                alias, dtype=alias.dtype, trainable=alias.requires_grad, name="tensor"
            )
            yield prefix + name, _Weight(variable, layer, is_buffer)
    for name, sublayer in _iterate_sublayers(layer):
        yield from _iterate_torch_weights(sublayer, f"{prefix}{name}/", known_ids)


def _iterate_torch_buffers(layer: keras.Layer) -> Iterator[tuple[str, keras.Variable]]:
    """The wrapper has variables only for its module's parameters."""
    import torch

    for name, tensor in layer.module.state_dict(keep_vars=True).items():
        if isinstance(tensor, torch.Tensor) and not isinstance(tensor, torch.nn.Parameter):
            # A variable shares the memory of a parameter, and would copy any other tensor.
            alias = torch.nn.Parameter(tensor, requires_grad=False)
            yield name, keras.Variable(alias, dtype=tensor.dtype, trainable=False, name="buffer")


def _assign_names(siblings: Iterable[Any], stem_prefix: str = "") -> Iterator[tuple[str, Any]]:
    """Renumber the default names, such as `dense_7`, whose numbers depend on earlier models.

    A default name may start with a match of the pattern `stem_prefix`.
    """
    counts, used_names = Counter[str](), set()
    for item in siblings:
        name = stem = _get_default_stem(item, stem_prefix) or item.name
        while name in used_names:
            counts[stem] += 1
            name = f"{stem}_{counts[stem]}"
        used_names.add(name)
        yield name, item


def _get_default_stem(item: Any, stem_prefix: str = "") -> str:
    """Return a default name without its number, and an empty string for any other name."""
    stem = re.sub(r"_\d+$", "", item.name)
    class_stem = re.sub(f"^{stem_prefix}", "", stem).replace("_", "")
    return stem if class_stem == re.sub(r"[\W_]", "", type(item).__name__).lower() else ""


def _convert_to_array(tensor: Any) -> NDArray[Any]:
    if keras.backend.standardize_dtype(tensor.dtype) == "bfloat16":
        tensor = keras.ops.cast(tensor, "float32")
    return np.asarray(keras.ops.convert_to_numpy(tensor))
