"""The outcome that a client reports must be true, whatever the earlier attempts did."""

import json
import subprocess
from pathlib import Path

import msgspec
import pytest

from rookfl.client import RefusalError, RetryableError
from rookfl.protocol.device import Receipt
from testkit.scripted_transport import RECEIPT
from tests.programs import require_program
from tests.unit.client.scripted_device import (
    ASSIGNMENT,
    MODEL,
    MODEL_CONTENT,
    create_client,
    create_refusal,
)

OTHER_RECEIPT = 200, Receipt("job", 7, "pseudonym", "f" * 32, 1)
OUTLIER = 200, {"status": "aborted", "refusal": create_refusal("outlier_update")}
EXPIRED = 410, create_refusal("outcome_expired")


def call_javascript(method, replies, **options):
    """Each reply is a status and a body, or None for a lost one. The last one repeats."""
    options |= {"assignment": ASSIGNMENT, "content": MODEL_CONTENT.hex()}
    argument = msgspec.json.encode({"method": method, "replies": replies, **options})
    program = Path(__file__).with_name("javascript_outcomes.mjs")
    return json.loads(subprocess.check_output([require_program("node"), program, argument]))


@pytest.mark.parametrize(
    ("replies", "expected"),
    [
        ([(409, create_refusal("already_submitted")), OTHER_RECEIPT], "failed"),
        ([None, OTHER_RECEIPT], "failed"),
        ([None, (200, {"status": "aborted"})], "failed"),
        ([None, (409, create_refusal("stale_base"))], "failed"),
        ([None, (403, create_refusal("invalid_ticket"))], "unknown"),
        ([None, (404, create_refusal("not_found"))], "unknown"),
        ([None, EXPIRED], "unknown"),
    ],
)
def test_javascript_reports_the_outcome_of_its_own_update(replies, expected):
    assert call_javascript("runRound", replies).get("status") == expected


def test_javascript_reports_an_outlier_also_if_the_reply_is_lost():
    for first_reply in (None, (422, create_refusal("outlier_update"))):
        outcome = call_javascript("runRound", [first_reply, OUTLIER])
        assert outcome == {"status": "failed", "code": "outlier_update"}


def test_javascript_reports_no_receipt_for_a_declined_round():
    for options in ({"isDeclined": True}, {"exampleCount": 0}):
        assert call_javascript("runRound", [OTHER_RECEIPT], **options) == {"status": "aborted"}


def test_javascript_does_not_send_its_token_without_tls():
    # The assignment's URLs have the scheme http, which this entry URL must replace.
    replies = [(409, create_refusal("stale_base"))]
    outcome = call_javascript("runRound", replies, entryUrl="https://a")
    assert outcome == {"status": "failed", "code": "stale_base"}


def test_javascript_accepts_no_version_below_highest_version():
    older, state = msgspec.structs.replace(MODEL, version=4), {"highest_version": 5}
    replies = [(200, msgspec.structs.replace(ASSIGNMENT, model=item)) for item in (older, MODEL)]
    assert call_javascript("waitForAssignment", replies, state=state)["model"]["version"] == 5
    replies = [(200, older), (200, MODEL)]
    assert call_javascript("fetchLatestModel", replies, state=state)["version"] == 5


async def test_repeated_call_does_not_report_a_counted_update_as_refused():
    client, _ = create_client(RECEIPT, *[create_refusal("invalid_ticket")] * 3)
    await client.upload_update(ASSIGNMENT, b"delta", 1, "a" * 32)
    for update_id, error_type in [("b", RefusalError), ("a", RetryableError), ("b", RefusalError)]:
        with pytest.raises(error_type, match="invalid_ticket"):
            await client.upload_update(ASSIGNMENT, b"delta", 1, update_id * 32)
