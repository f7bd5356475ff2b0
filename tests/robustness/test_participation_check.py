"""The key holders' participation limit in a history, with lists that were never published."""

from types import SimpleNamespace

import pytest

from rookfl.core.settings.privacy import PrivacyConfig
from tests.robustness.index import LIMITED_DEVICE_MESSAGE, Attempt, HistoryIndex, Upload
from tests.robustness.privacy_checks import check_released_separation
from tests.robustness.secure_checks import check_repeated_devices

ACCEPTED = {"status": "accepted"}
REFUSED = {"retryable": False, "message": LIMITED_DEVICE_MESSAGE}


def create_index(first_endorser_count, published_count, last_reply):
    """One phone is in a lost list, and reports again after `published_count` rounds of others."""
    index = HistoryIndex.__new__(HistoryIndex)
    index.run = SimpleNamespace(config=SimpleNamespace(privacy=PrivacyConfig(5, 1e-8, 9, 3)))
    index.manifests = [SimpleNamespace(updates=[])] * (published_count + 1)
    index.attempts = {
        number: Attempt(number, endorser_names=set("abc"), version=number - 1)
        for number in range(1, published_count + 3)
    }
    first, *_, last = index.attempts.values()
    first.endorser_names = set("abc"[:first_endorser_count])
    for attempt, reply in (first, ACCEPTED), (last, last_reply):
        update_id = f"update-{attempt.round_id}"
        exchange = SimpleNamespace(client="phone", reply=reply | {"update_id": update_id})
        attempt.version, attempt.replies = None, [exchange]
        attempt.uploads = [Upload(exchange, attempt.round_id, update_id, 1, None)]
    return index


@pytest.mark.parametrize(
    ("endorser_count", "published_count", "is_valid"), [(1, 1, True), (3, 2, False), (0, 0, False)]
)
def test_refusal_needs_an_endorsed_list_within_the_separation(
    endorser_count, published_count, is_valid
):
    index = create_index(endorser_count, published_count, REFUSED)
    assert (list(check_repeated_devices(index)) == []) == is_valid


@pytest.mark.parametrize(
    ("endorser_count", "published_count", "is_valid"), [(3, 1, False), (3, 2, True), (2, 1, True)]
)
def test_lost_sum_counts_for_the_separation(endorser_count, published_count, is_valid):
    index = create_index(endorser_count, published_count, ACCEPTED)
    assert (list(check_released_separation(index)) == []) == is_valid
