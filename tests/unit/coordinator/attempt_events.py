"""The events of a job's attempts."""

from hypothesis import strategies as st

from rookfl.node.monitoring.activity import Attempt, Event, RequestCounts, StratumCounts

COUNTS = st.dictionaries(st.sampled_from("abc"), st.integers(1, 9))
ATTEMPTS = st.builds(
    Attempt,
    abort_count=st.integers(0, 9),
    strata=st.sampled_from([{}, {"a": StratumCounts(9, 1)}]),
    stratum_update_counts=COUNTS,
    quorum_reached_at=st.none() | st.floats(1, 9),
    requests=st.dictionaries(
        st.sampled_from("xy"), st.builds(RequestCounts, st.integers(0, 9), COUNTS)
    ),
)


def create_event(time):
    return Event("node_down", "aggregator-0 stopped sending heartbeats", time, time)
