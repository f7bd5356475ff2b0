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

## When a record may be replaced

A job's file is the only copy of its releases, pins, flags and evaluations. Three rules in turn inferred that a source was later: from its versions, its round IDs and its release
numbers. A restore moves all three numbers, and a salvage can join records of different ages, so [each](bugs/backup-of-restored-job-erases-later-release.md) [failed](bugs/salvage-erases-saved-releases.md).

| Option | Result |
|---|---|
| Keep every replaced file | Not built. `expire` and the restore would have to choose among them, and the operator would not learn that two histories exist. |
| Merge the records | Not built. A pin that was removed cannot be told from one that was never made. |
| The source has every saved item | Safe. But one `job unpin` between a restore and the next backup would end the backups to that directory for good. |
| That, or the source provably descends from the saved record | Chosen. The live job with the same salt descends from it, and so does a restored job whose `source_digest` is that of the saved items. |

Items have no numbers or signatures, which restores change. Identifying a release by its files alone was a wrong guess: it [lost a repeated release](bugs/older-copy-erases-repeated-release.md), a route and a rollout.
Its rank and route survive a restore, so they are part of its identity. The digest is not that of the file, which a periodic backup rewrites between the runbook's copy and the restore.
A withdrawn release is no item, because the runbook itself withdraws every release before a restore.

A restored job also descends from the saved record if its source was [a later snapshot under the same salt](bugs/salvaged-job-stops-periodic-backup.md).

Descent proves only that commands have removed what is absent, and [a restore that lacks a blob](bugs/expire-deletes-artifact-omitted-by-restore.md) is no such command.

| Option | Result |
|---|---|
| An incomplete restore records no source | Not built. Its withdrawn release would still stand for the saved one, and the damaged directory itself would refuse the job for a pin that it cannot restore. |
| Refuse wherever any omitted blob is intact | Not built. The damaged directory has intact sums too, and a private job's sums would never expire in an abandoned directory. |
| The job lists its omissions | Chosen. A directory that has an omitted release or pin intact refuses the job. `expire` keeps omitted models, and omitted sums until their own time. |

## A released model that its job has pruned

Deleting a job needs the withdrawal of its releases, which lets their source jobs [prune the models](bugs/restore-procedure-prunes-released-model.md).

| Option | Result |
|---|---|
| The runbook pins them first | A step that can be forgotten, with no way back. |
| A withdrawn release, and a deleted job, keep their pins | Not built. Every ordinary deletion would keep up to 16 models for good, or for a guessed time. |
| The restored job stores the model itself | Not built. Aggregators and signatures identify a model by its job and version. |
| The restore returns the model to its job | Chosen. It also repairs a source that was restored without the pin. |

The version's record proves the digest. Coordinators delete what a job does not retain, so the blob is stored before the commit that retains it, and again after it.

## The state machine

`tests/integration/cluster/backup/backup_machine.py` runs seeded commands on a real cluster: rounds, releases across two jobs, pins, prunes, archives, backups, older copies, damage, expiries, restores and a salvage.
Its model holds what the operator API showed at each successful command. After every step, each directory must still have that. A refusal must be one that names another directory, where the backup must then succeed.
Two seeds run in CI: 54 steps on SeaweedFS, and 29 on a directory with four restores of a copy that differs by a repeated release, a rollout, or a damaged artifact or pinned model.
Independent steps rarely give those sequences, and the model once took a restore's omissions for an operator's, so it missed their losses. A third seed would cost half as much time again.
Seeds 0 to 2 all failed on the code from before the first fixes, and seeds 3 to 11 found nothing more after them.
It has no races, no private job and no retention policy, which have their own tests.
