"""The check of a query finds each planted defect."""

from types import SimpleNamespace

import pytest

from rookfl.core.records.queries import QueryResult, QueryRow
from rookfl.protocol.device import UPDATE_ID_HEADER
from tests.robustness.features.queries import check_query, create_query_config
from tests.robustness.history import Exchange

DEVICE_COUNT = 10
REFUSAL = {"retryable": False}


def create_upload(round_id, device_index, reply=None):
    update_id = f"{round_id}/{device_index}"
    receipt = {"status": "accepted", "round_id": round_id, "update_id": update_id}
    return Exchange(
        client=f"query/{device_index}",
        method="PUT",
        url="",
        start=0,
        end=1,
        headers={UPDATE_ID_HEADER: update_id},
        reply=reply or receipt,
    )


@pytest.mark.parametrize(
    ("listed_count", "counted_indices", "other_uploads", "expected_promises"),
    [
        (10, range(10), [create_upload(2, 10, REFUSAL), create_upload(1, 10)], []),
        (9, range(9), [], ["Q1"]),
        (11, range(11), [create_upload(2, 10, REFUSAL)], ["Q1"]),
        (10, range(10), [create_upload(1, 0)], ["Q2"]),
        (10, range(9), [], ["Q3"]),
        (10, [0, *range(10)], [], ["Q3"]),
        (10, range(11), [], ["Q3"]),
    ],
)
def test_planted_defect_is_found(listed_count, counted_indices, other_uploads, expected_promises):
    exchanges = [create_upload(2, index) for index in range(DEVICE_COUNT)] + other_uploads
    entries = [SimpleNamespace(update_id=f"2/{index}", weight=3) for index in range(listed_count)]
    manifest = SimpleNamespace(version=1, round_id=2, updates=entries)
    rows = [QueryRow(str(i), counted_indices.count(i) / listed_count, 0) for i in range(20)]
    result = QueryResult(create_query_config("histogram").query, listed_count, rows)

    violations = check_query(result, [manifest], exchanges, released_ids={1})
    assert [promise for promise, _ in violations] == expected_promises
