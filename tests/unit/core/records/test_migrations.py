"""Unknown fields, and the conversion of configurations between formats."""

import subprocess
import sys

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from rookfl.core.config import FORMAT_VERSION, AdamConfig, JobConfig
from rookfl.core.records import format_settings
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.migrations import (
    export_record,
    have_equal_settings,
    upgrade_config,
)
from rookfl.core.records.rounds import Phase, Round, advance_round
from rookfl.core.rounds import transitions
from rookfl.core.settings.privacy import PrivacyAccount, PrivacyConfig
from rookfl.protocol.job_config import change_job_config, convert_job_config
from rookfl.storage.state.records import decode_job, encode_record
from testkit.formats import downgrade_config
from testkit.releases import RELEASE_COMMITS, create_release_prefix

PRIVACY = PrivacyConfig(epsilon=5, delta=1e-8)
CONFIGS = [
    JobConfig(),
    JobConfig(cohort_size=1, max_cohort_size=1),
    JobConfig(cohort_size=10, deadline_seconds=7.0),
    JobConfig(cohort_size=65_536, quorum=60_000),
    JobConfig(optimizer=AdamConfig(learning_rate=0.5), adaptive_clipping=False),
    JobConfig(privacy=PRIVACY),
    JobConfig(privacy=PRIVACY, optimizer=AdamConfig(), clip_norm=100.0),
]
TABLE_PATHS = [
    (),
    ("config",),
    ("config", "optimizer"),
    ("config", "privacy"),
    ("selecting_round",),
    ("recent_versions", 0),
    ("recent_versions", 0, "privacy"),
]
VALUES = st.recursive(
    st.none() | st.integers(-5, 5) | st.binary(max_size=3) | st.text(max_size=3),
    lambda values: st.lists(values, max_size=2) | st.dictionaries(st.just("key"), values),
)


def create_job(config):
    record = VersionRecord(0, 0, "a", "b", 1, None, None, privacy=PrivacyAccount(1.0))
    return transitions.create_job("job", "salt", config, record, 0.0)


@given(st.dictionaries(st.sampled_from(TABLE_PATHS), VALUES))
def test_unknown_fields_survive_a_rewrite(added_values):
    fields = msgspec.msgpack.decode(encode_record(create_job(JobConfig(privacy=PRIVACY))))
    for path, value in added_values.items():
        table = fields
        for key in path:
            table = table[key]
        table["added"] = value
    job = decode_job(msgspec.msgpack.encode(fields))
    config = change_job_config(job.config, {"deadline_seconds": 9.0})
    fields["config"]["deadline_seconds"] = 9.0
    assert msgspec.msgpack.decode(encode_record(structs.replace(job, config=config))) == fields


def test_unknown_fields_move_with_their_round():
    fields = msgspec.msgpack.decode(encode_record(create_job(JobConfig())))
    fields["selecting_round"]["added"] = 1
    job = decode_job(msgspec.msgpack.encode(fields))
    opened = advance_round(job.selecting_round, Phase.OPEN, 1.0)
    job = structs.replace(job, active_round=opened, selecting_round=None)
    fields = msgspec.msgpack.decode(encode_record(transitions.update_selection(job, 2.0)))
    assert fields["active_round"]["added"] == 1
    assert "added" not in fields["selecting_round"]


@pytest.mark.parametrize("config", CONFIGS)
@pytest.mark.parametrize(("format_version", "key_count"), [(2, 28), (3, 41), (4, 45), (5, 45)])
def test_stored_job_is_upgraded_to_the_settings_of_its_request(config, format_version, key_count):
    job = create_job(downgrade_config(config, format_version))
    content = encode_record(job)
    fields = msgspec.msgpack.decode(content)
    assert (fields["format_version"], len(fields["config"])) == (format_version, key_count)
    upgraded = decode_job(content)
    assert decode_job(encode_record(upgraded)) == upgraded
    expected = structs.replace(
        config, initial_format_version=format_version, averaged_tensors=job.config.averaged_tensors
    )
    assert (upgraded.format_version, upgraded.config) == (FORMAT_VERSION, expected)
    assert have_equal_settings(job.config, config)
    assert not have_equal_settings(job.config, structs.replace(config, max_version=3))


@pytest.mark.parametrize("config", CONFIGS)
def test_job_of_format_6_keeps_its_format_until_its_leader_upgrades_it(config):
    job = create_job(downgrade_config(config, 6))
    assert decode_job(encode_record(job)) == job
    assert job.format_version == 6
    assert transitions.upgrade_job(job).config == config
    assert have_equal_settings(job.config, config)


@pytest.mark.parametrize("format_version", [2, 3, 4, 5])
def test_open_round_of_an_earlier_format_is_abandoned_when_it_is_read(format_version):
    job = create_job(downgrade_config(JobConfig(), format_version))
    job = structs.replace(
        job,
        active_round=Round(1, Phase.OPEN, 3.0, shard_count=2),
        invited_rounds=(Round(2, Phase.INVITED, 4.0),),
        last_invited_round_id=2,
        selecting_round=None,
        next_config=structs.replace(job.config, deadline_seconds=9.0),
    )
    loaded = decode_job(encode_record(job))
    assert (loaded.live_rounds, loaded.selecting_round.round_id) == ((), 3)
    assert "upgraded" in loaded.ended_rounds[-1].abandon_reason
    assert (loaded.format_version, loaded.config.deadline_seconds) == (FORMAT_VERSION, 9.0)
    assert decode_job(encode_record(loaded)) == loaded


@pytest.mark.parametrize("privacy", [None, PRIVACY])
@pytest.mark.parametrize("format_version", [2, 3])
def test_earlier_format_stores_only_its_own_settings(format_version, privacy):
    """A new setting that `FORMAT_4_SETTINGS` omits would change the digests of old manifests."""
    job = create_job(downgrade_config(JobConfig(privacy=privacy), format_version))
    stored = export_record(job)["config"]
    stored.pop("format_version", None)
    expected = format_settings.create_stored_defaults(format_version, privacy)
    assert list(stored) == list(expected)
    assert list(stored["optimizer"].items()) == list(expected["optimizer"].items())
    assert len(stored["privacy"] or {}) == (5 if privacy else 0)


@pytest.mark.parametrize("table", [{}, {"privacy": PRIVACY}, {"secure_aggregation": {}}])
def test_format_4_stores_the_same_configuration_as_its_release(table):
    """A new setting that `FORMAT_6_SETTINGS` omits would change the digests of old manifests."""
    program = (
        "import sys, msgspec.json as json; from rookfl.core.config import JobConfig; "
        "sys.stdout.buffer.write(json.encode(json.decode(sys.argv[1], type=JobConfig)))"
    )
    prefix = create_release_prefix(RELEASE_COMMITS[4])
    command = [*prefix, sys.executable, "-c", program, msgspec.json.encode(table)]
    job = create_job(downgrade_config(convert_job_config(msgspec.to_builtins(table)), 4))
    assert msgspec.json.encode(export_record(job)["config"]) == subprocess.check_output(command)


@pytest.mark.parametrize("config", CONFIGS)
def test_upgraded_job_still_equals_its_request(config):
    assert have_equal_settings(upgrade_config(downgrade_config(config, 4)), config)


def test_nested_setting_of_a_later_format_is_implied_and_not_stored(monkeypatch):
    monkeypatch.setitem(format_settings.FORMAT_6_SETTINGS, "optimizer.adam.warmup_rounds", 1)
    job = create_job(downgrade_config(JobConfig(optimizer=AdamConfig(warmup_rounds=1)), 5))
    assert "warmup_rounds" not in export_record(job)["config"]["optimizer"]
    assert decode_job(encode_record(job)).config.optimizer == job.config.optimizer


@pytest.mark.parametrize(
    "settings",
    [{}, {"cohort_size": 7}, {"privacy": PRIVACY}, {"privacy": PRIVACY, "cohort_size": 100}],
)
def test_constructor_and_table_give_the_same_job(settings):
    config = JobConfig(**settings)
    assert convert_job_config(msgspec.to_builtins(settings)) == config
    assert convert_job_config(msgspec.json.decode(msgspec.json.encode(config))) == config
