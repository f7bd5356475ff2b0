import math
from pathlib import Path

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.core.config import JobConfig
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.system.serialization.config_files import ConfigError, read_config

EXAMPLE_DIRECTORY = Path(__file__).parents[3] / "examples" / "scenarios"


@pytest.mark.parametrize("name", sorted(path.name for path in EXAMPLE_DIRECTORY.iterdir()))
def test_example_file_is_valid(name):
    config_type = JobConfig if name.endswith("-job.toml") else Scenario
    config = read_config(EXAMPLE_DIRECTORY / name, config_type)
    assert (config == config_type()) == (name == "default.toml")


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("time_scale = 0", "time_scale"),
        ("time_scale = nan", "time_scale"),
        ("deltas = 'random'", "deltas"),
        ("population_size = 10", r"available_count \(800000\) exceeds population_size \(10\)"),
        ("groups = []", "groups"),
        ("[[groups]]\nshare = 0", "shares are all 0"),
        ("[[groups]]\ndropout_rate = 0.1", "unknown field `dropout_rate`"),
        ("[[groups]]\ndropout.rate = 40", r"groups\[0\].dropout.rate"),
        ("[[groups]]\nlocales = ['en US']", "locale 'en US' is invalid"),
        ("[[groups]]\ndialect_weights = [1, 2]", "dialect_weights"),
        (
            "[[groups]]\nlocale_variants = [{locale = 'fr', name = 'fr-CA'}]",
            "'fr', which is not in",
        ),
        ("language.own_word_count = 2", "own_word_count"),
        ("[[groups]]\nexample_count = {median = 5, min = 9}", r"median \(5.0\) must be between"),
    ],
)
def test_invalid_scenario_error_names_the_cause(tmp_path, text, expected_message):
    (tmp_path / "scenario.toml").write_text(text)
    with pytest.raises(ConfigError, match=expected_message):
        read_config(tmp_path / "scenario.toml", Scenario)


coefficients, sigmas, fractions = st.floats(-5, 5), st.floats(0, 5), st.floats(0, 1)
distributions = st.fixed_dictionaries(
    {"median": st.floats(1e-3, 1e9), "sigma": sigmas, "quality_exponent": coefficients}
)
groups = st.fixed_dictionaries(
    {
        "quality_mean": coefficients,
        "quality_spread": coefficients,
        "quality_sigma": sigmas,
        "example_count": distributions,
        "upload_mbit_per_second": distributions,
        "examples_per_second": distributions,
        "availability": st.lists(fractions, min_size=1, max_size=5),
        "dropout": st.fixed_dictionaries({"rate": fractions, "quality_slope": coefficients}),
    }
)


@settings(max_examples=50)
@given(groups, st.integers(0, 39_999_999), st.floats(0, 1e9))
def test_every_valid_scenario_gives_usable_phones(group, device_index, simulated_seconds):
    population = Population(msgspec.convert({"groups": [group]}, Scenario))
    phone = population.derive_phone(device_index)
    assert phone.example_count >= 1
    assert phone.examples_per_second > 0
    assert 0 <= phone.dropout_probability <= 1
    assert 0 < population.draw_behavior(phone, 1).upload_bytes_per_second < math.inf
    assert 0 <= population.get_availability(phone, simulated_seconds) <= 1
