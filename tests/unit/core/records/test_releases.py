"""Release histories under arbitrary commands."""

import contextlib

import pytest
from hypothesis import given, strategies

from rookfl.core.records import releases
from rookfl.core.records.releases import ReleasedModel, ReleaseError
from tests.unit.core.records.release_history import add_release, create_history, create_model

COMMANDS = strategies.tuples(
    strategies.sampled_from(["add", "add", "extend", "withdraw", "restore"]),
    strategies.integers(0, 5),
    strategies.sampled_from([10, 50, 100]),
)


def withdraw_release(history, number):
    return releases.withdraw_release(history, number, 0)


def select_releases(history, device_count):
    return [releases.select_release(history, "job", str(index)) for index in range(device_count)]


@given(strategies.lists(COMMANDS, min_size=30, max_size=60))
def test_no_device_gets_a_lower_number_or_an_unpinned_model(commands):
    histories, models = [()], {}
    for name, version, percentage in commands:
        history = histories[-1]
        last = releases.get_last_release(history)
        with contextlib.suppress(ReleaseError):
            if name == "add":
                history = add_release(history, create_model(version), 0, percentage)
            elif name == "extend":
                history = releases.extend_rollout(history, last.number, percentage, "operator")
            elif name == "withdraw":
                history = withdraw_release(history, last.number)
                assert last.model not in releases.list_pinned_models(history)
            else:
                history = releases.skip_release_numbers(histories[-1 - version :][0], last.number)
        assert len(history) <= releases.MAX_RELEASE_COUNT
        pairs = zip(select_releases(histories[-1], 20), select_releases(history, 20), strict=True)
        for old, new in pairs:
            assert new.number >= old.number
            assert models.setdefault(new.number, new.model) == new.model
            assert new.model in (None, *releases.list_pinned_models(history))
        histories.append(history)


def test_rollout_reaches_its_share_and_differs_between_releases():
    def list_included_devices(history):
        return {i for i, item in enumerate(select_releases(history, 10_000)) if item == history[-1]}

    history = create_history((1, 10))
    first = list_included_devices(history)
    extended = list_included_devices(releases.extend_rollout(history, 1, 50, "operator"))
    second = list_included_devices(create_history((1, 100), (2, 10)))
    assert first < extended
    assert (len(first), len(extended)) == pytest.approx((1000, 5000), abs=150)
    assert len(first & second) == pytest.approx(100, abs=40)


def test_withdrawal_skips_withdrawn_and_partly_rolled_out_models():
    history = create_history((1, 100), (2, 100), (3, 100), (4, 10), (2, 100))
    for expected in (create_model(3), create_model(1), None):
        history = withdraw_release(history, history[-1].number)
        assert history[-1].model == expected
    with pytest.raises(ReleaseError, match="no model is released"):
        withdraw_release(history, 8)


def test_withdrawal_skips_other_versions_with_the_same_bytes():
    copy = ReleasedModel("other", 7, create_model(1).digest, 1)
    history = add_release(create_history((0, 100), (1, 100)), copy, 0)
    history = withdraw_release(history, 3)
    assert history[-1].model == create_model(0)
    assert {model.version for model in releases.list_pinned_models(history)} == {0}


@pytest.mark.parametrize(("served_number", "expected"), [(0, None), (1, 1), (2, 2), (3, 3)])
def test_restore_needs_the_number_of_the_release_to_serve(served_number, expected):
    history = ()
    for version, percentage in [(1, 100), (2, 100), (3, 50)]:
        model = releases.ReleasedModel("job", version, str(version), 1)
        history = add_release(history, model, 0.0, percentage)
    for number in (None, 4):
        with pytest.raises(releases.ReleaseError, match="serve"):
            releases.restore_releases(history, 9, number, 0.0)
    restored = releases.restore_releases(history, 9, served_number, 0.0)
    assert all(item.number > 9 for item in releases.list_served_releases(restored))
    assert (restored[-1].model and restored[-1].model.version) == expected
    assert all(model.version <= served_number for model in releases.list_pinned_models(restored))


def create_copy_with_controls(model):
    return ReleasedModel("other", 7, "f" * 64, 2, model.served_file)


@pytest.mark.parametrize("step", [1, -1])
def test_withdrawal_skips_a_copy_that_differs_only_in_control_variates(step):
    history = create_history((0, 100))
    for model in [create_model(1), create_copy_with_controls(create_model(1))][::step]:
        history = add_release(history, model, 0)
    withdrawn = withdraw_release(history, 3)
    assert set(releases.list_pinned_models(withdrawn)) == {create_model(0)}
    assert not any(item.is_withdrawn for item in releases.restore_releases(history, 9, 2, 0))


@pytest.mark.parametrize("is_restore", [False, True])
def test_replacement_keeps_the_gate_after_the_gated_release_leaves_the_history(is_restore):
    history = add_release((), create_model(0), 0, evaluation_id=7)
    for version in range(1, releases.MAX_RELEASE_COUNT):
        history = add_release(history, create_model(version), 0, 1)
        complete, staged = history[-2:]
        if is_restore:
            history = releases.restore_releases(history, staged.number, complete.number, 0)
        else:
            history = withdraw_release(history, staged.number)
        assert history[-1].evaluation_id == 7
    assert (history[-1].model, history[-1].evaluation_id) == (create_model(0), 7)


@pytest.mark.parametrize(("percentage", "served_number"), [(100, 16), (50, 16), (50, 15)])
def test_restore_of_a_full_history_drops_no_model(percentage, served_number):
    history = create_history(*((version, 100) for version in range(1, 16)), (16, percentage))
    restored = releases.restore_releases(history, 99, served_number, 0)
    versions = {model.version for model in releases.list_pinned_models(restored)}
    assert (len(restored), versions) == (16, set(range(1, served_number + 1)))
