"""JSON and TOML as users and their libraries write them."""

import json
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.cluster.inventory import Inventory
from rookfl.protocol.device import CheckIn
from rookfl.protocol.errors import RefusalError
from rookfl.protocol.job_config import convert_job_config
from rookfl.protocol.messages import decode_message
from rookfl.simulator.scenario import Scenario
from rookfl.system.serialization.config_files import (
    MAX_FILE_LENGTH,
    ConfigError,
    convert_config,
    read_config,
    read_table,
)

JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(max_size=3),
    lambda items: st.lists(items, max_size=3) | st.dictionaries(st.text(max_size=3), items),
    max_leaves=6,
)


def test_null_field_has_its_default_and_whole_float_is_an_integer():
    content = '\ufeff{"locale":null,"highest_version":3.0,"completed_round_id":1e2}'.encode()
    assert decode_message(content, CheckIn, "body") == CheckIn("und", 0, 3, 100)
    with pytest.raises(RefusalError, match="highest_version"):
        decode_message(b'{"highest_version":3.5}', CheckIn, "body")


def test_whole_floats_keep_their_type_only_in_opaque_tables():
    assert convert_config({"population_size": 4e7}, Scenario, "file").population_size == 40_000_000
    assert type(convert_job_config({"training": {"rate": 1.0}}).training["rate"]) is float


@given(
    st.sampled_from(["training", "metrics", "optimizer", "attributes", "encodings"]), JSON_VALUES
)
def test_any_value_is_accepted_or_gets_an_error_that_names_its_source(key, value):
    try:
        decode_message(json.dumps({key: value}).encode(), CheckIn, "source")
        convert_job_config({key: value}, "source")
    except (ConfigError, RefusalError) as error:
        assert "source" in str(error)


@given(st.sets(st.integers(0, 9), min_size=1))
def test_error_names_the_first_invalid_entry(invalid_indexes):
    aggregators = {
        f"a{index}": {"host": "h", "port": "80" if index in invalid_indexes else 80}
        for index in range(10)
    }
    table = {"coordinators": {"c": {"host": "h"}}, "aggregators": aggregators}
    with pytest.raises(ConfigError, match=rf"aggregators\.a{min(invalid_indexes)}\.port"):
        convert_config(table, Inventory, "file")


def test_error_names_an_invalid_key():
    with pytest.raises(ConfigError, match="the key 'F 1' is invalid"):
        convert_job_config({"metrics": {"loss": [0, 9], "F 1": [0, 1], "recall": [0, 1]}})


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("a = " + "[" * 40 + "]" * 40, "nested"),
        ("a = " + "[" * 5000 + "]" * 5000, "nested"),
        ("a." * 500 + "a = 1", "nested"),
        ("a = " + "1" * 5000, "digits"),
        ("#" * (MAX_FILE_LENGTH + 1), "limit"),
    ],
    ids=["arrays", "recursion", "tables", "integer", "size"],
)
def test_file_beyond_a_limit_is_refused(tmp_path, text, expected_message):
    (tmp_path / "job.toml").write_text(text)
    with pytest.raises(ConfigError, match=rf"job\.toml: .*{expected_message}"):
        read_table(tmp_path / "job.toml")


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [('\r\ndirectory =\xa0"a"', r"line 2.*found '\\xa0'"), ('directory = ""', "a path.*directory")],
)
def test_error_names_an_invisible_cause(tmp_path, text, expected_message):
    (tmp_path / "node.toml").write_bytes(text.encode())
    with pytest.raises(ConfigError, match=expected_message):
        read_config(tmp_path / "node.toml", dict[str, Path])
