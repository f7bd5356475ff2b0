"""The choice between the current arithmetic, that of a query, and that of an earlier format."""

from collections.abc import Callable
from typing import NamedTuple

from rookfl.core import tensor_roles
from rookfl.core.aggregation import planning, tensor_scales
from rookfl.core.config import JobConfig
from rookfl.core.legacy import format_6
from rookfl.core.legacy import planning as legacy_planning
from rookfl.core.legacy import tensor_roles as legacy_roles
from rookfl.core.legacy import tensor_scales as legacy_scales
from rookfl.core.legacy.derivation import LegacyDerivation
from rookfl.core.legacy.queries import LegacyQueryDerivation
from rookfl.core.legacy.secure_scales import get_plan_inputs
from rookfl.core.queries.rounds import advance_dropout_state, derive_query_plan
from rookfl.core.records.manifest import LearningState, RoundPlan
from rookfl.core.versions import publication
from rookfl.core.versions.query_versions import QueryDerivation
from rookfl.tensors import Tensors
from rookfl.tensors.role_inference import Roles


class Arithmetic(NamedTuple):
    """The functions whose results a manifest declares. The defaults are those of live rounds."""

    decode_model: Callable[[JobConfig, bytes], tuple[Tensors, Roles]] = tensor_roles.decode_model
    add_tensor_rules: Callable[..., RoundPlan] = tensor_scales.add_tensor_rules
    remove_tensor_rules: Callable[..., RoundPlan] = tensor_scales.remove_tensor_rules
    derive_plan: Callable[..., RoundPlan] = planning.derive_plan
    # The further arguments of `derive_plan`, which only the plan itself records.
    get_plan_inputs: Callable[[RoundPlan], tuple[object, ...]] = lambda plan: (plan.is_short,)
    compute_weight: Callable[..., int] = planning.compute_weight
    advance_learning_state: Callable[..., LearningState] = planning.advance_learning_state
    summarize_updates: Callable[..., publication.RoundSummary] = (
        publication.Derivation.summarize_updates
    )
    derive_version: Callable[..., publication.Publication] = publication.derive_version


_LEGACY_ARITHMETIC = Arithmetic(
    decode_model=legacy_roles.decode_model,
    add_tensor_rules=legacy_scales.add_tensor_rules,
    remove_tensor_rules=legacy_scales.remove_tensor_rules,
    derive_plan=legacy_planning.derive_plan,
    get_plan_inputs=get_plan_inputs,
    compute_weight=legacy_planning.compute_weight,
    advance_learning_state=legacy_planning.advance_learning_state,
    summarize_updates=LegacyDerivation.summarize_updates,
    derive_version=LegacyDerivation.derive_version,
)

FORMAT_6_ARITHMETIC = Arithmetic(
    advance_learning_state=format_6.advance_learning_state,
    summarize_updates=format_6.Format6Derivation.summarize_updates,
    derive_version=format_6.Format6Derivation.derive_version,
)

_QUERY_ARITHMETIC = Arithmetic(
    add_tensor_rules=lambda plan, *_: plan,
    derive_plan=derive_query_plan,
    advance_learning_state=advance_dropout_state,
    derive_version=QueryDerivation.derive_version,
)


def select_arithmetic(config: JobConfig) -> Arithmetic:
    """For the verification of a manifest, and for a round that was open at an upgrade."""
    if config.query and config.format_version <= 6:
        return _QUERY_ARITHMETIC._replace(derive_version=LegacyQueryDerivation.derive_version)
    if config.query:
        return _QUERY_ARITHMETIC
    if config.format_version <= 5:
        return _LEGACY_ARITHMETIC
    return FORMAT_6_ARITHMETIC if config.format_version == 6 else Arithmetic()
