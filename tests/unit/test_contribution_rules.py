"""The changes of a round's plan under which a key holder accepts an equal list."""

import msgspec
import pytest

from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.records.manifest import ExactValues
from rookfl.core.secure.tail import NORM_BINS
from rookfl.key_holder.contribution_rules import decode_contribution_rule
from testkit.masking import create_parameters


@pytest.mark.parametrize(
    ("is_normalized", "changes", "expected"),
    [
        (False, {"scale": 3.0, "bit_count": 32, "rotation_seed": 2, "max_weight": 9}, True),
        (True, {"clip_norm": 1.0}, True),
        (False, {"clip_norm": 1.0}, False),
        (False, {"is_normalized": True}, False),
        (False, {"is_private": True}, False),
        (False, {"frozen_tensors": ("bias",)}, False),
        (False, {"tensor_scales": {"mean": 0.5}}, False),
        (True, {"training": {"batch_size": 4}}, False),
        (True, {"exact": ExactValues(((0, 1),), 1.0)}, False),
        (True, {"max_summed_norm": 1.0}, False),
    ],
)
def test_list_repeats_only_if_no_update_can_change(is_normalized, changes, expected):
    fields = {"is_normalized": is_normalized}
    first, second = (
        decode_contribution_rule(msgspec.json.encode(create_parameters(100, **item)).decode())
        for item in (fields, fields | changes)
    )
    for rule, earlier in (first, second), (second, first):
        size = rule.bound_difference_size(earlier, {}, [1] * 100)
        assert HolderPolicy().can_hide_update(size) is expected


@pytest.mark.parametrize("is_normalized", [False, True])
def test_spread_norms_allow_another_clip_norm_only_in_a_normalized_round(is_normalized):
    norm_counts = dict.fromkeys(range(20, 40), 5)
    clip_norm = float(NORM_BINS.get_lower_bound(40))
    earlier, rule = (
        decode_contribution_rule(msgspec.json.encode(create_parameters(100, **item)).decode())
        for item in (
            {"clip_norm": clip_norm, "is_normalized": False},
            {"clip_norm": clip_norm / 2, "is_normalized": is_normalized},
        )
    )
    size = rule.bound_difference_size(earlier, norm_counts, [1] * 100)
    assert HolderPolicy(min_effective_size=4).can_hide_update(size) is is_normalized


@pytest.mark.parametrize("factor_flags", [(True, True), (True, False), (False, True)])
@pytest.mark.parametrize(("max_loss", "expected"), [(100.0, True), (10.0, False)])
def test_metric_factors_allow_no_other_metric_range(factor_flags, max_loss, expected):
    plans = (
        create_parameters(100, has_metric_factors=flag, metric_ranges={"loss": (0.0, maximum)})
        for flag, maximum in zip(factor_flags, (100.0, max_loss), strict=True)
    )
    earlier, rule = (decode_contribution_rule(msgspec.json.encode(plan).decode()) for plan in plans)
    size = rule.bound_difference_size(earlier, {}, [1] * 100)
    assert HolderPolicy().can_hide_update(size) is expected
