"""A change of a job's settings means what the same keys mean at its creation."""

import pytest

from rookfl.protocol.job_config import change_job_config, convert_job_config
from rookfl.system.serialization.config_files import ConfigError


@pytest.mark.parametrize(
    ("settings", "changes", "expected_quorum"),
    [
        ({"cohort_size": 10}, {"cohort_size": 6000}, 3000),
        ({"cohort_size": 10}, {"cohort_size": None}, 3000),
        ({"cohort_size": 10}, {"cohort_size": 40, "quorum": 7}, 7),
        ({"cohort_size": 10}, {"cohort_size": 6}, 3),
        ({"cohort_size": 10, "quorum": 8}, {"cohort_size": 40}, 8),
    ],
)
def test_default_quorum_follows_the_cohort(settings, changes, expected_quorum):
    assert change_job_config(convert_job_config(settings), changes).quorum == expected_quorum


def test_share_is_changed_by_any_spelling_of_its_locale():
    config = convert_job_config({"population_shares": {"locale": {"en": 0.5, "hi-IN": 0.2}}})

    def change_shares(shares):
        changed = change_job_config(config, {"population_shares": {"locale": shares}})
        return changed.population_shares["locale"]

    assert change_shares({"hi-IN": 0.3}) == {"en": 0.5, "hi-in": 0.3}
    assert change_shares({"hi_IN": None}) == {"en": 0.5}
    with pytest.raises(ConfigError, match="two spellings"):
        change_shares({"hi-IN": 0.3, "hi-in": 0.1})
    with pytest.raises(ConfigError, match="expected a match"):
        change_shares({"no locale!": 0.1})
