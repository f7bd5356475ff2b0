"""The tensor rules in the plans of formats 2 to 5."""

from msgspec import UNSET, structs

from rookfl.core.aggregation import tensor_scales
from rookfl.core.config import JobConfig
from rookfl.core.legacy.rules import get_initial_rules, get_rules
from rookfl.core.records.manifest import RoundPlan
from rookfl.tensors import Tensors
from rookfl.tensors.role_inference import Roles


def add_tensor_rules(plan: RoundPlan, config: JobConfig, base: Tensors, roles: Roles) -> RoundPlan:
    if not get_rules(config).has_tensor_roles:
        return plan
    plan = tensor_scales.add_tensor_rules(plan, config, base, roles)
    # A secure job kept the encoding of the format in which it was created.
    if (
        get_initial_rules(config) if config.secure_aggregation else get_rules(config)
    ).has_exact_sums:
        return plan
    summed = {name: tensor for name, tensor in base.items() if roles[name] != "frozen"}
    return structs.replace(
        plan,
        tensor_scales=tensor_scales.compute_tensor_scales(config, summed, roles, exact_names=()),
        exact=plan.exact if plan.secure and plan.secure.allows_exact else UNSET,
        averaged_spans=UNSET,
        control_span=UNSET,
    )


def remove_tensor_rules(plan: RoundPlan, config: JobConfig) -> RoundPlan:
    """The scales of format 2 follow from the learning state."""
    return (
        tensor_scales.remove_tensor_rules(plan, config)
        if get_rules(config).has_tensor_roles
        else plan
    )
