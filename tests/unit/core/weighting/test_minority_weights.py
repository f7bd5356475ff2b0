"""Groups that one feature alone, or a direction factor of 2, cannot give their share."""

from types import SimpleNamespace

import numpy as np
import pytest

from rookfl.core.weighting import measured_weights
from tests.unit.core.weighting import direction_fleet
from tests.unit.core.weighting.measured_fleet import Fleet, Group


@pytest.mark.parametrize("strata", [("en/0", "de/0"), ("en/0/north", "en/0/south")], ids=str)
@pytest.mark.parametrize("difference", [{"training": 10}, {"upload": 1e5}], ids=str)
def test_dropout_that_stratum_and_speed_predict_only_together_is_corrected(strata, difference):
    groups = [
        Group(750, completion_rate, stratum, **speeds)
        for stratum, rates in zip(strata, [(0.35, 0.9), (0.9, 0.35)], strict=True)
        for completion_rate, speeds in zip(rates, [{}, difference], strict=True)
    ]
    assert Fleet(*groups).run_rounds() == pytest.approx([0.25] * 4, abs=0.03)


def test_small_group_with_most_of_the_text_has_most_of_the_weight():
    fleet = direction_fleet.Fleet()
    fleet.is_heavy = np.arange(len(fleet.counts)) % 7 == 0
    # A seventh of the devices hold 57% of the text.
    fleet.counts = np.where(fleet.is_heavy, 512, 64).tolist()
    assert 0.5 < fleet.run_rounds().get_share(fleet.is_heavy) < 0.58
    assert fleet.weights.max() < 5 * fleet.weights.mean()
    assert fleet.verify_manifest(fleet.manifest).is_rederived


def test_small_direction_class_of_heavy_writers_nears_the_weight_limit():
    fleet = direction_fleet.Fleet()
    fleet.is_heavy = np.arange(len(fleet.counts)) % 13 == 0
    fleet.counts = np.where(fleet.is_heavy, 1024, 64).tolist()
    weights = fleet.run_rounds().weights
    # The counts differ by a factor of 16, and the weight limit is 12.
    assert weights[fleet.is_heavy].mean() > 10 * weights[~fleet.is_heavy].mean()
    assert fleet.verify_manifest(fleet.manifest).is_rederived


@pytest.mark.parametrize(("quorum", "expected_ratio"), [(3000, 19.4), (999, 12)])
def test_small_stratum_of_heavy_writers_counts_as_its_text_up_to_the_limit(quorum, expected_ratio):
    groups = Group(5520), Group(480, stratum="en/1", example_count=1024)
    shares = Fleet(*groups, quorum=quorum).run_rounds()
    # The counts differ by a factor of 16, which the exponent 9/8 and the bound of 8 turn into 19.4.
    # Without a weight quorum, the limit is 12 light weights.
    expected = 480 * expected_ratio / (480 * expected_ratio + 5520)
    assert shares[1] == pytest.approx(expected, abs=0.02)


@pytest.mark.parametrize(
    ("device_count", "text_class", "expected"),
    [(30, 11, 2048), (29, 11, 512), (90, 13, 512), (90, 31, 512)],
)
def test_only_a_plausible_count_of_many_devices_exceeds_the_cap(device_count, text_class, expected):
    classes = [6] * 1000 + [text_class] * device_count
    entries = [SimpleNamespace(text_class=value) for value in classes]
    counts = measured_weights.cap_example_counts(entries)
    assert counts.tolist() == [64] * 1000 + [expected] * device_count


def test_class_of_very_light_writers_does_not_halve_the_weight_limit(monkeypatch):
    fleet = direction_fleet.Fleet()
    remainders = np.arange(len(fleet.counts)) % 8
    fleet.is_heavy, is_light = remainders == 0, remainders >= 6
    fleet.counts = np.select([fleet.is_heavy, is_light], [512, 8], 64).tolist()
    draw_deltas = fleet.draw_deltas

    def draw_three_dialects():
        deltas = draw_deltas()
        deltas[is_light, :40] -= 0.002
        return deltas

    monkeypatch.setattr(fleet, "draw_deltas", draw_three_dialects)
    assert fleet.run_rounds().get_share(fleet.is_heavy) > 0.4


def test_light_writers_in_the_top_class_take_no_weight_from_the_heavy_ones():
    fleet = direction_fleet.Fleet(dialect_strength=1)
    fleet.is_heavy = np.arange(len(fleet.counts)) % 7 == 0
    fleet.counts = np.where(fleet.is_heavy, 512, 64).tolist()
    # Classes that count as their text would give 53%.
    assert fleet.run_rounds().get_share(fleet.is_heavy) == pytest.approx(4 / 7, abs=0.015)
    assert fleet.verify_manifest(fleet.manifest).is_rederived
