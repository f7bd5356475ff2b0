"""Groups that one feature alone, or a direction factor of 2, cannot give their share."""

import numpy as np
import pytest

from tests.unit import test_direction_classes
from tests.unit.test_measured_weights import Fleet, Group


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
    fleet = test_direction_classes.Fleet()
    fleet.is_heavy = np.arange(len(fleet.counts)) % 7 == 0
    # A seventh of the devices hold 57% of the text.
    fleet.counts = np.where(fleet.is_heavy, 512, 64).tolist()
    assert 0.5 < fleet.run_rounds().get_share(fleet.is_heavy) < 0.58
    assert fleet.weights.max() < 5 * fleet.weights.mean()
    assert fleet.verify_manifest(fleet.manifest).is_rederived
