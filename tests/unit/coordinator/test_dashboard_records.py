from dataclasses import replace
from urllib.parse import parse_qsl

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.coordinator.dashboard.activity_store import MAX_EVENT_COUNT, ActivityStore
from rookfl.coordinator.dashboard.events import find_changes
from rookfl.coordinator.dashboard.health import assess_job
from rookfl.coordinator.dashboard.page import PageQuery
from rookfl.coordinator.dashboard.routes import parse_page_query
from rookfl.coordinator.dashboard.series import compute_group_means
from rookfl.coordinator.dashboard.strata import list_strata
from rookfl.core.config import JobConfig
from rookfl.core.records.evaluation import MetricMean, MetricSummary
from rookfl.core.records.quality import Regression
from rookfl.core.rounds import transitions
from rookfl.core.rounds.nodes import Heartbeat, Node
from rookfl.node.monitoring.activity import Activity, Attempt, RequestCounts, StratumCounts
from rookfl.protocol.errors import RefusalError
from rookfl.storage.state.snapshot import Snapshot
from testkit.guarded_job import create_record
from tests.unit.coordinator.attempt_events import ATTEMPTS, create_event

ACTIVITIES = st.builds(
    Activity,
    attempts=st.dictionaries(st.tuples(st.just("job"), st.integers(1, 2)), ATTEMPTS),
    events=st.dictionaries(st.sampled_from("ab"), st.floats(0, 9).map(create_event)),
)


def copy_records(source, target, sequence):
    content = msgspec.msgpack.encode(source.get_activity(sequence))
    activity = msgspec.msgpack.decode(content, type=Activity)
    target.merge_activity(activity)
    return activity.sequence


@given(st.lists(st.tuples(st.booleans(), ACTIVITIES), max_size=6))
def test_incremental_exchange_converges_and_then_stops(observations):
    first, second, reference = ActivityStore(), ActivityStore(), ActivityStore()
    first_sequence = second_sequence = 0
    for is_first, activity in observations:
        (first if is_first else second).merge_activity(activity)
        first_sequence = copy_records(first, second, first_sequence)
        second_sequence = copy_records(second, first, second_sequence)
    for _, activity in reversed(observations):
        reference.merge_activity(activity)
    assert first.attempts == second.attempts == reference.attempts
    assert first.events == second.events == reference.events
    copy_records(first, second, first_sequence)
    assert second.get_activity(second_sequence) == Activity(second_sequence)


def test_counts_add_over_instances_and_not_over_polls():
    store = ActivityStore()
    for instance, download_count in [("old", 3), ("old", 5), ("new", 2), ("old", 4)]:
        counts = RequestCounts(download_count, {"stale_base": 1})
        store.merge_attempt(("job", 1), Attempt(requests={instance: counts}))
    assert store.attempts["job", 1].get_download_count() == 5 + 2
    assert store.attempts["job", 1].get_error_counts() == {"stale_base": 2}


def test_store_keeps_the_newest_events():
    store = ActivityStore()
    for time in range(MAX_EVENT_COUNT + 5):
        store.merge_event(str(time), create_event(time))
    store.merge_event("0", create_event(0))
    assert set(store.get_activity(0).events) == {str(5 + n) for n in range(MAX_EVENT_COUNT)}


def create_snapshot(instance, is_live):
    node = Node("a", instance, "aggregator", "domain", "http://a", "http://a")
    snapshot = Snapshot(nodes={"a": node}, heartbeats={"a": Heartbeat(instance, 7.0, True, [])})
    return replace(snapshot, live_nodes={instance: node}) if is_live else snapshot


def test_node_returns_only_after_it_was_down():
    live, silent = create_snapshot("a:1", True), create_snapshot("a:1", False)
    (down,) = find_changes(live, silent, ())
    assert down.kind == "node_down"
    assert list(find_changes(silent, live, ())) == []
    assert [change.kind for change in find_changes(silent, live, {down.key})] == ["node_returned"]
    restarted = create_snapshot("a:2", True)
    assert [change.kind for change in find_changes(live, restarted, ())] == ["node_restarted"]


def test_weights_restore_the_invited_shares():
    strata = {"slow": StratumCounts(20, 4), "fast": StratumCounts(60, 1)}
    attempt = Attempt(strata=strata, stratum_update_counts={"slow": 5, "fast": 60})
    shares = [
        (row.name, row.invited_share, row.surviving_share, row.weighted_share)
        for row in list_strata(attempt, None)
    ]
    assert shares == [("fast", 0.75, 60 / 65, 0.75), ("slow", 0.25, 5 / 65, 0.25)]


QUERY_VALUES = st.text() | st.sampled_from(["2.", " 3 ", "abandoned", "name", "ascending", "all"])


@given(st.dictionaries(st.sampled_from([*PageQuery.__struct_fields__, "other"]), QUERY_VALUES))
def test_query_is_refused_or_is_reproduced_by_its_link(parameters):
    try:
        query = parse_page_query(parameters)
    except RefusalError as error:
        assert any(name in str(error) for name in parameters)
    else:
        assert parse_page_query(dict(parse_qsl(query.format_link()[1:]))) == query


@pytest.mark.parametrize(
    ("name", "choice"),
    [("phase", "abandoned"), ("sort", "name"), ("order", "ascending"), ("jobs", "all")],
)
def test_invalid_choice_is_refused_with_the_valid_ones(name, choice):
    with pytest.raises(RefusalError, match=f"{name} is 'x'; expected one of .*{choice}"):
        parse_page_query({name: "x"})


def test_finished_job_with_a_regression_is_no_problem_of_the_cluster():
    for version, status in [(8, "regressed"), (9, "finished")]:
        job = transitions.create_job(
            "job", "salt", JobConfig(max_version=9), create_record(version), 0
        )
        job = msgspec.structs.replace(job, regression=Regression("loss", 1, 1.0, 7, 9.0))
        assert assess_job(job, True, 0).status == status


def test_locale_has_no_mean_if_much_of_it_is_pooled():
    means = {"en/1": (1, 100), "en/2": (3, 100), "de/1": (5, 12), "other": (9, 11)}
    strata = {name: MetricMean(*item) for name, item in means.items()}
    shares = {"en/1": 0.6, "en/2": 0.2, "de/1": 0.1, "other": 0.1}
    updates = {"en/1": (100, 1), "en/2": (100, 1), "en/3": (2, 1), "de/1": (12, 1), "de/2": (9, 1)}
    [(name, item)] = compute_group_means(
        MetricSummary(2.6, 223, strata, shares), updates, 0
    ).items()
    assert (name, round(item.mean, 9)) == ("en", (3 * 1 + 1 * 3) / 4)
