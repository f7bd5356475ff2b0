# What an etcd member must prove

## Problem

Five bugs had one root: the supervisor took a sign for a proof.

| Sign | What went wrong |
|---|---|
| `isLearner` is false | MemberUpdate clears the flag of a learner without a change in Raft (etcd issue 21694). Three coordinators were ready, and one stop ended the cluster. |
| An exit message is in a list | The list had about 20 patterns and lacked `unexpected block type`, so the member restarted forever. |
| The log's modification time is after the boot | A disk without an identity voted while its only witness was down. |
| One of two members has a matching checksum key | A record without such a key was read although the members disputed it. |
| The environment is harmless | With `https_proxy`, Raft traffic went to the proxy. |

## A ready member is in Raft's own list of voters

A learner that has moved is removed and added again. Clusters that already have a false voter need a test too.

| Option | Result |
|---|---|
| The member list, or the member's status | Both are the copy that is wrong. |
| Promote again | etcd refuses it for a member that it lists as a voter. |
| Transfer the leadership to it | A proof, but an election at every start, and Raft aborts a transfer over a slow link. Not built. |
| Decode the last snapshot and the log's configuration changes | A second reader of etcd's files. Not built. |
| Raft's log line `switched to configuration voters=(...)` | Chosen. Raft logs it at a start, a snapshot and each change. Checked with 3.4.16 and 3.5.16. |

It is a message, but it fails closed: without the line the coordinator is not ready, and says why. etcd now logs at
`info`, and the supervisor drops those lines after reading them.

## Damage is decided by a control run

Repeated exits alone would also wipe a member for a full disk, an occupied port or a wrong executable. So from the second
consecutive exit on, the same executable runs with the same arguments on an empty directory beside the data, until it commits an entry.
The data is damaged after exit, exit, control, exit, control. One control is not enough, because a disk that was freed between the last exit and
the control would pass.

- The control listens on port 0. On the member's ports, nodes would read an empty cluster. The ports, and the files' permissions, are checked separately.
- An exit by a signal does not count. It is the OOM killer's or an operator's.
- Nor does an exit after an error for an exhausted resource, because [an empty directory needs less](bugs/resource-limit-wipes-intact-member.md).
- An older etcd exits on intact data and passes the control. So the executable must have the lowest minor version of the members that answer, or the next.
- The data is deleted only after a quorum has committed the removal while this member is stopped, so the others have every committed entry.
  Until then etcd is started on the data again. If all members exit on one entry, all keep their data.
- A panic under load looks like a damaged page, so it replaces an intact member too. With a crash of every member each 1 to 5 s for 50 s, three members had 2 replacements
  in 20 exits, and five had 5 in 33. No write was lost, and all voted again. Requiring the others to have run meanwhile would only make this rarer, and was not built.
- A removed member exits at every start too, and needs no rule of its own.
- One message remains, `tocommit out of range`. It shows lost writes, and a restart under another leader would vote without them.

## A disk without an identity

It counts as a copy, so it needs the witnesses that a rebooted host needs. That was [rejected before](bugs/old-disk-of-release-0-5-is-trusted.md), because it stops a
rolling upgrade from 0.5.0 with one dead coordinator. That upgrade now takes a full stop. The comparison of file times, the guess from counters that a disk is foreign, and `owner.json` are gone.

Such a disk also has no cluster ID. If the others have one, there were three options.

- Refuse it. After a full stop, the fifth coordinator of five can start after the others have recorded an ID, and would need an operator.
- Replace its data. That destroys the disk of another cluster, which is promised to stay unchanged.
- Chosen: a cluster whose ID a founder proposed has never had a disk without an identity, so there the disk is provably foreign, and refused. Elsewhere it rejoins as a learner.

## No majority, no read

`checksum_keys.py` wrote a second key for each record so that two members could break a tie, and the gateway and the replica tracked the keys that stayed
disputed. Now a reply is refused if a member contradicts it and no majority has the same. The cost is that one flipped bit stops a cluster of two, or of four with one down
until it returns. So two coordinators cannot be created, founded or reached by a removal. A running cluster of two still starts, because a node cannot tell it from one on the way to three,
and its data must open. The old `checksums/` keys stay in etcd, 4 bytes per record, and nothing reads them.

The tests of the checksum keys became `test_read_fails_unless_a_majority_agrees`. `test_damaged_counter_does_not_stop_a_healthy_member` lost its case with two members.

## The environment

etcd inherits `PATH`, `GOMAXPROCS`, `SSL_CERT_FILE`, `SSL_CERT_DIR` and the documented `ETCD_*` variables, except those that repeat a flag, which etcd treats as fatal.

## The host's memory witnesses its volume

A volume that is reverted below the file system keeps its identity. That was called a limit, with a [proof](bugs/old-disk-of-release-0-5-is-trusted.md) that only state outside the two
running disks could catch it. The proof was right, and the conclusion wrong: a reboot is already recognized, so that state need only last until the next reboot, and the kernel's memory does.

After each counter is on the disk, and before it is reported, it is written to a file in `/dev/shm`. A disk whose counter is lower counts as a copy.

| Choice | Alternative, and why not |
|---|---|
| A lower counter makes the member wait for witnesses | Making it rejoin. Three disks that are restored together, or a new cluster in the same directories, would never start. |
| A missing file does the same | Ignoring it. Kubernetes reverts a volume between two pods, so that is the very case. The price is that a new container counts as a reboot. |
| A disk that 0.6.0 ran last needs no file | Requiring it. A rolling upgrade with one dead coordinator would stop the cluster. |
| The counter | The last disk identity. A crash between the two writes would look like a reversal. |
| `/dev/shm` | `/run` needs a directory from the service manager, and containers often forbid the kernel's keyring. |

A reversal within one counter interval needs [a further proof](etcd-exit-marker.md).
