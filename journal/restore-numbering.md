# A restore continues at the Unix time

## Problem

A restored cluster cannot know what the lost one published after the backup. [The first design](backup-and-restore.md#numbering) asked the operator for three upper bounds,
and wrote a placeholder manifest per lost version. A low bound [reused a number](bugs/low-restore-bound-reuses-version.md), and could spend a privacy budget twice. A high one
[displaced retained models](bugs/restore-margin-prunes-saved-models.md). Log lines with the bounds, reports from devices and a second restore each patched that, and the last
had [its own bug](bugs/backup-saves-stop-of-unreported-restore.md).

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Devices order `(incarnation, version)` | Installed apps compare one number, and would answer `version_behind` forever. |
| The saved number plus a fixed margin | Two restores of one backup get the same numbers. |
| The saved number plus the time | A later restore of an older backup goes back. |
| The larger of the time and the saved number plus one | With a wrong clock it is the old guess. A clock before a known number is refused instead. |
| Devices see a sum of the stored version and an offset | Every version would have two names, and manifests, tickets and key holders would each need the right one. |
| The time itself | Chosen. A job that counts from an earlier time, at under 1,000 versions a second, has not reached it. |

Versions use milliseconds. Round IDs and releases use microseconds, because earlier releases accepted `--last-round 2**48`, which is above the time in milliseconds.
Versions never had such values, and 13 digits survive a spreadsheet. Both stay below 2**53 until the year 2255. The Kotlin client reads all three as `Long`, and no format packs one into 32 bits.

## The gap

The first design rejected a real gap because "every listing assumes that a parent is `version - 1`". That still holds for every round: only the restore's own version follows a gap,
and it is a rollback to its parent. `Job.version_gaps` has one pair per restore, and `VersionNumbering` converts between a number and its index. etcd keys, pages, retention and the
forecast count by index, so a job without a restore stores the same bytes as before. The manifest needs no new field.

`max_version` could have become a count. It stays a version number and the restore sets it to the new version plus [the remaining rounds](bugs/restore-miscounts-remaining-rounds.md), so none of its readers changed, and the job has as many rounds left as before.

The coordinator derives the new version, where the command used to: it has the tombstone and the clock. A retried request gets another number, so that record is written in the job's
own transaction, and each coordinator deletes blobs under skipped numbers.

## Costs

- Every restore starts the optimizer afresh. Before, one with the exact bound kept its state.
- A private job no longer continues in a new cluster, because numbering cannot recover who took part in the lost rounds. Its account is closed.
- `--serve-release` is needed whenever the backup has a release. It states a fact that only the operator has: whether the lost cluster withdrew it.

## Limits

- A cluster whose clock was ahead at an earlier restore, which neither the backup nor a tombstone shows, can have used the numbers.
- After a restore under a clock that was ahead, a backup that shows it is refused until that time has passed.
- A tombstone proves only what its own cluster did. Restoring a deleted private job in it, and also having trained it in a cluster of an earlier release, spends the budget twice.

## What the tests found

Reading the code missed one 32-bit limit: `job archive --before` refused a restored job's version. `test_commands_and_recovery_cross_gaps_and_pages` now runs the commands that take
or list versions across two gaps and a page boundary. An app with the SDK of 0.5.0, and the Kotlin and JavaScript clients, trained a restored job unchanged.
Applying the original `job.toml` again would have finished the job, so a skipped `max_version` is refused.
