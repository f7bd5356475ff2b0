# Backup, restore, and the loss of a majority

There was no backup, and no way forward after a majority lost its disks. The hard part is not the
copy. A restored cluster does not know what the lost one published after the backup. If it publishes
another version 101, a phone that holds the first one trains on the wrong model, and `highest_version`
stalls every phone that has seen 120. A reused round ID with the same salt would also reuse tickets,
pseudonyms and privacy noise.

## What to copy

| Option | Verdict |
|---|---|
| `etcdctl snapshot` and `rsync` of the blobs | Two copies with no common instant, a second tool, nothing for a shared external etcd, and the restore reuses numbers silently |
| A logical copy through the operator API | Chosen. One linearizable read gives the job, and blobs are immutable and addressed by digest. |

Sums expire while a long backup runs, so it copies the newest version first, and records older sums
that have gone as expired.

## Numbering

[restore-numbering](restore-numbering.md) has replaced this design.

| Option | Verdict |
|---|---|
| Restore under a new job ID | Safe, but the job ID is configured in millions of phones |
| A real gap in the version numbers | Verification, recovery, receipts and every listing assume that a parent is `version - 1` |
| A gap sized from the elapsed time, with no input | It needs the real gap, and a day's outage would skip about a million versions, past any `max_version` |
| Fill the gap with rollback versions | No other code changes, but version 110 would serve another model than it once did |
| Fill the gap with manifests marked `is_lost`, which have no model | Chosen. The chain stays contiguous and verifies, and each lost number says so for good. |

The operator must state the two upper bounds; there is no default, because any default would be a
silent reuse. A bound that the backup itself contradicts is refused. One that is merely too low cannot
be detected, so the restore also draws a new salt: whatever the bounds, no key of the lost history is
used again. The cost of a gap is the optimizer's state, because the first new version is a rollback.

Version records go to etcd in batches, before the job record. An interrupted restore therefore leaves
records above a later job's latest version, which the catch-up would have taken for published ones and
used to delete blobs. `read_all_versions` now stops at the job's latest version.

## One surviving disk

etcd's own recipe is `--force-new-cluster` in place. It would need the witness counters to be reset by
hand, it changes the only remaining copy, and it resumes with whatever that minority knew, so it too
reuses numbers silently. `rookfl backup salvage` runs that flag on a temporary copy and writes an
ordinary backup, so there is one restore path. The copy keeps the member's ID and its peers' URLs, so
the command refuses to run while any member's port answers. A survivor can lack the blobs of the last
versions, since a majority suffices to publish; the backup then ends at the last complete version and
remembers the higher number.
