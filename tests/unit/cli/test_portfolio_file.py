"""The portfolio file, and the patch between two jobs' settings."""

import itertools
import re
from random import Random

import msgspec
import pytest

from rookfl.cli.portfolio_file import read_portfolio
from rookfl.core.config import JobConfig
from rookfl.protocol.job_config import change_job_config, compute_changes, convert_job_config
from rookfl.system.serialization.config_files import ConfigError

PRIVACY_TEXT = "privacy = {epsilon = 5, delta = 1e-8, round_count = 100}"
QUERY_TEXT = 'query = {kind = "heavy-hitters", epsilon = 4, delta = 1e-8}'


def read_text(tmp_path, text):
    (tmp_path / "portfolio.toml").write_text(text)
    return read_portfolio(tmp_path / "portfolio.toml")


def test_job_overrides_the_defaults_key_by_key(tmp_path):
    jobs = read_text(
        tmp_path,
        """
        [defaults]
        initial_model = "base.safetensors"
        targeting.entry_job = "keyboard"
        training = { learning_rate = 1.0, batch_size = 8 }
        optimizer = { kind = "average", momentum = 0.5 }
        [jobs.keyboard]
        [jobs.de]
        targeting.locales = ["de"]
        training.batch_size = 16
        optimizer.learning_rate = 2
        [jobs.fr]
        source = { job_id = "de", version = 3 }
        optimizer.kind = "adam"
        """,
    )
    assert jobs["keyboard"].config.targeting is None
    german, french = jobs["de"], jobs["fr"]
    assert german.model_file == tmp_path / "base.safetensors"
    assert (german.config.targeting.entry_job, german.config.targeting.locales) == (
        "keyboard",
        ("de",),
    )
    assert repr(german.config.training) == "{'learning_rate': 1.0, 'batch_size': 16}"
    assert (german.config.optimizer.momentum, german.config.optimizer.learning_rate) == (0.5, 2)
    assert (french.model_file, french.config.optimizer.learning_rate) == (None, 0.03)


@pytest.mark.parametrize(
    ("default_text", "job_text", "expected_rate"),
    [
        ("", 'optimizer.kind = "adaptive"', 0.2),
        ("optimizer.fine_tune = true", 'optimizer.kind = "whitened"', 0.2),
        ("", f'optimizer.kind = "whitened"\n{PRIVACY_TEXT}', 0.2),
        (PRIVACY_TEXT, 'optimizer.kind = "whitened"', 0.2),
        ("", 'optimizer.kind = "adam"', 0.03),
    ],
)
def test_job_that_names_the_implied_optimizer_keeps_the_default_keys(
    tmp_path, default_text, job_text, expected_rate
):
    text = f"[defaults]\noptimizer.learning_rate = 0.2\n{default_text}\n[jobs.a]\n{job_text}"
    assert read_text(tmp_path, text)["a"].config.optimizer.learning_rate == expected_rate


@pytest.mark.parametrize("start", ['initial_model = "m"', 'source = {job_id = "b", version = 0}'])
def test_query_inherits_no_model(tmp_path, start):
    jobs = read_text(tmp_path, f"[defaults]\n{start}\n[jobs.a]\n{QUERY_TEXT}")
    assert (jobs["a"].model_file, jobs["a"].config.source) == (None, None)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (f'[jobs.a]\ninitial_model = "m"\n{QUERY_TEXT}', "initial_model or query, but not both"),
        ("", "missing required field `jobs`"),
        ("[jobs]", "jobs has 0 tables"),
        ("[default]\n[jobs.a]", "unknown field `default`"),
        ("cohort_size = 5\n[jobs.a]", "unknown field `cohort_size`"),
        ("[jobs]\na = 5", "$.jobs.a"),
        ("[jobs.en-GB]", "'en-GB' of jobs is no job ID"),
        (
            "[jobs.a]\ncohort = 5",
            "jobs.a with its defaults: Object contains unknown field `cohort`",
        ),
        ("[defaults]\nquorum = 9\n[jobs.a]\ncohort_size = 5", "jobs.a with its defaults: quorum"),
        ("[jobs.a]\ninitial_model = 5", "jobs.a with its defaults: initial_model"),
        ('[jobs.a]\ninitial_model = "s3://b/m"', "is a URL"),
        ('[jobs.a]\ninitial_model = "m"\nsource = {job_id = "b", version = 0}', "not both"),
        ("".join(f"[jobs.a{index}]\n" for index in range(257)), "jobs has 257 tables"),
    ],
    ids=lambda value: value[:30],
)
def test_invalid_file_names_the_key(tmp_path, text, expected):
    with pytest.raises(ConfigError, match=re.escape(expected)):
        read_text(tmp_path, text)


def test_patch_gives_the_requested_settings_and_then_is_empty():
    random = Random(0)
    choices = [
        [{"cohort_size": 100}, {"cohort_size": 200}, {"cohort_size": 200, "quorum": 50}],
        [
            {"max_version": 5},
            {"check_in_period_seconds": 0},
            {"retention": {"recent_version_count": 5}},
        ],
        [{"optimizer": item} for item in ({"kind": "adam"}, {"kind": "yogi"}, {"beta1": 0.5})],
        [{"training": item} for item in ({"a": 1}, {"a": 1.0}, {"a": True}, {"b": "text"})],
        [{"targeting": item} for item in ({"locales": ["en_GB"]}, {"attributes": {"t": ["a"]}})],
        [{"metrics": {"loss": [0, 5]}}, {"population_shares": {"locale": {"de": 0.5, "en": 0.5}}}],
    ]
    configs = [
        convert_job_config(
            {key: value for items in choices for key, value in random.choice([{}, *items]).items()}
        )
        for _ in range(30)
    ]
    for config, requested in itertools.product(configs, repeat=2):
        changed = change_job_config(config, compute_changes(config, requested))
        stored = msgspec.json.decode(msgspec.json.encode(changed), type=JobConfig)
        assert stored == requested
        assert list(map(type, stored.training.values())) == list(
            map(type, requested.training.values())
        )
        assert compute_changes(stored, requested) == {}
