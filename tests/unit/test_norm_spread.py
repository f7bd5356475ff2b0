"""Whether a normalized round may repeat the list of a round that clipped its updates."""

from collections import Counter

import msgspec
import numpy as np
import pytest

from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.records.manifest import ExactValues
from rookfl.core.secure.tail import NORM_BINS
from rookfl.key_holder.contribution_rules import decode_contribution_rule
from rookfl.key_holder.endorsement_counts import ComparedList, EndorsementCounts
from testkit.masking import ATTEMPT, create_parameters

POLICY = HolderPolicy()


def create_rule(**changes):
    return decode_contribution_rule(msgspec.json.encode(create_parameters(8, **changes)).decode())


def count_norms(norms):
    return Counter(map(NORM_BINS.find_bin, norms))


def bound_size(norms, weights, clip_norm, **changes):
    later, earlier = create_rule(is_normalized=True, **changes), create_rule(clip_norm=clip_norm)
    return later.bound_difference_size(earlier, count_norms(norms), weights)


@pytest.mark.parametrize("seed", range(100))
def test_no_difference_of_the_sums_is_below_the_bound(seed):
    generator = np.random.default_rng(seed)
    count, outlier_count = generator.choice([3, 24, 200]), generator.integers(3)
    norms = generator.lognormal(0, generator.choice([0, 0.1, 0.5, 2]), count)
    norms[:outlier_count] *= generator.choice([0, 0.01, 0.5, 30], outlier_count)
    weights = generator.integers(1, generator.choice([2, 5, 100]), count)
    clip_norm = float(generator.choice([0.4, 1, 2, 100]))
    ratios = np.minimum(norms, clip_norm)
    multiples = np.append(ratios, np.linspace(-1, 3, 400) * ratios.max())[:, None]
    squares = np.square(weights * (ratios - multiples) * (norms > 0))
    size = bound_size(norms, weights.tolist(), clip_norm)
    assert (squares.sum(axis=1) >= (1 + size - 1e-9) * squares.max(axis=1)).all()


@pytest.mark.parametrize("changes", [{}, {"training": {"learning_rate": 0.1}}], ids=str)
@pytest.mark.parametrize("seed", range(5))
def test_ordinary_fleet_may_repeat_its_list(seed, changes):
    norms = np.random.default_rng(seed).lognormal(0, 0.5, 400)
    clip_norm = float(np.quantile(norms, 0.9))
    assert POLICY.can_hide_update(bound_size(norms, [4] * 400, clip_norm, **changes))


def test_exact_values_must_not_isolate_the_clipped_device():
    norms, weights = np.append(np.linspace(1, 4, 399), 8), [4] * 400
    assert POLICY.can_hide_update(bound_size(norms, weights, 5.0))
    assert bound_size(norms, weights, 5.0, exact=ExactValues(((0, 2),), 100.0)) == 0


def test_norms_of_a_normalized_round_do_not_show_what_a_later_round_clips():
    counts, earlier = count_norms(np.linspace(1, 4, 400)), create_rule(is_normalized=True)
    assert create_rule().bound_difference_size(earlier, counts, [4] * 400) == 0


def test_holder_needs_the_histogram_of_that_sum_and_keeps_it_across_a_restart(tmp_path):
    path, weights = tmp_path / "counts.sqlite", {f"d{index}": 4 for index in range(400)}
    counts, histogram = EndorsementCounts(path, POLICY), count_norms(np.linspace(1, 4, 400))
    earlier = ComparedList(weights, create_rule(), descriptor_digest=b"earlier")
    later = ComparedList(weights, create_rule(is_normalized=True))
    assert counts.increment_count(ATTEMPT, counts.read_count(ATTEMPT), earlier)
    counts.store_norm_counts(b"other", histogram)
    with pytest.raises(MaskingError, match="its clip norm"):
        counts.check_overlap(ATTEMPT, later)
    counts.store_norm_counts(b"earlier", histogram)
    EndorsementCounts(path, POLICY).check_overlap(ATTEMPT, later)


@pytest.mark.parametrize(("scale", "is_equal"), [(100.0, True), (1e7, False)])
def test_scale_that_can_shorten_an_update_counts_as_a_clip_norm(scale, is_equal):
    assert (create_rule(scale=scale) == create_rule(scale=2 * scale)) == is_equal
