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
times `node_timeout_seconds` (`tests/unit/aggregator/test_candidates.py`).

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
into a log that is not rotated. The line is dropped (`tests/integration/cluster/test_local_cluster.py`).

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
(`tests/unit/http_server/test_device_http.py`). With that change and 7 aggregators, failures stopped within two
minutes and the first round published. With 4 the overload did not end in 4 minutes: rounds opened,
but 44% of the check-ins on the sampled machine failed, and the first round got 439 updates. Four
are too few for this load even without a storm. Transfers have no priority over handshakes; that is open.

## Slow start-up on 2 cores

On a 2-core machine the short fault run failed once: after every node was killed, reads resumed in
17.4 s against the limit of 15 s, with seven processes starting together. `ml_dtypes` took 1.0 s of
each process's 2.5 s of imports, and served only to read bfloat16 models. A shift by 16 bits replaces
it.

## An aggregator without etcd held its uploads

Found once the fault test's phones kept the SDK's timeouts. An owner that phones reached but that was
cut off from etcd went on accepting uploads and waited for a commit that could not happen, so phones
waited 5.5 to 6.4 s although the shard had moved after 2 s. It now answers `unavailable` as soon as
its etcd transaction fails (`tests/state_machine/test_stale_work.py`).

## The SDK failed over slowly within one failure domain

Found in the same runs (`tests/unit/client/test_client_device.py`). A probe listed two dead aggregators, and
the SDK left one for the other: 5.9 s. And it slept a growing backoff between entry URLs that answered
`unavailable` at once: 7.1 s. It now avoids every listed origin, and tries all URLs before it sleeps.

## False reports of lost blobs

Found in the node logs of 8 runs that had lost nothing: 18 errors said that no coordinator had a copy.
The scrubber chose a version's blobs and then slept, and a sum expired or a model was pruned meanwhile.
A lagging peer's copy could also have been written back. Retention is now checked again after a fetch
(`tests/state_machine/test_stale_work.py`).

## Shedding sent candidates away and still invited them

Found on separate machines, with 800,000 phones arriving in 60 s. The first round invited 6,000, about
3,000 got an assignment, and it was abandoned after 150 s with 1,668 updates. Thinning cancelled the
slots of devices that were already pending, so their next check-in was rejected, but they stayed in the
pool for 20 s. A device in the pool now keeps its slot (`tests/state_machine/test_overload.py`). In
the same storm the first round then published 3,458 updates after 43 s (one run each).

## The leader deposed itself while publishing

Found at full size with 2-core coordinators: with no fault, the leader changed in 1 of 4 and 1 of 10
publications with 16 shards, and in 2 of 3 with 32. It fetched every 16 MB checkpoint at once, hedged
each because it was slow, and starved its own heartbeat; the successor started again, and the seal
was 11 to 16 s before the publication. With the limit in `checkpoints.md`, five publications took 4.9
to 6.2 s, and the leader did not change. Five are too few to show that it never does.

## The private reference accepted two rules

A fault in the check, found by reading it. When frozen and integer tensors were taken out of a private
update's norm, the reference did the same only if the manifest's plan declared tensor scales. A server
that omitted them and clipped by the old rule would have passed. The reference also had no frozen
tensors, and no run had one. It now derives the factors from the configuration and requires a frozen
tensor to keep its exact values, and every private job of the load freezes one
(`tests/robustness/test_checker.py`). The servers pass.

## A full restart on 2 cores was marginal

At d4f142c both short fault runs failed on 2 pinned cores while the other 30 ran the test suite: reads
stopped for 15.2 and 15.0 s, against a limit of 15 s (P13, P18). On the same 2 cores of the otherwise
idle machine, the first of them passed (one run). The limit is unchanged.

A node's imports took about as long as at e039980. Turning garbage collection off during them seemed to
gain nothing (2.1–2.8 against 2.4–3.0 CPU seconds), but more samples showed about a tenth. The largest
part was Numba, which a coordinator now loads once it serves (`start-up.md`).

## "Fatal error on SSL protocol" in the coordinators' logs

The first guess was a reply to a peer that had reset its connection, but 1,200 such resets logged
nothing. The cause is on the calling side. When a connection attempt is cancelled, as a hedged request's
is, uvloop closes the socket without telling its TLS layer. If the server's handshake reply arrived in
the same loop iteration, which takes a descheduled process, that layer then writes to the closed socket.
Forcing this order gave the error 3 times of 3, with the same frames as 4 errors of a fault run. If the
server closes instead, the error is "Future exception was never retrieved". The request is already
cancelled in both cases, so neither is logged now (`tests/unit/node/test_logs.py`).

## The SDK raised `wrong_node`

The 6,000-device quorum test failed once with it on an overloaded machine. That failure did not recur.
With an aggregator paused for 4 s of every 8, one run timed out in its check-ins, and another passed
after 6,238 redirects. Aborts with `retry_timeout_seconds=1` on a local cluster showed two ways to get
the error, both only after that timeout (`tests/unit/client/test_client_device.py`):

| Case | Before | After |
|---|---|---|
| The owner is paused, after a node had redirected to it | 34 of 40 failed, 9 with `wrong_node` | None failed |
| A request to a live owner times out, and the next node redirects to it | 20 of 20 raised `wrong_node` | All raise the timeout |

In the first, a node that had only redirected counted as failed, so the SDK would not return to it
without a backoff. With the default of 60 s, no abort failed. The quorum test's read timeout is also
60 s, so one abort that times out still fails it, now with the cause in the error.

## A power loss after the first start stopped every node for good

The fourth promise check cut the power of all nodes just after they became ready. Numba writes its
cache without fsync, so every file came back empty, and each restart ended in `EOFError`. Aggregators
printed only "Aborted!", which is what Typer makes of that error. The same window follows an upgrade.

An unreadable cache file is now a miss. That replaces the dispatcher's private `_cache`, which a test
guards. The public `recompile` would reset intact indexes too, and another process could then load one
signature's code for another. An fsync after compiling only shortens the window, so I left it out.
That was wrong: in the next check every power loss emptied the cache again, and coordinators missed
the checker's readiness limit four times while they compiled. Nodes now fsync the cache as well.
