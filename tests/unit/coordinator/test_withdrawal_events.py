"""The runbook takes the withdrawn releases from the webhook's events."""

from types import SimpleNamespace

from rookfl.coordinator.releases.outbox import _describe_changes
from rookfl.core.records.releases import MAX_RELEASE_COUNT, withdraw_release
from tests.unit.core.records.release_history import create_history


def test_each_release_that_a_withdrawal_skips_has_an_event():
    history = create_history((1, 100), (2, 100), (3, 100))
    changed = withdraw_release(history, 3, 0, skipped=[history[1]])
    before, after = (SimpleNamespace(state="running", releases=item) for item in (history, changed))
    events = [
        (name, data["withdrawn_release"], data["release"].model.version)
        for name, _, data in _describe_changes(before, after)
    ]
    assert events == [("release.withdrawn", 2, 1), ("release.withdrawn", 3, 1)]


def test_withdrawn_release_that_leaves_the_history_has_an_event():
    history = create_history(*((n, 100) for n in range(1, MAX_RELEASE_COUNT)), (1, 100))
    changed = withdraw_release(history, MAX_RELEASE_COUNT, 0)
    before, after = (SimpleNamespace(state="running", releases=item) for item in (history, changed))
    numbers = [data["withdrawn_release"] for _, _, data in _describe_changes(before, after)]
    assert numbers == [1, MAX_RELEASE_COUNT]
