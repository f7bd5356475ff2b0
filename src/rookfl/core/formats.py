"""The rules by which each stored format computes a round (journal/stored-formats.md).

The rules of a released format never change, because its versions must still verify and its nodes
may take over a round during an upgrade. A changed behavior is a new field, which format 2 gives
the earlier value. `records/migrations.py` has each format's settings.
"""

from collections.abc import Mapping
from typing import Literal

from msgspec import Struct, structs

# The version of manifests and job records, and of the rules by which a round is computed.
FORMAT_VERSION = 6
# A rolling upgrade can start from this format. A job of an earlier one is upgraded when it is read.
MIN_LIVE_FORMAT_VERSION = 5


class FormatRules(Struct, frozen=True, kw_only=True):
    # Devices receive these keys unless the job's `training` table sets them.
    default_training: Mapping[str, float]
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
    # What decides the weights. "arrival_times" also has probe rounds and short rounds.
    weighting: Literal["strata", "arrival_times", "reports"]
    # A private round caps the weights at this quantile (journal/private-weights.md).
    private_weight_quantile: float
    # A metric outside its range is counted as invalid instead of being clamped.
    rejects_invalid_metrics: bool
    # Those of format 3 did not represent the fleet, and no version depends on them.
    has_evaluation_rounds: bool
    has_publication_times: bool
    # A shard owner does not wait for a failure domain that is down.
    skips_unavailable_domains: bool
    # A tensor with an unclear name is trained, and only averaged tensors have lower bounds.
    trains_unclear_tensors: bool
    # The weights test is relaxed by the model's age, and a relaxed round cannot disable it.
    tracks_model_age: bool
    # Devices that change while others do not set no limits (journal/broken-builds.md).
    isolates_changed_devices: bool
    # The least limit of a norm over the previous round's third quartile (journal/large-lstm.md).
    max_norm_ratio: float
    # A time budget closes a round, and late reports correct later budgets.
    has_time_budget: bool
    # A cohort is fixed before its round opens, and its devices prefetch and report.
    invites_ahead: bool
    # The default of `check_in_period_seconds`. With None, the leader steers the period.
    default_check_in_period_seconds: float | None
    # Nodes derive and fetch a version while its round still drains (journal/round-gap.md).
    overlaps_publication: bool
    # Checkpoints and their slices omit the unused bits of the sum.
    packs_sums: bool
    # Nodes test their links, and the plan stores each member's shard.
    places_by_capacity: bool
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
    # Metrics are weighted by their own round's dropout, and not as the updates are.
    corrects_metrics_at_close: bool
    # Their sums are not limited to 64 bits.
    has_wide_metric_sums: bool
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
    # Aggregators tell the leader which devices an evaluation's selection must wait for.
    reports_absences: bool
    # A shard's head has `refusal_buckets`.
    commits_refusals: bool
    # A selecting round has `quorum_wait_seconds`.
    stores_quorum_wait: bool
    # A private secure sum is divided by one slice's part of the quorum.
    scales_private_slices: bool
    # A version record has `tensor_digest`.
    stores_tensor_digests: bool


_FORMAT_2_RULES = FormatRules(
    reports_absences=False,
    commits_refusals=False,
    stores_quorum_wait=False,
    scales_private_slices=False,
    stores_tensor_digests=False,
    default_training={"proximal_mu": 0.1, "max_step_count": 4},
    decays_vectors=True,
    scales_by_row_count=False,
    starts_fast=False,
    late_average_fraction=0.65,
    has_tensor_roles=False,
    replaces_whitened_optimizer=False,
    weighting="strata",
    private_weight_quantile=0.5,
    rejects_invalid_metrics=False,
    has_evaluation_rounds=False,
    has_publication_times=False,
    skips_unavailable_domains=False,
    trains_unclear_tensors=False,
    tracks_model_age=False,
    isolates_changed_devices=False,
    max_norm_ratio=20.0,
    has_time_budget=False,
    invites_ahead=False,
    default_check_in_period_seconds=300.0,
    overlaps_publication=False,
    packs_sums=False,
    places_by_capacity=False,
    bounds_adaptive_steps=False,
    fits_completion_interactions=False,
    max_direction_ratio=2,
    max_text_ratio=4,
    counts_small_groups=False,
    bounds_secure_sums=False,
    removes_secure_noise=False,
    has_exact_sums=False,
    has_stable_roles=False,
    corrects_metrics_at_close=False,
    has_wide_metric_sums=False,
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
    rejects_invalid_metrics=True,
    has_publication_times=True,
    skips_unavailable_domains=True,
)
_FORMAT_4_RULES = structs.replace(
    _FORMAT_3_RULES,
    # Each local step keeps 1 - rate * proximal_mu of the earlier ones, and weights assume all.
    default_training={"proximal_mu": 0.01, "max_step_count": 4},
    decays_vectors=False,
    scales_by_row_count=True,
    starts_fast=True,
    late_average_fraction=0.85,
    trains_unclear_tensors=True,
    tracks_model_age=True,
    isolates_changed_devices=True,
    max_norm_ratio=50.0,
    has_time_budget=True,
    weighting="reports",
    private_weight_quantile=0.9,
    invites_ahead=True,
    default_check_in_period_seconds=None,
    overlaps_publication=True,
    packs_sums=True,
    places_by_capacity=True,
    has_evaluation_rounds=True,
)
_FORMAT_5_RULES = structs.replace(
    _FORMAT_4_RULES,
    reports_absences=True,
    commits_refusals=True,
    stores_quorum_wait=True,
    scales_private_slices=True,
    stores_tensor_digests=True,
    bounds_adaptive_steps=True,
    fits_completion_interactions=True,
    max_direction_ratio=8,
    max_text_ratio=8,
    counts_small_groups=True,
    bounds_secure_sums=True,
    removes_secure_noise=True,
    has_exact_sums=True,
    has_stable_roles=True,
    corrects_metrics_at_close=True,
    has_wide_metric_sums=True,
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


def get_format_rules(format_version: int) -> FormatRules:
    """A later format gets the current rules, so that a client can read its configuration."""
    return _RULES[min(format_version, 5)]
