# Targeting, arms and source versions

Every device that named a job could train it, so two jobs that compared a setting shared all their
phones, and a new job needed an app release.

## How a phone finds a job

Only the last design was built.

| Design | Result |
|---|---|
| A route that lists a device's jobs | One more request per period, and a list that goes stale |
| A rejection that names another job | Two requests per check-in, or a cached job ID and loops between nodes with different snapshots |
| The entry job answers with another job's assignment, for every SDK | 0.3.0's SDK stores any assignment's version as `highest_version`. Once an arm is ahead of the entry job, its `latest` reads fail with `version_behind`. |
| The same, only if the check-in has `routed_round_ids` | Chosen: one request, and old apps are unaffected |

A device keeps no `highest_version` for a routed job. Assignments are linearizable without it, and an
arm that is deleted and created again would otherwise refuse the device until it had caught up.

## Disjoint arms

The percentile is an unkeyed hash. With `cluster.key`, a rotation would reshuffle the arms. Device IDs
are signed, so a device cannot choose one.

A priority among overlapping jobs would silently bias the population of the later one, so overlaps are
refused. Comparing the other arms' records cannot see a concurrently created job, and those records
change in every round. Each reservation compares and replaces one fence key instead.

## Check-in cost

CPU time of `CheckInService.check_in` for a rejection, in microseconds, without HTTP or the token. Each is
the best of 150 passes over 1,000 devices, in three alternating runs on a loaded machine.

| Case | Runs |
|---|---|
| Before | 10.4, 7.0, 7.1 |
| No targeting (two more hash lookups) | 10.5, 7.8, 7.0 |
| Routed to one of two arms | 9.4, 9.1, 9.3 |
| Not targeted | 5.5, 5.7, 7.9 |

## Rows of new tokens

`python experiments/vocabulary_rows.py` doubles the vocabulary of the small next-word model, whose loss
is 2.75 and accuracy 49.1%. An offset in all logits leaves the source's predictions unchanged.

| New rows | Loss, accuracy | With an offset of -5 |
|---|---|---|
| Mean of the old rows | 2.85, 49.1% | 2.85, 49.1% |
| Zeros | 2.85, 49.1% | 5.35, 48.8% |
| The model's random initializer | 2.86, 49.1% | 5.51, 44.5% |

The mean gains nothing on this model as trained. It was chosen because it does not depend on the offset,
and its loss rises by at most log(new size / old size) for a linear output layer.

## Private sources

Copying a private version is post-processing, but training on the same devices again spends more. A
shared budget across jobs was not built; the new job records the sum that its sources have spent. A
private job on a non-private source would show an epsilon for a model that may have memorized text,
and the reverse loses the guarantee, so both need `allow_privacy_change`.
