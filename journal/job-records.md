# A job's round, release and quality records

A job was one etcd value with 45 fields. Every transition of a round rewrote the release history and the guard's
state, and failed if a release, a pin or a verdict had been written since the leader's snapshot.

| Option | For | Against |
|---|---|---|
| Three Python records | Types show what a function reads | 105 modules import `Job`, and most transitions read two records. Every caller would choose its own comparisons. |
| A head record with the digests of the others | One comparison | Every write changes the head, so all conflicts stay |
| **One `Job`, stored under three keys** | Callers do not change, and one function decides the comparisons | `Job` stays large |

| Key under `state/jobs/ID` | Fields |
|---|---|
| `/release` | Releases, pins, provenance, the webhook's counter and the commands' idempotency keys |
| `/quality` | The guard's state, regressions and gate candidates |
| The key itself | All others. Pending evaluations are here, because they decide the next round. |

## Comparisons

A write compares all three records and puts only those that changed. The one exception is a leader's write that changes
nothing but the round record: it compares only that record. `Job.retained` is in the round record, because a retention
policy changes it with every version, but a change of it compares all three: releases, pins and the guard protect versions.

So a selection, an opening, a close and a seal conflict with no release, pin or verdict. A publication changes
`first_sum_version` and the guard's trends, so it compares all three, but it does not rewrite the releases.
An operator's command compares all three as before, since it is rare and may read any field.

## Damage

- The round record has a mark, and the others have the job's salt. Without the mark, a lost release record would decode
  as a job without releases, and a retention policy would delete their models. The job is unreadable instead.
- A salvage takes the newest intact round record, and the newest intact others from before its next revision. A release
  record is rewritten rarely, so it may have no older copy. The job is then saved without it, with an error.
- The first version bounded the others by every later candidate of the round record. Candidates include keys that are one
  bit away, such as `job-1` for `job-0`, so an intact database would have lost its last release.

A job of format 5 stays one value, which d4def0b reads, until `upgrade_job`. A backup has one value in every format.

## Room for rounds and withdrawals

The three records shared 128 KiB, and every part could take all of it. [211 routes filled an entry job](bugs/routes-overflow-entry-job.md), which then could neither publish nor withdraw.
Storing each release's route made that nearer. These were compared by reasoning:

| Option | Why not |
|---|---|
| Refuse a command that leaves under some reserve of the shared 128 KiB | Routes would still take the room of releases, and the reserve for 16 releases would refuse portfolios that 0.6.0 runs. |
| Drop the oldest releases when the record is full | A withdrawal would silently lose its fallback. |
| A fourth record for the routes | Rounds would rewrite fewer bytes, but the salvage and the rolling upgrade would need a second layout. |
| **256 KiB for each record, and a named limit for each part that a command can grow** | Chosen. Every set of routes that 0.6.0 could store still fits. |

| Part | Limit | Record |
|---|---|---|
| The copies of the routed jobs' targeting | 128 KiB | Round, with two configurations of 16 KiB and 16 ended rounds |
| One release | 12 KiB | Release, 16 times. A withdrawal only copies one, so it is never refused. |
| The versions that other jobs need | 48 KiB | Release |
| A job's targeting | 4 KiB | A release has two copies, so without this limit a valid job could be unable to release |

A job at all limits takes about 0.95 MB with its copies, in a transaction of 1.5 MB. So a deletion now rewrites one dependent job per transaction instead of three,
and a value that is compared by its revision no longer counts toward a transaction's size. A page of a full scan has half as many keys.
