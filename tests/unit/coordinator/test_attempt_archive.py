import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.coordinator.dashboard.archive import (
    BATCH_SIZE,
    RETAINED_ROUND_COUNT,
    AttemptArchive,
    AttemptRecord,
)
from rookfl.coordinator.dashboard.attempts import compute_stage_seconds
from rookfl.core.records.rounds import Phase, Round
from rookfl.node.monitoring.activity import Attempt
from rookfl.protocol.errors import UnavailableError
from tests.unit.coordinator.attempt_events import ATTEMPTS, create_event


def create_record(round_id, counts=None, events=None, opened_at=1.0):
    round_ = Round(round_id, Phase.ABANDONED, 9.0, opened_at=opened_at, ended_unix_time=opened_at)
    return AttemptRecord("job", round_, counts or Attempt(), events or {})


def copy_batch(source, target):
    batch = source.read_batch(target.read_cursor("peer"))
    target.write_batch("peer", batch)
    return len(batch.records)


def read_all(archive):
    return archive.read_records("job", 2**53, 1000)


EVENTS = st.dictionaries(st.sampled_from("ab"), st.floats(0, 9).map(create_event))
RECORDS = st.builds(create_record, st.integers(1, 2), ATTEMPTS, EVENTS, st.sampled_from([1.0, 2.0]))


@given(st.lists(st.tuples(st.booleans(), RECORDS), max_size=6))
def test_archives_converge_in_any_order_and_then_exchange_nothing(observations):
    first, second, reference = (AttemptArchive(":memory:") for _ in range(3))
    for is_first, record in observations:
        (first if is_first else second).write_records([record])
        copy_batch(first, second)
        copy_batch(second, first)
    reference.write_records(record for _, record in reversed(observations))
    assert read_all(first) == read_all(second) == read_all(reference)
    copy_batch(first, second)
    assert (copy_batch(second, first), copy_batch(first, second)) == (0, 0)


def test_replaced_archive_is_fetched_from_its_start(tmp_path):
    source, target = AttemptArchive(tmp_path / "source"), AttemptArchive(tmp_path / "target")
    source.write_records(map(create_record, range(2, BATCH_SIZE + 5)))
    assert [copy_batch(source, target) for _ in range(3)] == [BATCH_SIZE, 3, 0]
    source.close()
    (tmp_path / "source").write_bytes(1000 * b"corrupt")
    with pytest.raises(UnavailableError, match="not a database"):
        read_all(source)
    source.write_records([create_record(1)])
    assert copy_batch(source, target) == 1
    assert len(read_all(target)) == BATCH_SIZE + 4


def test_only_the_retained_round_ids_stay():
    archive = AttemptArchive(":memory:")
    archive.write_records(map(create_record, [1, 2, RETAINED_ROUND_COUNT + 1]))
    assert [record.round.round_id for record in read_all(archive)] == [RETAINED_ROUND_COUNT + 1, 2]


@pytest.mark.parametrize(
    ("times", "quorum_reached_at", "expected"),
    [
        ({"closed_at": 40, "sealed_at": 42}, 30, [1, 20, 10, 2, 8]),
        ({"closed_at": 40, "sealed_at": 42}, 41, [1, 30, 0, 2, 8]),
        ({"closed_at": 40}, None, [1, 30, 0, 10, 0]),
        ({}, 15, [1, 5, 35, 0, 0]),
        ({"selection_seconds": None}, 15, []),
    ],
)
def test_stages_of_a_round_from_time_10_to_50(times, quorum_reached_at, expected):
    round_ = Round(1, Phase.ABANDONED, 50, opened_at=10, selection_seconds=1)
    round_ = msgspec.structs.replace(round_, **times)
    assert compute_stage_seconds(round_, quorum_reached_at, 50) == expected
