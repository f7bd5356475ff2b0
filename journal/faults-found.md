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
stayed a candidate for a fixed 2 s, and the phones needed longer to come back. The period is now ten
times `node_timeout_seconds` (`tests/unit/test_candidates.py`).

## A leader that can write but not read stayed leader

Found by state-machine seed 1849, which lost an attempt. Replies from etcd to the leader were lost,
but its heartbeats were applied, so nobody replaced it for 10 s. The round stayed in `draining`,
where shards are not moved, while two aggregators restarted in turn. A node now sends no heartbeat
after a failed transaction until a read succeeds.

## Congestion collapse of full-size rounds, with no fault

Found on separate machines with TLS, when 6,000 phones started at once on 8 aggregators. One loop
iteration served every ready socket and took seconds, so seven aggregators missed their heartbeats
and all shards moved to the eighth, repeatedly. libuv accepts one connection per iteration: the
accept queue of one aggregator overflowed 21,431 times, most requests timed out while connecting, and
their retries kept it so. The cluster accepted about 10 updates a second. Device connections now take
bounded turns and have their own accept loop (`aggregator/http/scheduler.py`). The same load then
moved no shard, and a round took 86 s. Only the run on separate machines reproduces this.

## Checkpoints were hedged because they were slow

In that 86 s round, a 16 MB checkpoint moved one small buffer per loop iteration, and every 0.5 s
without a reply sent another copy to a further aggregator. The hedge delay now grows with the size,
a transfer ends when its target is declared dead, and requests between nodes use 4 MiB buffers. The
round then took 71 s (one run each; the three changes were not timed separately).

## A leader with a slow disk delayed every round

With the leader's disk capped at 20 operations a second, publications were 10 to 11 s apart instead
of 2 s. The other coordinators formed the majority, so the leader lacked its own latest blobs; it
fetched them and waited for their fsync before the next step. It now leaves that to the catch-up task,
and the worst gaps are 3.7 to 5.4 s.

## etcd logged a warning for every request

Only with TLS: "ignoring common name in gRPC-gateway proxy request", about 260 bytes per transaction,
into a log that is not rotated. The line is dropped (`tests/integration/test_local_cluster.py`).

## A sealed round could wait forever

Found by reading the driver. If every holder of a checkpoint reaches etcd but no coordinator reaches
it, the holders look alive, and each leader in turn fails and resigns. The attempt is now abandoned
by the first fetch that fails 30 node timeouts after the seal.

## A check-in storm never ended

Found with 1,000 simulator processes and TLS, when 800,000 phones arrived within 60 s at 4
aggregators: about three times what they can complete handshakes for, as after a long outage. Each
aggregator accepted 16,000 connections, which then took turns, so every handshake outlasted the
phone's 5 s timeout and was wasted. No round opened in 4 minutes. The listener now takes turns like
a connection, and its backlog with TLS is 512, so the excess waits in the phones' SYN retries
(`tests/unit/test_device_http.py`). With that change and 7 aggregators, failures stopped within two
minutes and the first round published. With 4 the overload did not end in 4 minutes: rounds opened,
but 44% of the check-ins on the sampled machine failed, and the first round got 439 updates. Four
are too few for this load even without a storm. Transfers have no priority over handshakes; that is open.

## Slow start-up on 2 cores

On a 2-core machine the short fault run failed once: after every node was killed, reads resumed in
17.4 s against the limit of 15 s, with seven processes starting together. `ml_dtypes` took 1.0 s of
each process's 2.5 s of imports, and served only to read bfloat16 models. A shift by 16 bits replaces
it.
