"""The runbook takes the withdrawn releases from the webhook's events."""

from types import SimpleNamespace

from rookfl.coordinator.releases.outbox import _describe_changes
from rookfl.core.records.releases import withdraw_release
from tests.unit.test_releases import create_history, create_model


def test_each_release_that_a_withdrawal_skips_has_an_event():
    history = create_history((1, 100), (2, 100), (3, 100))
    changed = withdraw_release(history, 3, 0, flagged_digests=[create_model(2).digest])
    before, after = (SimpleNamespace(state="running", releases=item) for item in (history, changed))
    events = [
        (name, data["withdrawn_release"], data["release"].model.version)
        for name, _, data in _describe_changes(before, after)
    ]
    assert events == [("release.withdrawn", 2, 1), ("release.withdrawn", 3, 1)]
