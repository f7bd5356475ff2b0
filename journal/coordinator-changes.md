# Adding, moving and removing coordinators

## Problem

The set of coordinators was fixed, so a new address meant restoring a backup into a new deployment.
Three majorities depend on the set: etcd's voters, the disks that confirm a version's blobs, and the
witnesses that detect an old disk ([etcd membership](etcd-membership.md)).

## Options

| Option | Result |
|---|---|
| Edit the node files and restart one node at a time | Fails for a move in a cluster of three: the moved node cannot start until another knows its address, and restarting that one leaves one of three. Every aggregator would drain too. Not built. |
| A membership record in etcd | The witnesses need the set before etcd has a quorum, so each disk needs a copy, and an old disk has an old copy. A node must still be told where etcd is. Not built. |
| Node files that running nodes reread, one change at a time | Chosen. Secrets already rotate this way. |

## Why it is safe while the files differ

- **Blobs.** A publication needs a majority of the union of the leader's file and the registrations
  in etcd, and only registered nodes can confirm. An outdated file can therefore raise the required
  count, but not lower it. A removal waits until every remaining coordinator is ready, which a new
  one is only after it has fetched every blob.
- **etcd.** A new member joins as a learner, by the path of an empty disk. A member that moved with
  its data corrects its own peer URL. It can catch up before that, because it opens the connections.
- **Witnesses.** `deployment generate` allows one change, so old and new majorities intersect. An
  answer counts only if its sender lists the asking node at its address. Otherwise a removed
  coordinator that restarts would add its member again.
- **Bootstrap.** The systemd unit always passes `--bootstrap`, and nobody has witnessed a new name, so
  an added coordinator would found a second cluster. A flag in its node file would break the restore
  procedure, which empties all disks. Instead the founders record a counter of 0 for each other, and a
  coordinator that has run reports 1 for any other name. The new disk is then old, and rejoins.
  A coordinator that started before the others listed it could still found a cluster: it reported its
  own counter of 0, which passed for a founder's if it arrived first. It now reports none until it has run.

## Result

`tests/integration/coordinator/test_coordinator_changes.py` adds one coordinator, removes one, moves one with its
disk and one without, and then rolls a disk back, while 12 devices train. No original address remains.
No round is abandoned, no aggregator restarts, and every version matches the devices' receipts.

## Removal while a disk lags

Readiness proves a coordinator's first catch-up, not that it has the newest version. With one ready
coordinator unable to store a version, a removal succeeded and left that version on one disk. Each
remaining coordinator now confirms that it has every version published before the request. Putting
each job's progress in the heartbeats would make them grow with the number of jobs. A coordinator of
0.3.0 cannot confirm, so a removal is refused until the others are upgraded.

## A removed coordinator that starts again

Its etcd member stayed out, but the process reached the other members' client URLs, registered, and
showed as ready. The union above then had four names, so three coordinators needed three disks, and
one crash blocked every job. "An outdated file can only raise the required count" was true, and was
wrongly taken to be harmless.

| Option | Result |
|---|---|
| Register only while the own etcd member votes | Not built. An external etcd has no such member. |
| A tombstone for each removed name | Not built. Adding the name again needs a step that deletes it, and removals by 0.4.0 have none. |
| Count only the names in the leader's file | Not built. An outdated file could then lower the majority. |
| Each heartbeat lists the node's `[coordinators]`, and a new name needs a majority of the registered ones | Chosen. It stores nothing, and the runbook's steps stay the same. |

A node that is not admitted writes no heartbeat, fetches no blob and never leads. A removal waits until
no remaining coordinator lists the name. Each heartbeat also compares the node's registration, because a
process that was only paused during its removal would write from its old snapshot.

The check runs in the returning node, so one that still has 0.4.0 registers as before.

## Limits

Only the runbook rules out an addition or a move during an upgrade. The confirmation omits a job whose
record cannot be decoded. [Changes under random crashes](operations-check.md) lost nothing.
