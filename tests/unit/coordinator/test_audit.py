"""The pure parts of access control, the audit log and the CSV export."""

import csv
import io

from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.audit import compute_difference
from rookfl.protocol.access import format_changes
from rookfl.protocol.disclosure import get_blob_kind, get_required_audience
from rookfl.protocol.metrics import MetricRow, format_metrics_csv
from rookfl.protocol.roles import get_access_rule
from rookfl.storage.state.audit import format_entry_key, list_prefixes_before


def test_difference_has_only_changed_values():
    releases = [{"number": 1}, {"number": 2, "percentage": 10}]
    before = {"state": "running", "config": {"a": 1, "b": 2}, "releases": releases, "pins": [1]}
    releases = [{"number": 1}, {"number": 2, "percentage": 62.5}, {"number": 3}]
    after = before | {"config": {"a": 1, "b": 3}, "releases": releases, "pins": [1, 2]}
    assert list(format_changes(*compute_difference(before, after))) == [
        "config.b: 2 -> 3",
        "releases.2.percentage: 10 -> 62.5",
        'releases.3: null -> {"number":3}',
        "pins: [1] -> [1,2]",
    ]


@given(st.integers(1, 9 * 10**9), st.integers(-1000, 1000))
def test_prefixes_cover_exactly_the_earlier_entries(limit, offset):
    sequence, prefixes = max(1, limit + offset), tuple(list_prefixes_before(limit))
    assert format_entry_key(sequence).startswith(prefixes) == (sequence < limit)
    assert len(prefixes) <= 90


def test_route_without_a_rule_is_for_administrators():
    assert get_access_rule("GET", "/v1/new").role == "administrator"
    assert get_access_rule("POST", "/v1/jobs") == ("administrator", "POST /v1/jobs")


def test_private_job_raises_the_role_of_every_blob_but_the_model():
    record = VersionRecord(1, 1, "manifest", "model", 1, "sum", "optimizer")
    roles = {
        name: [get_required_audience(get_blob_kind(record, name), p) for p in (False, True)]
        for name in record.digests
    }
    assert roles == {
        "model": ["viewer", "viewer"],
        "manifest": ["trainer", "trainer"],
        "sum": ["trainer", "administrator"],
        "optimizer": ["trainer", "administrator"],
    }


@given(st.text('=+-@\t\r\n ,"aé'), st.floats(allow_nan=False))
def test_csv_keeps_text_as_text_and_numbers_exact(stratum, mean):
    content = format_metrics_csv([MetricRow("job", 0, None, "loss", stratum, 3, mean)])
    [row] = csv.DictReader(io.StringIO(content, newline=""))
    assert row["stratum"].removeprefix("'") == stratum
    assert not row["stratum"].lstrip().startswith(tuple("=+-@"))
    assert float(row["mean"]) == mean
