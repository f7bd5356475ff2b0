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
