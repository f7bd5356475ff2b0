# Faults that the checks found

Each has a regression test in `tests/state_machine/test_regressions.py` unless it says otherwise.

## Candidates stranded at an aggregator that the leader cannot call

Found by `tests.robustness` with inbound requests to one domain dropped for 38 s. The aggregators
still reached etcd, so they looked healthy and answered `pending` forever. Selection waited for its
timeout and opened with 76 of 100 phones; the gap between publications was 32.7 s. An aggregator that
is not polled during a whole hold, while selection is overdue, now answers `unavailable`, and the
phone goes elsewhere. Refusing at once was rejected: with no candidates left anywhere, a new leader
would have no reason to poll.

## Selection livelock on a starved machine

Found by the demo on 2 shared cores: no round opened in 3 minutes. A phone that was told `pending`
stayed a candidate for a fixed 2 s, and the phones needed longer to come back. The period is now
`node_timeout_seconds` (`tests/unit/test_candidates.py`).

## A leader that can write but not read stayed leader

Found by state-machine seed 1849, which lost an attempt. Replies from etcd to the leader were lost,
but its heartbeats were applied, so nobody replaced it for 10 s. The round stayed in `draining`,
where shards are not moved, while two aggregators restarted in turn. A node now sends no heartbeat
after a failed transaction until a read succeeds.
