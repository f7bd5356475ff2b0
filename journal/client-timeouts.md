# Client timeouts

A device must leave a paused aggregator within seconds, yet an upload at 1 Mbit/s takes over a
minute. So the transport limits periods without progress, never the whole exchange. Two versions of
that rule gave false timeouts.

## The kernel hides an upload's progress

The read timeout starts after the last write, but a write returns once the kernel has queued the
data. Measured on loopback, one run each, with a 4 MiB body, a server that reads 256 KiB/s and the
12 s timeout:

| Socket | Result |
|---|---|
| Default buffers | Timeout after 12.05 s, while the server was still reading |
| `TCP_NOTSENT_LOWAT` of 128 KiB | Completed in 16.06 s |

The option is set on every connection. aiohttp has no write timeout, so each write gets its own.
`test_upload_to_a_slow_reader_may_take_longer_than_the_timeout` covers the case.

## An overloaded client times out on healthy servers

The quorum test checks in 6,000 devices from one process. It passed on two cores, and failed when
the test and the whole cluster shared one core with two busy loops: check-ins ended in connect
timeouts after 60 s of retries. The first guesses were the server's 8 s hold limit and the short
retry timeout of aborts; the traceback showed neither. The explanation that fits is that a connection
needs several event loop iterations, each of which took seconds, and that every timeout started a
new connection to another node.

- A longer timeout slows every failover and only moves the threshold. Not tried.
- A limit on concurrent connection attempts makes devices queue behind an unreachable host. Not tried.
- Chosen: count the timeout in 25 timer steps. An idle loop still times out after 5 s, and a busy one
  gets at least 25 iterations.

Under the same load the first round then opened and ended with its 2,999 updates. The second round
did not open within the test's 120 s. The test demands a full cohort, and the likely cause is that
the process could not renew 6,000 candidacies within one hold period.

## Open: a silent aggregator costs a phone 12 s

The shard moves in 2 to 3 s, but a phone with a request in flight learns that only from its read
timeout (`promise-check.md`). A shorter timeout would cut phones on poor links and phones that wait
for a group commit. The design that avoids both: once an upload has made no progress for about 2 s,
ask another entry URL for its status, and give the request up only on evidence, that is a receipt or
`wrong_node` with another origin. `missing` is no evidence, since a load balancer may have reached
the same owner. Probing on a timer alone would add about 1,800 requests per second during a round of
slow uploads, so the SDK must see progress, which `Transport` does not report for a body of bytes.
The probes also add load exactly when an aggregator is saturated, so the change needs the full-size
fault runs again. It is not built.
