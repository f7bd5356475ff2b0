# The fleet sample: one stored summary instead of replicated memory

## Problem

A gate compares its cohort with a sample of all devices that check in, so that it notices a group that never scored the candidate.
At d4def0b that sample lived in the aggregators' memory. Six fixes had added all-to-all replication every 0.25 s, a check-in that waited
for a peer's confirmation, three loss times per job in each heartbeat, and their inheritance across restarts.
Two bugs remained ([one](bugs/incomplete-census-is-trusted.md), [two](bugs/stopped-aggregator-blocks-gate-of-recreated-job.md)), with one cause:
each process inferred that its sample was complete from the absence of a reported loss.

## Decision

Completeness is now recorded, not inferred. Each minute, and before an evaluation, the leader merges the aggregators' lowest-ranked
check-ins into `fleets/JOB/`. It marks the time since the last collection as covered only if every aggregator that was alive in it has answered.
A gate needs either the job's whole life, or 20 covered minutes of the last 40. The creation of a job writes the first record, so a
restored or upgraded job has none, and no code has to recognize those cases. The record names the job's salt, so a recreated job cannot read it.

The record has no device IDs. It keeps the fields that decide a route and a group, and the leader describes them under the settings of the moment.
Arms are a hash of the ID, but they are independent of every other field, so the rank serves as the ID with the same distribution.

## Options

All but the chosen one were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| The last 20 minutes must be covered without a gap | Every restart of one aggregator would stop all gates for 20 minutes. |
| Allow 5% of the time to be lost, also in a young job | A young job's devices all check in at its start. A crash in that minute is the case that the gate must not trust. |
| Aggregators describe devices, and the record stores groups | A new route or stratum attribute would invalidate the record. |
| A routed job samples only its own arm | Its entry job's sample has no IDs, so merging the two would count online devices up to twice. Each route now samples every device that meets its conditions. |
| A window of two check-in periods | A job's period grows 16-fold when it finishes, which is when it is gated. Slots are random, so 20 minutes are a uniform sample of any period. Entries are still kept for four periods. |
| A missed reply is a gap | One timeout on a busy machine would stop a young job's gates. A live aggregator keeps its sample, so the interval stays open until it answers or dies. |

## Costs

- In a job's first 20 minutes, one aggregator's restart makes gates wait. Replication survived that. The refusal names the time.
- An older job loses up to a minute of a crashed aggregator's check-ins. A group that checked in only there and then is missed.
- The rank is a keyed hash that is stable within a job. It is a pseudonym, stays in etcd, and is in no backup or reply.

A check-in no longer waits for another node. `tests/state_machine/test_fleet_sample.py` has the scenarios of both bugs, and those of
the earlier fixes that still apply. Where a young job's test expected the missing group's name after a crash, it now expects the refusal, and an older job's expects the name.
