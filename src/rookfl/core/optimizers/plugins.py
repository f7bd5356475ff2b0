"""Server optimizers that an installed package provides through an entry point."""

import contextlib
import importlib.metadata
from collections.abc import Iterator

import numpy as np

from rookfl.core.optimizer_interface import OptimizerError, ServerOptimizer, StepInput, Vector
from rookfl.core.settings.optimizer import PluginConfig
from rookfl.tensors import MAX_MODEL_BYTES, Tensors, decode_tensors, encode_tensors

ENTRY_POINT_GROUP = "rookfl.optimizers"
# With the largest safetensors header, a state must fit a blob that peers and a restore accept.
MAX_STATE_SIZE = 12 * MAX_MODEL_BYTES - 10**8

# An error's text becomes an abandon reason, which the job record stores.
_MAX_ERROR_LENGTH = 300


def check_plugin(config: PluginConfig) -> None:
    """Raise `OptimizerError` unless the plugin loads and accepts its options."""
    PluginOptimizer(config)


class PluginOptimizer:
    """Raises `OptimizerError` for every failure of the plugin."""

    def __init__(self, config: PluginConfig) -> None:
        self._name = config.name
        with self._convert_errors("cannot be loaded"):
            entry_points = importlib.metadata.entry_points(group=ENTRY_POINT_GROUP)
        if config.name not in entry_points.names:
            raise OptimizerError(
                f"optimizer.name is {config.name!r}; the installed entry points of group "
                f"{ENTRY_POINT_GROUP} are {sorted(entry_points.names)}"
            )
        with self._convert_errors("cannot be loaded"):
            create_plugin = entry_points[config.name].load()
        with self._convert_errors("refuses optimizer.options"):
            self._plugin: ServerOptimizer = create_plugin(**config.options)
        if not callable(getattr(self._plugin, "compute_step", None)):
            raise OptimizerError(f"optimizer plugin {config.name!r} has no compute_step method")

    def compute_step(self, inputs: StepInput) -> tuple[Vector, Tensors]:
        # The step is added to these arrays, so a change in place would count twice.
        for tensor in inputs.model.values():
            tensor.flags.writeable = False
        with self._convert_errors("failed"):
            step, state = self._plugin.compute_step(inputs)
            step = np.asarray(step, np.float64)
            if step.shape != inputs.mean_delta.shape:
                raise ValueError(
                    f"the step has shape {step.shape}; expected {inputs.mean_delta.shape}"
                )
            return step, self._check_state(state)

    def _check_state(self, state: Tensors) -> Tensors:
        size = sum(np.asarray(tensor).nbytes for tensor in state.values())
        if size > MAX_STATE_SIZE:
            raise ValueError(f"the state has {size} bytes; expected at most {MAX_STATE_SIZE}")
        # A state that cannot be read back would fail every later round.
        state = decode_tensors(encode_tensors(state))
        for name, tensor in state.items():
            if np.isnan(tensor).any():
                raise ValueError(f"the state's tensor {name!r} holds NaN")
        return state

    @contextlib.contextmanager
    def _convert_errors(self, description: str) -> Iterator[None]:
        try:
            yield
        # sys.exit() in a plugin would otherwise end `rookfl verify` without a verdict.
        except (Exception, SystemExit) as error:
            cause = ascii(error)[:_MAX_ERROR_LENGTH]
            raise OptimizerError(
                f"optimizer plugin {self._name!r} {description}: {cause}"
            ) from error
