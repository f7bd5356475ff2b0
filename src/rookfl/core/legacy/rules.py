"""What differs between the arithmetic of formats 2 to 5. Nothing here may change."""

from typing import Literal

from msgspec import Struct, structs

from rookfl.core.config import JobConfig


class FormatRules(Struct, frozen=True, kw_only=True):
    # The adaptive optimizer's weight decay includes biases and normalization gains.
    decays_vectors: bool
    # It takes smaller steps in a layer of many units, and a large first step from chance level.
    scales_by_row_count: bool
    starts_fast: bool
    # The moving average's part of a version, once the optimizer has taken 50 steps.
    late_average_fraction: float
    # Tensors are trained, averaged or frozen, and a model keeps its metadata.
    has_tensor_roles: bool
    # `whitened` selects the adaptive optimizer, or with privacy the private one.
    replaces_whitened_optimizer: bool
    # What decides the weights.
    weighting: Literal["strata", "arrival_times", "reports"]
    # A private round caps the weights at this quantile (journal/private-weights.md).
    private_weight_quantile: float
    # A tensor with an unclear name is trained, and only averaged tensors have lower bounds.
    trains_unclear_tensors: bool
    # The weights test is relaxed by the model's age, and a relaxed round cannot disable it.
    tracks_model_age: bool
    # Devices that change while others do not set no limits (journal/broken-builds.md).
    isolates_changed_devices: bool
    # The adaptive optimizer bounds each value's step by the devices' change of that value.
    bounds_adaptive_steps: bool
    # Completion rates are fitted to pairs of features too.
    fits_completion_interactions: bool
    # The factor of a direction class is within this factor of 1.
    max_direction_ratio: int
    # The largest text ratio of a group.
    max_text_ratio: int
    # Under a tenth of the devices can hold most of the text.
    counts_small_groups: bool
    # A secure sum's scale and word size follow from the largest possible sum.
    bounds_secure_sums: bool
    # A value of a secure sum that is within the rounding error is 0.
    removes_secure_noise: bool
    # Averaged tensors have a sum of their own, which is neither rounded coarsely nor normalized.
    has_exact_sums: bool
    # No role depends on values that training has changed.
    has_stable_roles: bool
    # The entries of a secure round have app versions.
    lists_secure_app_versions: bool
    # Distinct attribute values have distinct strata, and a known share can be that of a script.
    has_distinct_strata: bool
    rejects_nan_state: bool
    # The copies of a tied embedding take one step in a private or secure job.
    ties_embeddings: bool
    # A plain round measures controls and statistics apart from the trained tensors.
    separates_norms: bool
    # A change between `adaptive` and `whitened` restarts the optimizer, also without privacy.
    restarts_on_kind_change: bool
    # `fine_tune = false` of a private job outlasts the optimizer's state.
    stores_random_tensors: bool
    # A private secure sum is divided by one slice's part of the quorum.
    scales_private_slices: bool


_FORMAT_2_RULES = FormatRules(
    scales_private_slices=False,
    decays_vectors=True,
    scales_by_row_count=False,
    starts_fast=False,
    late_average_fraction=0.65,
    has_tensor_roles=False,
    replaces_whitened_optimizer=False,
    weighting="strata",
    private_weight_quantile=0.5,
    trains_unclear_tensors=False,
    tracks_model_age=False,
    isolates_changed_devices=False,
    bounds_adaptive_steps=False,
    fits_completion_interactions=False,
    max_direction_ratio=2,
    max_text_ratio=4,
    counts_small_groups=False,
    bounds_secure_sums=False,
    removes_secure_noise=False,
    has_exact_sums=False,
    has_stable_roles=False,
    lists_secure_app_versions=False,
    has_distinct_strata=False,
    rejects_nan_state=False,
    ties_embeddings=False,
    separates_norms=False,
    restarts_on_kind_change=False,
    stores_random_tensors=False,
)
_FORMAT_3_RULES = structs.replace(
    _FORMAT_2_RULES,
    has_tensor_roles=True,
    replaces_whitened_optimizer=True,
    weighting="arrival_times",
)
_FORMAT_4_RULES = structs.replace(
    _FORMAT_3_RULES,
    decays_vectors=False,
    scales_by_row_count=True,
    starts_fast=True,
    late_average_fraction=0.85,
    trains_unclear_tensors=True,
    tracks_model_age=True,
    isolates_changed_devices=True,
    weighting="reports",
    private_weight_quantile=0.9,
)
_FORMAT_5_RULES = structs.replace(
    _FORMAT_4_RULES,
    scales_private_slices=True,
    bounds_adaptive_steps=True,
    fits_completion_interactions=True,
    max_direction_ratio=8,
    max_text_ratio=8,
    counts_small_groups=True,
    bounds_secure_sums=True,
    removes_secure_noise=True,
    has_exact_sums=True,
    has_stable_roles=True,
    lists_secure_app_versions=True,
    has_distinct_strata=True,
    rejects_nan_state=True,
    ties_embeddings=True,
    separates_norms=True,
    restarts_on_kind_change=True,
    stores_random_tensors=True,
)

# A record of format 1 is converted to format 2 when it is read.
_RULES = {2: _FORMAT_2_RULES, 3: _FORMAT_3_RULES, 4: _FORMAT_4_RULES, 5: _FORMAT_5_RULES}


def get_rules(config: JobConfig) -> FormatRules:
    """A later format gets those of format 5, with which its first round converts stored state."""
    return _RULES[min(config.format_version, 5)]


def get_initial_rules(config: JobConfig) -> FormatRules:
    """Return those of the format in which the job was created."""
    return _RULES[min(config.initial_format_version or config.format_version, 5)]
