# Releases, gates and the webhook

Apps could read only `latest`, so a round that raised the loss from 0.004 to 100 reached every user.

## Where a release is stored

| Option | Verdict |
|---|---|
| A channel record of its own | It needs its own change log, backup file and tombstone. Not built. |
| The job record, with a copy of another job's model | Self-contained, but recovery, scrubbing, backup and salvage all enumerate blobs by version. Storing the copy under version 0 races with the deletion of unlisted blobs there. Not built. |
| The job record, with a pin in the other job's record | Chosen. `released` is the same read as `latest`, and one transaction writes both records. |

The costs: a job cannot be deleted while another serves its version, and every round transition writes
the list. Its limit of 16 releases adds 3.7 kB to a record of 2.2 kB, measured after 100 releases.

On a machine with a load average of 67 on 32 cores, the median release took 35 ms for a model of 2 values
and 39 ms for 8 MiB. A read took 6.1 and 6.0 ms, against 6.8 and 5.3 ms for `latest`.

## Numbers

Devices order releases by number, because a withdrawal returns to an older version. Three innocent
operations would lower a device's number: reducing a percentage, starting a second staged rollout with
other devices, and restoring a backup. The first two are refused. A restore renumbers the served
releases, and does so for a staged rollout even if no number was lost, since its percentage may have
risen after the backup. A job that reuses a deleted job's ID continues its numbers.

## The gate's rule

This is the rule of 0.4.0. [gate-groups](gate-groups.md) has its successor.

`python -m experiments.release_gate_rules` gives these pass rates for ten locales of Zipf sizes, where
one device's difference has a standard deviation of 15% of the baseline's mean. The data is synthetic.

- means: no mean is worse.
- significance: no 95% interval shows a worsening.
- non-inferiority: every interval excludes a worsening of 2%.
- combined: significance, non-inferiority overall, and no large locale's mean 2% worse.

| Devices | Rule | equal | 1% better | 5% better | 1% worse | 3% worse | one locale 5% worse |
|---|---|---|---|---|---|---|---|
| 3600 | means | 1% | 54% | 100% | 0% | 0% | 0% |
| 3600 | significance | 85% | 100% | 100% | 1% | 0% | 0% |
| 3600 | non-inferiority | 12% | 67% | 100% | 0% | 0% | 0% |
| 3600 | combined | 85% | 100% | 100% | 1% | 0% | 0% |
| 200 | means | 2% | 6% | 65% | 0% | 0% | 3% |
| 200 | significance | 85% | 93% | 100% | 66% | 13% | 71% |
| 200 | non-inferiority | 0% | 0% | 3% | 0% | 0% | 0% |
| 200 | combined | 14% | 30% | 86% | 4% | 0% | 14% |

Significance alone rewards a small comparison: it passes 66% of the slightly worse models. Non-inferiority
in every locale refuses 97% of the clearly better ones there. The combined rule was chosen. With 200
devices it still misses 14% of the harms to one locale, and it refuses 15% of the equal models at any size.

The release command names a completed comparison and checks it against the record that its transaction
compares. A pending gate in the leader would need its own states for a release that changes meanwhile, and
would ship a model when nobody is waiting for it.

## The webhook

Deriving events from snapshots, as the dashboard does, loses a pause and resume that a failover hides.
An outbox in the job record would make each acknowledgment conflict with the leader's round transitions.
So the transaction that makes a change also writes the event to a ring of 128 keys, and the sender advances
a separate cursor key.

## Under faults

`python -m tests.robustness --seed 11 --duration 150 --cohort-size 30` sent 49 release commands through
14 faults. None of its 2,134 reads of a release was stale or lower than an earlier one.

## A withdrawal that the backup lacks

A restore served the saved release at once, also if it had been withdrawn since. A lost cluster leaves no evidence.
Serving no model would send every app to its bundled one. Refusing reads until `job resume` needs a further
state, and a finished job is never resumed. The input is ambiguous, so the restore now asks for `--serve-release`
whenever release numbers may have been lost.

[release-provenance](release-provenance.md) has the rules on which models a job may release.

## Unreleased models

A digest cannot be guessed, so `latest` is the only way to a model for a device that is not invited. `serves_latest = false`
closes it. It is not the default: apps and the simulator read `latest`, also of routed jobs, and any device can
still offer to train a job whose targeting it claims to meet. Tokens that name their jobs would close that, and were not built.
