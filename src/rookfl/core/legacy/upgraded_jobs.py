"""What an upgraded job keeps from the format in which it was created."""

from collections.abc import Callable

from rookfl.core.config import JobConfig
from rookfl.core.legacy import role_inference_format_3
from rookfl.core.legacy.rules import get_initial_rules
from rookfl.tensors import Tensors, is_float_tensor
from rookfl.tensors.role_inference import Inference, infer_role


def select_role_inference(config: JobConfig) -> Callable[[str, Tensors], Inference]:
    """No upgrade changes a role."""
    if get_initial_rules(config).trains_unclear_tensors:
        return infer_role
    if get_initial_rules(config).has_tensor_roles:
        return lambda name, model: Inference(role_inference_format_3.infer_role(name, model))
    return lambda name, model: Inference("trained" if is_float_tensor(model[name]) else "averaged")


def has_stored_default_patterns(config: JobConfig) -> bool:
    """The default `averaged_tensors` of format 2 has patterns that need not match a tensor."""
    return not get_initial_rules(config).has_tensor_roles


def measures_density_of_all_values(config: JobConfig) -> bool:
    """The stored limits of such a job would reject the density of its trained tensors alone."""
    return not get_initial_rules(config).separates_norms


def has_model_metadata(config: JobConfig) -> bool:
    return get_initial_rules(config).has_tensor_roles
