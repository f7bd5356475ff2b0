import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.cli.job.control import list_warnings
from rookfl.core.config import AdamConfig, AdaptiveConfig, JobConfig, merge_config
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.job_config import change_job_config, convert_job_config
from rookfl.system.serialization.config_files import ConfigError, read_config

VALUES = st.recursive(
    st.integers() | st.floats() | st.booleans() | st.sampled_from(["", "adam", "plugin", "int8"]),
    lambda values: st.lists(values, max_size=2) | st.dictionaries(st.just("a"), values),
    max_leaves=3,
)


def generate_tables(config_type):
    keys = st.sampled_from([*config_type.__struct_fields__, "kind"])
    return st.dictionaries(keys, st.integers(1, 9) | VALUES, max_size=2)


def test_file_with_a_byte_order_mark_and_crlf_reads_like_a_clean_one(tmp_path):
    path = tmp_path / "job.toml"
    path.write_bytes(b"\xef\xbb\xbfcohort_size = 10\r\nquorum = 5\r\n")
    assert read_config(path, JobConfig) == JobConfig(cohort_size=10, quorum=5)


@pytest.mark.parametrize(
    ("text", "pattern"),
    [
        ("quorum = 7000", r"quorum \(7000\) exceeds cohort_size \(6000\)"),
        ("quorom = 3", "unknown field `quorom`; allowed: .*quorum"),
        ('deadline_seconds = "5"', "Expected `float`, got `str` - at `\\$.deadline_seconds`$"),
        ('[optimizer]\nkind = "sgd"', "'sgd'.*allowed: adaptive, average, adam"),
        ('[optimizer]\nkind = "adam"\nbeta = 1', "unknown field `beta`.*allowed: .*beta1"),
        ('upload_encoding = "int3"', "upload_encoding`; allowed: .*int8"),
        ("[training]\nrate = nan", "training.rate is nan"),
        (f"[training]\nseed = {2**64}", "training.seed has over 64 bits"),
        (f"[training]\nseed = {-(2**63) - 1}", "training.seed has over 64 bits"),
        (f'[optimizer]\nkind = "plugin"\nname = "a"\noptions.b = {2**64}', "options.b has over"),
        (f"deadline_seconds = {10**400}", "deadline_seconds"),
        (f'[source]\njob_id = "a"\nversion = {2**64}', r"expected 0 to 2\^53"),
        ("quorum = ", "line 1|end of document"),
    ],
)
def test_error_names_the_file_the_key_and_the_allowed_values(tmp_path, text, pattern):
    path = tmp_path / "job.toml"
    path.write_text(text)
    with pytest.raises(ConfigError, match=f"job.toml: .*({pattern})"):
        read_config(path, JobConfig)


@pytest.mark.parametrize(
    ("cohort_size", "quorum"), [(1, 1), (5, 3), (1e3, 500), (3000, 3000), (9000, 3000)]
)
def test_default_quorum_is_half_of_a_small_cohort(cohort_size, quorum):
    assert convert_job_config({"cohort_size": cohort_size}).quorum == quorum


def test_warnings_name_a_misplaced_key_and_a_large_storage_need():
    assert list_warnings(JobConfig(), 8 * 10**6) == []
    assert list_warnings(JobConfig(max_version=5), 200 * 10**6) == []
    (replaced,) = list_warnings(convert_job_config({"optimizer": {"fine_tune": False}}), 1)
    assert '"whitened" runs "adaptive"' in replaced
    misplaced, storage = list_warnings(JobConfig(training={"max_version": 5}), 200 * 10**6)
    assert misplaced.startswith("max_version is in [training]")
    assert storage.startswith("100 versions will take up to 120 GB")


def test_whole_float_is_an_integer_and_the_optimizer_kind_has_a_default():
    config = convert_job_config({"optimizer": {"decay_rounds": 60.0}, "training": {"rate": 1.0}})
    assert config.optimizer == AdaptiveConfig(decay_rounds=60)
    assert isinstance(config.training["rate"], float)
    with pytest.raises(ConfigError, match="max_version"):
        convert_job_config({"max_version": 2.5})


def test_merge_replaces_the_keys_of_another_optimizer_only():
    config = JobConfig(optimizer=AdamConfig(beta1=0.5), training={"kind": "a", "rate": 1})
    merged = merge_config(config, {"optimizer": {"beta2": 0.1}, "training": {"kind": "b"}})
    assert (merged["optimizer"]["beta1"], merged["optimizer"]["beta2"]) == (0.5, 0.1)
    assert merged["training"] == {"kind": "b", "rate": 1}
    merged = merge_config(config, {"optimizer": {"kind": "average"}, "training": {"rate": None}})
    assert (merged["optimizer"], merged["training"]) == ({"kind": "average"}, {"kind": "a"})


@settings(max_examples=500)
@given(
    generate_tables(JobConfig),
    st.fixed_dictionaries(
        {},
        optional={
            "optimizer": generate_tables(AdaptiveConfig),
            "privacy": generate_tables(PrivacyConfig).map({"epsilon": 5, "delta": 1e-8}.__or__),
        },
    ),
)
def test_any_table_is_refused_or_gives_a_config_that_can_be_stored(table, nested_tables):
    try:
        config = convert_job_config(nested_tables | table, "job.toml")
    except ConfigError as error:
        assert str(error).startswith("job.toml: ")
    else:
        assert msgspec.json.decode(msgspec.json.encode(config), type=JobConfig) == config
        assert convert_job_config(merge_config(config, {})) == config


@pytest.mark.parametrize("changes", [{"max_verison": None}, {"training": {"max_verison": None}}])
def test_removal_of_an_absent_key_is_refused(changes):
    with pytest.raises(ConfigError, match="max_verison' cannot be unset"):
        change_job_config(JobConfig(), changes)
