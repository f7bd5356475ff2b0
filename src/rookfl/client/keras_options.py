"""The options of a Keras operation, as text that is equal in each process and after a reload."""

import dis
import inspect
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from types import CodeType, EllipsisType, FunctionType
from typing import Any

import keras
import numpy as np

# An app or a longer vocabulary may change these, and the shapes already check the sizes.
_IGNORED_KEYS = frozenset(
    {"name", "built", "trainable", "training", "seed", "dropout", "recurrent_dropout"}
    | {"units", "filters", "input_dim", "output_dim"}
    | {"in_features", "out_features", "num_embeddings"}
)
# `compile`, `fit` and `predict` set these attributes of a model.
_TRAINER_ATTRIBUTES = frozenset(
    {"compiled", "loss", "optimizer", "steps_per_execution", "history"}
    | {"stop_training", "stop_evaluating", "stop_predicting"}
    | {"train_function", "test_function", "predict_function"}
)


def get_options(operation: keras.Operation) -> dict[str, str]:
    """Return the operation's own constants and functions, without those of its sublayers."""
    if isinstance(operation, keras.Function | keras.Sequential):
        # Their configs describe the graph by layer names, which have process-wide counters.
        return {}
    if isinstance(operation, keras.layers.TorchModuleWrapper):
        # Its config has its weights.
        return _get_module_options(operation.module)
    parameters = inspect.signature(type(operation).__init__).parameters
    # Most private attributes are Keras's own state.
    config = fields = {
        key.lstrip("_"): value
        for key, value in vars(operation).items()
        if key not in _TRAINER_ATTRIBUTES and (not key.startswith("_") or key[1:] in parameters)
    }
    # A custom layer may have no config, or a `get_config` that its app never calls and that fails.
    with suppress(Exception):
        config = operation.get_config()
    if not type(operation).__module__.startswith("keras."):
        # A custom `get_config` may omit arguments of the constructor.
        config = {key: x for key, x in fields.items() if key in parameters} | config
    functions = {key: _format_function(x) for key, x in fields.items() if _is_function(x)}
    arguments = operation.arguments if isinstance(operation, keras.layers.Lambda) else {}
    return format_constants(config | arguments) | functions


def _get_module_options(root: Any) -> dict[str, str]:
    modules = [module for module in root.modules() if "Dropout" not in type(module).__name__]
    options = {"modules": repr([type(module).__name__ for module in modules])}
    for index, module in enumerate(modules):
        fields = {key: x for key, x in vars(module).items() if not key.startswith("_")}
        options |= {f"{index}.{key}": text for key, text in format_constants(fields).items()}
    return options


def format_constants(values: dict[str, Any]) -> dict[str, str]:
    texts = {key: format_constant(x) for key, x in values.items() if key not in _IGNORED_KEYS}
    return {key: text for key, text in texts.items() if text}


def format_constant(value: object) -> str:
    """Return an empty string for a tensor or another object. A .keras file changes the types."""
    if isinstance(value, list | tuple):
        texts = list(map(format_constant, value))
        return f"[{', '.join(texts)}]" if all(texts) else ""
    if isinstance(value, slice):
        return f"slice{format_constant((value.start, value.stop, value.step))}"
    if isinstance(value, np.generic | np.ndarray):
        return format_constant(value.tolist())
    if isinstance(value, int | float):
        # A float32 has only these digits.
        return f"{value:.6g}" if isinstance(value, float) else str(int(value))
    return repr(value) if isinstance(value, str | EllipsisType | None) else ""


def _is_function(value: object) -> bool:
    return inspect.isroutine(value) or isinstance(value, partial)


def _format_function(function: Any, depth: int = 0) -> str:
    """Return its name or a lambda's code, and its bound values. A closure can refer to itself."""
    if depth > 2 or not _is_function(function):
        return format_constant(function)
    if isinstance(function, partial):
        texts, values = [], [function.func, *function.args, *sorted(function.keywords.items())]
    elif function.__name__ == "<lambda>":
        texts, values = [*_iterate_tokens(function.__code__)], [*(function.__defaults__ or ())]
        values += _iterate_closure(function)
    elif not isinstance(function, FunctionType) or str(function.__module__).startswith("keras."):
        return str(getattr(function, "__name__", ""))
    else:
        texts, values = [function.__name__], [*_iterate_closure(function)]
    return repr([*texts, *filter(None, (_format_function(x, depth + 1) for x in values))])


def _iterate_closure(function: FunctionType) -> Iterator[object]:
    for cell in function.__closure__ or ():
        # A cell is empty until its variable is assigned.
        with suppress(ValueError):
            yield cell.cell_contents


def _iterate_tokens(code: CodeType) -> Iterator[str]:
    """Yield the names, numbers, strings and operators. The other bytecode differs by version."""
    for instruction in dis.get_instructions(code):
        value = instruction.argval
        if instruction.opcode in dis.hasname or instruction.opname == "COMPARE_OP":
            yield value
        elif instruction.opname == "UNARY_NEGATIVE":
            yield "-"
        elif instruction.opname == "BINARY_OP" and instruction.argrepr != "[]":
            yield instruction.argrepr
        elif instruction.opname in ("LOAD_CONST", "LOAD_SMALL_INT"):
            values = (value.start, value.stop, value.step) if isinstance(value, slice) else [value]
            yield from (repr(x) for x in values if isinstance(x, int | float | str))
