# Bringing back an etcd member with an empty or old disk

## Problem

Raft assumes that a member never forgets a vote or an acknowledged entry. Take members A, B and C.
A write is stored on A and C while B is down. A returns with yesterday's disk, C is down, and B
returns: A and B elect a leader that lacks the write. An empty disk is easy to see. An old disk is
a valid data directory, and etcd starts on it.

## Options

| Option | Result |
|---|---|
| Rely on etcd's `tocommit out of range` panic | It needs a leader that still remembers the member's old position. In the scenario above there is none. Kept as a second detector: it caught a log cut from 16,010 to 1,851 entries. |
| Rejoin on every start | Safe, but a rejoin needs a quorum of the others, so nothing starts after a full power loss. Not built. |
| Keep a generation number in etcd | It cannot be read until a quorum exists, which is after the stale member has voted. Not built. |
| Counters that the coordinators witness outside etcd | Chosen. |

## Design

Each coordinator fsyncs an increasing counter beside its etcd data every 0.5 s, and only then
reports it, so a power loss cannot cause a false alarm. Coordinators exchange the whole vector of
counters and keep the maxima. A wiped witness therefore relearns what it knew, and the evidence
against a disk is stored on that disk as soon as it arrives. Before each start of etcd, a
coordinator needs answers from a majority (itself included) and waits up to `node_timeout_seconds`
for the rest. Its disk is old if any value for it exceeds its own counter. An empty disk has counter
0, so the same test makes a forgotten `--bootstrap` flag harmless. A first bootstrap waits for all
coordinators, because an absent one might be the only witness of an existing cluster.

A rejoin removes the member that has our peer URL, adds a learner, deletes the data, stores a
counter above all witnessed ones, and starts etcd. Peer URLs are unique in etcd, so a successful
addition proves that a quorum committed the removal; a member list proves nothing, since it is read
from local state. No progress is stored: after a crash the rejoin starts again. Promotion is part
of every start instead ("if this member is a learner, promote it"). As the last step of the rejoin,
a crash right after it would make a healthy voter remove itself, and wait for a quorum that needs it.

etcd allows one learner. A rejoining member removes the learner of a coordinator that does not
answer, which would otherwise block it forever.

## Measurements

etcd 3.4.16, all members on one 32-core AMD EPYC machine, a few keys of data.

| Wiped member of five, time until it votes (one run each) | `--strict-reconfig-check=true` | `false` |
|---|---|---|
| All others up | 5.4 s | 0.46 s |
| One other member down | not within 30 s | 0.46 s |

The check refuses an addition unless all voters have been connected for 5 s. It protects against
adding voters that do not exist. We only remove stopped members, add learners and promote running
ones, so it is off.

| Three members | Result |
|---|---|
| Kill of the Raft leader until the next write, 50 ms heartbeat and 500 ms election timeout (10 runs) | median 0.69 s, worst 0.92 s |
| Wipe until the member votes (10 runs) | median 0.49 s, worst 0.51 s, mostly our 0.2 s polls |
| Idle CPU of all three, `GOMAXPROCS` 32 and 2 (3 runs each) | 10.3–11.4% and 8.3–8.7% of a core |
| CPU per write at about 70 writes/s, idle cost included, 32 and 2 | 9.2–9.5 ms and 7.1–7.7 ms |

`GOMAXPROCS=2` is the default: a small gain, with no change in the duration of the write runs.

We damaged a stopped member after 16,000 entries in ten ways (overwritten, cut or deleted log,
database and snapshot files). Eight led to a rejoin, six of them within 2.5 s and two in 7 and 9 s,
for a reason that we did not find. etcd recovered from the two snapshot cases on its own. A full
tmpfs and an occupied port led to restarts on the same data, as intended.

## What went wrong

- The first version let witnesses store a reported counter at their next interval, to save fsyncs.
  The test of the scenario above failed at once: the witness was killed within 0.5 s of the report,
  forgot it, and the old disk started. The report before a start is now stored before it is
  answered. Periodic reports are still stored lazily.
- The plan was to treat any etcd panic as corruption. A full disk also ends etcd, and replacing the
  data would then discard a good copy, so resource errors take precedence. Corruption is not
  recorded on disk either: if all members panic on one entry, none can rejoin, and all keep their
  data and retry.

## Limits

- A rollback of a running member by less than about a second is missed, unless etcd panics.
- Reports reach a majority that includes the reporter, and a start consults a majority that includes
  the starter, so the two may share only the member with the old disk. A disk that may be a copy
  therefore needs one more witness (bugs/old-disk-without-witness-loses-version.md).
- Corruption that etcd does not notice is found by comparing the members (bugs/flipped-bit-deletes-model.md).
- The diagnosis matched etcd's messages, until a [control run](etcd-member-proofs.md) replaced it.
