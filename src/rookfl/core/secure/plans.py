"""What a key holder reads of a descriptor's plan. Devices enforce it, whatever their task."""

import msgspec
from msgspec import Struct

from rookfl.core.masking.descriptor import Descriptor, MaskingError
from rookfl.core.secure.encoding import compute_max_body_norm
from rookfl.core.secure.parameters import decode_parameters


class TaskPlan(Struct, frozen=True, kw_only=True):
    """The fields that the plan of every task but training has. Clients refuse an unknown task."""

    task: str = ""
    # No device's body has a larger L2 norm.
    max_norm: float = 0.0
    # A device is in at most one sum for each of these.
    subject_digests: tuple[str, ...] = ()


def decode_task_plan(descriptor: Descriptor) -> TaskPlan:
    """The result has no `task` in a training round."""
    try:
        return msgspec.json.decode(descriptor.plan, type=TaskPlan)
    except msgspec.DecodeError as error:
        raise MaskingError(f"the descriptor's plan is invalid: {error}") from error


def get_max_norm(descriptor: Descriptor) -> float:
    """Return the largest L2 norm that one device adds to the bodies. Raises `MaskingError`."""
    if (plan := decode_task_plan(descriptor)).task:
        return plan.max_norm
    if not (parameters := decode_parameters(descriptor)).is_private:
        raise MaskingError("the plan lacks is_private, so devices do not bound their words")
    return compute_max_body_norm(parameters)
