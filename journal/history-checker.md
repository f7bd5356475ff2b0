# Checking the promises from a recorded history

## Problem

A lost or repeated update changes a model by about one part in 3,600, and a stale read lasts
milliseconds. Neither shows in accuracy or in a log. `rookfl verify` trusts the stored sum and the
manifest, so it cannot tell whether they match what the phones sent. The check has to use only what
clients sent and received.

## Design

| Entry point | Job |
|---|---|
| `python -m tests.robustness.load` | Phones, readers and an operator against any running cluster, from one or several hosts; writes the history |
| `python -m tests.robustness.faults` | Starts a private cluster and the load, and injects faults |
| `python -m tests.robustness.checker` | A pure function of one or more histories |
| `python -m tests.robustness` | The last two in sequence |

A transport wrapper writes each exchange as a line of JSON, on one monotonic clock. The update ID
seeds the delta, and the wrapper stores a CRC of the bytes that it sent, so the checker can
regenerate each body and know that it is the one that was sent. Whether an upload was valid is
derived from its recorded ticket, headers and body, not from what the phone meant to do.

Phones cut uploads, lose replies, race an upload against an abort or a second payload, and send
foreign, forged and old tickets, wrong bases, NaN and late updates. In 16% of rounds exactly a
quorum uploads, or one phone fewer. Readers do not wait for earlier replies, so a paused node wakes
up to requests that began after a newer publication.

Faults from another tool are added as a file of lines such as
`{"type":"Fault","kind":"power_loss","start":1799329654.4,"end":1799329658.4,"is_tolerated":false}`
in the history directory, in Unix time.

## Default settings

The first load pinned `max_cohort_size`, closed rounds with `goal_count`, and timed every request out
after 1.2 to 4 s. Each choice made runs shorter or easier to judge, and each hid something: the early
close and cohort growth never met a fault, and a phone with the SDK's timeouts waited 12 s on a silent
aggregator while the test reported 5 s.

| Was | Is | What the check needed |
|---|---|---|
| Short timeouts on every phone | The SDK's on 80%. The rest keep short ones, since a retry that races its own first try is what finds double counts. | An `Operation` event per download and upload. The gap per shard missed most long waits, because one lucky phone ends a gap. |
| A fixed cohort and a goal count | The default close rule and growth | P21 bounds each cohort by the counts of the attempts before it |
| Resumption was assumed | It is counted | A cut now waits 50 ms, and one aggregator spills every upload. About 3% of listed updates are resumed from a nonzero offset. |
| One matrix and one vector | Also tied, averaged, integer and boolean tensors | One count starts at 2^53 + 1, which a detour through float64 would change |
| No operator | Pause, update, rollback and prune every 4 to 16 s, with a quarter of the replies cut; `rookfl secret` steps every 1 to 6 s | C1 to C4. Models are saved before they are pruned. |
| One job | A second job for every third seed; differential privacy for some | D1 to D3. The checker keeps its own noise filter from version 0, so a lost or rolled-back filter breaks P1. |

The summary line counts each of these features, and the run in CI asserts that none is zero.

The load now ends by stopping the job. Before, its processes agreed on a last round through shared
memory, which did not extend to several hosts.

## Code paths that no client sees

Sums are sliced only above 131,072 parameters, and an upload moves to disk only after 0.5 s of silence
in a full pool. The load had 65,536 parameters and no stalls, so it would have passed with either one
broken. Four seeds in seven now have 270,001 parameters, two 1.5 MiB pools and stalled uploads. The
other seeds, the one in CI included, keep their schedule.

A reply does not show which path made it, and a sliced sum that always failed would be hidden by its
fallback. `instrumented_node.py` therefore wraps these methods and the summary counts their calls. It
names private methods, so a rename stops the run at its start.

The counts showed that size alone was not enough: 152 random faults with the large model made 3 sliced
sums fail. With about 40% of the faults started when the leader logs the seal, 12 seeds made 45 fail.

A pooled array that is freed too early corrupts a sum only if it is reused in time. An instrumented
aggregator overwrites each freed array at once, so any later read is wrong. A second free, or a changed
byte at the next allocation, is reported as P4.

No default seed fills a candidate pool, so `--phones-per-invitation` adds phones. Batches of 2 MiB, and
keeping the partial batch of a cut upload, need a plain connection, which `--no-device-tls` provides.

## Several hosts and the simulator

Host 0 serves its clock and receives the other hosts' events. A host takes the offset of the fastest
of 100 round trips, so the checks need no allowance for clock error. With `--scenario` the phones are
the simulator's. Two things had to change for 800,000 of them. The wrapper streams a download instead
of buffering it, since buffering would remove the slow link from the server's view. And it omits
check-ins that get no assignment, which name no version and would be 4 million lines.

## The tolerance

The reference (`benchmarks/reference.py`) keeps its own optimizer state from version 0.

| Option | Result |
|---|---|
| Unrounded float64 mean, with a tolerance for the fixed-point error | Rejected on paper: where the mean is near zero, Adam multiplies an error by up to learning rate / epsilon = 300,000 |
| Repeat the declared `rint` with a recomputed scale | Rejected on paper: a last-bit difference in a norm can flip a rounding |
| Check the declared scale to 1e-9, then repeat `rint` with it | Chosen. The tolerance is one float32 step of the parameter plus 2^-20 of the largest step |

Every comparison also recomputes the step without the round's least influential update, and fails
if that would pass. At full size with Adam, the served model was at 0.42 of the tolerance, and
leaving out one update gave 99,000 times the tolerance or more.

## Partitions

Each node has a network namespace on one bridge, inside a user namespace, so runs share no address
and leave nothing behind. A routing rule sends the packets to drop to a hardware address that does
not exist. A blackhole route would fail the sender's call at once, and a TCP proxy would go on
acknowledging data. One-way packet loss stalls TCP in both directions, so there is a second kind of
one-way fault that drops only packets to listening ports.

## Can it fail?

`tests/robustness/test_checker.py` writes defects into a real history. That tests the checker but
not the workload, so three defects were also put into copies of the servers.

| Defect in the server | Run | Result |
|---|---|---|
| Reads use the last snapshot | 13 random faults | 391 violations (P13, P15, P16) |
| Only the leader stores a version before publishing it | 14 random faults | 5 violations (P14) |
| `accepted` is sent before the commit | 15 random faults, 4,096 parameters | **missed** |
| same | 10 random faults of another seed, 4,096 parameters | 24 lost updates |
| same | 12 kills of a failure domain, 4,096 parameters | **missed** |
| same | 12 kills of a failure domain, 65,536 parameters | 4 lost updates |

The wrong guess was that the smallest model gives the most rounds and so the best test. The commit
interval grows with the model, and at 4 ms a crash almost never meets an uncommitted update. The
default is now 65,536 parameters (62 ms), for 6% more CPU time. Likewise, faults of under 9 s hide
a cluster that only waits for the fault to end, so 5% of them outlast the deadline.

## What it found

- An aggregator that reached etcd but that the leader could not call held its check-ins as
  `pending` for as long as the fault lasted. Selection waited for its timeout and invited 76 of
  100 phones; no version appeared for 32.7 s.
- With TLS, an aggregator used about 285 KiB per open connection: 1,166 MiB at 3,580 connections.
- In the load itself: 2,250 simultaneous TLS handshakes per process all timed out, and were retried
  for 150 s. Phones now start 4 ms apart.

## Limits

- Data directories are tmpfs, so that they can fill up. A kill loses no unsynced write, and no
  disk is slow. Power loss needs separate machines.
- The wall clock offset applies to `time.time` in a node, not to etcd.
- One fault, or one pair, is recovered from before the next begins.
- P23 is a fixed bound of 1 GiB plus 128 models per node. Only full-size rounds send enough bytes
  to test it. P22 checks header names, check-in fields and tensor names.
- Gaps per fault are reported, not asserted. A violation needs 15 s without a read, two deadlines
  plus 5 s without a version, or an abandoned attempt that had a timely quorum.
- With several load processes each takes an equal share of an exact quorum, and one that got too
  few invitations makes that round fall short.
