"""Runs a Flower `NumPyClient` as a device's training function. It does not import Flower.

Flower passes parameters as a list, so `names` gives each position's tensor name, for example
`list(module.state_dict())`.
"""

import logging
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from rookfl.client.training import AssignedTraining, TrainingFunction, TrainingResult
from rookfl.core.config import TrainingSettings
from rookfl.tensors import Tensors, encode_tensors
from rookfl.tensors.role_inference import TensorRole, encode_roles

Arrays = list[NDArray[Any]]

_logger = logging.getLogger(__name__)


class NumPyClient(Protocol):
    def get_parameters(self, config: Any, /) -> Arrays: ...

    def fit(self, parameters: Arrays, config: Any, /) -> tuple[Arrays, int, Mapping[str, Any]]: ...

    def evaluate(
        self, parameters: Arrays, config: Any, /
    ) -> tuple[float, int, Mapping[str, Any]]: ...


def save_parameters(
    client: NumPyClient,
    names: Sequence[str],
    path: str | Path,
    roles: Mapping[str, TensorRole] | None = None,
) -> None:
    """Write the client's parameters as a job's initial model.

    A client does not expose its module, so `roles` gives the role of some or all of `names`, for
    example `rookfl.client.pytorch.get_roles(module)`. The job infers the others.
    """
    arrays = _name_arrays(names, client.get_parameters({}))
    if roles and (unknown_names := sorted(roles.keys() - arrays.keys())):
        raise ValueError(f"roles has the tensors {unknown_names}, which names lacks")
    Path(path).write_bytes(encode_tensors(arrays, encode_roles(roles) if roles else None))


def adapt_client(client: NumPyClient, names: Sequence[str]) -> TrainingFunction:
    """The function calls `evaluate` and then `fit`, with the job's `[training]` as `config`."""
    dtypes: dict[str, np.dtype[Any]] | None = None

    def train(model: Tensors, settings: TrainingSettings) -> TrainingResult:
        nonlocal dtypes
        if model.keys() != set(names):
            raise ValueError(f"names is {list(names)}; the job's model has {sorted(model)}")
        if dtypes is None:
            dtypes = _read_float_dtypes(client, names)
        # A job stores float32, and Flower gives a client the dtypes that it has returned.
        parameters = [
            model[name].astype(dtypes[name], copy=False) if name in dtypes else model[name]
            for name in names
        ]
        # `evaluate` may modify its arrays, because Flower passes new ones to each call.
        loss, evaluated_count, metrics = client.evaluate(
            [np.copy(array) for array in parameters], dict(settings)
        )
        # A client without `evaluate` inherits one that returns a loss of 0 on 0 examples.
        metrics = {"loss": loss, **metrics} if evaluated_count else {}
        if isinstance(settings, AssignedTraining) and settings.is_evaluation:
            return TrainingResult({}, evaluated_count, metrics=metrics)
        # Unlike a copy, `settings` records whether `fit` reads the work plan.
        trained_parameters, example_count, _ = client.fit(parameters, settings)
        return TrainingResult(
            _name_arrays(names, trained_parameters), example_count, metrics=metrics
        )

    return train


def _read_float_dtypes(client: NumPyClient, names: Sequence[str]) -> dict[str, np.dtype[Any]]:
    try:
        arrays = _name_arrays(names, client.get_parameters({}))
    except Exception as error:
        # Flower needs this method on at most one client, and a model may have no parameters yet.
        _logger.info("the client gets float32 arrays, because get_parameters failed: %r", error)
        return {}
    dtypes = {name: np.asarray(array).dtype for name, array in arrays.items()}
    return {name: dtype for name, dtype in dtypes.items() if dtype.kind == "f"}


def _name_arrays(names: Sequence[str], arrays: Arrays) -> Tensors:
    if not len(set(names)) == len(names) == len(arrays):
        raise ValueError(
            f"the client returned {len(arrays)} arrays; names is {list(names)}, "
            "and must have one distinct name for each"
        )
    return dict(zip(names, arrays, strict=True))
