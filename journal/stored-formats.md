# Records that can grow

The sections up to [One live format](#one-live-format) describe formats 2 to 5. That one has the present design.

## Problem

In 0.3.0 a record could not gain a field. Two reproductions on the virtual clock:

- One unknown key in a job's `config` ended all 6 nodes. `JobConfig` is both the user's file, where
  an unknown key must be an error, and part of the etcd record, where it must not be.
- One unknown key in a shard head stopped every commit with no error. The owner compared etcd's value
  with its own re-encoding of the head, which lacked the key.

Records that tolerated unknown keys dropped them on the next write. The only protection was "upgrade
the leader last", and any election defeats that.

## Unknown fields

Options considered (by reasoning; only the last was built):

| Option | Why not |
|---|---|
| Ignore unknown keys | An old leader erases what a new coordinator wrote. |
| On each write, copy the unknown keys from the previous value of the etcd key | Positions are not identities. A round moves from `selecting_round` to `active_round` to `ended_rounds[-1]`, so its keys would be attached to the next round. |
| Protocol Buffers, which keep unknown fields | A second serialization library, and every stored record would need a migration. |
| Keep them in the struct (`ExtensibleRecord.unknown_fields`) | Chosen. `structs.replace` carries them wherever the struct goes. |

They are kept as MessagePack bytes so that the structs stay hashable and comparable. A shard owner now
gives etcd the bytes that it read, and never its own encoding of another node's value.

## Turning a feature on

Keeping a field is not enough when it changes a round: an old leader would compute another model. So
each heartbeat names the node's highest format, the cluster's format is the minimum, and the leader
upgrades a job only between rounds.

- The minimum is over registered nodes, dead ones included. A dead node can return, and with the live
  minimum, stopping the last old node for its upgrade would make that upgrade irreversible before it
  had succeeded. The cost is that a retired aggregator must be removed with `rookfl node remove`.
- One integer, not a set of feature names. Releases are ordered, and a set would allow combinations
  that nobody tests.
- The format is a field of `JobConfig`, not of the job record alone. Every function in `core` already
  receives the configuration, and each manifest stores it, so the verifier selects the old rules
  with no further argument. The first plan was one user setting per changed behavior, as format 1's
  migration has. That would have added a setting for every fix, each able to restore a fault.

## Running jobs get new defaults

A stored configuration has every key, so it does not say which values the user chose. An upgrade
replaces each value that equals 0.3.0's default. A user who wrote the default explicitly gets the new
one too. That is the smaller harm: the old defaults give wrong models, and `job update` sets any value
again. `quorum` and a private job's `max_example_count` never change.

A job created on a new coordinator during an upgrade is converted the other way, and converted back
afterwards. A test checks that it ends with the settings that were requested.

## One place for defaults

`JobConfig(privacy=…)` kept `clip_norm = 100`, while the same table in TOML got 1e-6, because the
dependent defaults were applied by the TOML reader. They are now resolved in `JobConfig.__post_init__`
from an unset marker, which the constructor and both decoders pass through.

## Test

`tests/integration/cluster/test_rolling_upgrade.py` runs 0.3.0's own source from the git history, with its SDK
as the load. It upgrades the leader first, which the old runbook forbade, forces a new and then an old
leader, and has 0.3.0's `rookfl verify` re-derive what both published. Existing upgrade tests used
plain averaging, which would hide any change of the default rules; this one uses the defaults.

## A third format

With formats 2 and 3, "not the current format" meant format 2, and 46 comparisons in 25 files chose the rules.
A fourth would have broken three things without an error: the leader converted a job to its own format and not
to the cluster's, format 2 took the values of later settings from the current defaults, and the default
`[training]` table was one constant for all formats.

Each format now has one `FormatRules` value with a named field per behavior, and one frozen table of its
stored defaults. A class per format with methods was the alternative. It would import the optimizers and the
weighting, which import the configuration. The cluster's own features still compare the number.

An upgrade and a downgrade are one function: keep what differs from the source format's defaults, and take the
rest from the target's. A test compares the keys that formats 2 and 3 store, in their order, with the tables,
because one added key would change the digest of every old manifest.

## Upgrades to 0.5.0, run by hand

Each earlier source came from `git archive COMMIT` and ran through `PYTHONPATH`, on a local cluster with three coordinators
and two aggregators. It trained three versions of a default job, an `average` job and, from format 2 on, a private job,
with 24 devices on its own SDK. Format 3 also got an evaluation, a full release and a staged one. Then, with 0.5.0:

```sh
rookfl cluster up && rookfl verify JOB && rookfl job fetch JOB    # equal to the bytes before the upgrade
rookfl job update JOB --set max_version=5 && rookfl job wait JOB --version 5 && rookfl verify JOB
rookfl job rollback default --to 2 && rookfl verify default
# In a new cluster with the old cluster.key, followed by the first two lines' checks and `job resume`:
rookfl backup restore backup JOB --last-version 3 --last-round 100
```

| Source | Upgraded in place | Restored into a new cluster |
|---|---|---|
| e2a6589, format 1 | 2 jobs, 5 of 5 versions re-derived | The same. It has no `backup` command, so 0.5.0 wrote the backup before it trained. |
| 3d137c9, format 2 | 3 jobs, 5 of 5 | 5 of 5 for two jobs. The private one has 3 of 3 and is stopped: its backup does not identify `cluster.key`. |
| 89660e7, format 3 | 3 jobs, 5 of 5; the old evaluation is readable, a new one ran, and the staged release went to 100% | 3 jobs, 5 of 5, and both releases are served |

The jobs were finished at the upgrade, so only `test_rolling_upgrade.py` covers an open round. The 0.5.0 CLI cannot read the status
of a running 0.1.0 cluster, whose upgrade starts with the servers.

These ran unchanged from both 3d137c9 and 89660e7 against 0.5.0: the commands of `tutorial.md`, `sdk.md`, `curl.md` and
`simulator.md`, and the Flower and JavaScript examples. So did 0.4.0's `releases.md`. No command or option of either release
is gone. The old tutorials ended at a loss of 4.64 and 4.65, and the current one at 4.65.

`python -m benchmarks.released_clients 3d137c9=0.3 89660e7=0.3 current=0.4 --rounds 4 --cohort-size 100 --time-scale 5`
counted every finisher (119, 71 and 86), and every version verified.

One fault appeared: the current tutorial's job for four devices lacked `batch_size`, which its training function reads.

A restored job with secure aggregation verifies and continues, with or without a lost version (`test_secure_rounds.py`).
That test first failed through its own fault: it sends the same deltas in each round, so after the lost version the devices
refused them as the base model's weights.

## One live format

Format 5 had 160 format checks in 71 files, because a job ran the rules of its own format until the last node was upgraded.
Every change had to work for five formats, in either role of a mixed cluster. The next changes, a leader per job and a split
job record, cannot be made that way. So from format 6 on, a release opens rounds only in its own format.

### The rolling upgrade

| Option | Training stops | Cost |
|---|---|---|
| Run each job's own rules, as before | Never | All earlier rules stay in live code. |
| Stop every node | For the whole upgrade | The documented rolling upgrade is gone, and so are open rounds. |
| A new leader waits for every node | From the first election of an upgraded coordinator | One check. With many hosts the wait is the whole upgrade. |
| Upgrade the jobs once the coordinators are upgraded, and give old aggregators no work | For one aggregator's restart | No return after the third host. Old aggregators answer devices for jobs that they cannot read, and one new aggregator takes the whole load. |
| A new leader waits, and hands the leadership to an old coordinator while one runs | For the last coordinator's restart | Chosen. `coordinator/rolling_upgrade.py` has about 60 lines, and the order of hosts changes. |

Only the last was built. The old release's own process is then the live code of format 5. What a new node must still do:

- An aggregator serves the rounds that an old leader opens. The stored plan decides how an update is weighted and summed, so this needs no flag.
  If a later release changes the peer protocol, its aggregators can refuse a job through `job_failures`, and the upgrade falls back to the third option.
- A new leader closes and publishes the open round, with the arithmetic that verification needs anyway. It cancels invitations, which hold no receipts.
- Nothing is written that the old release cannot read. A new coordinator therefore answers a creation or a restore with 503, and the client tries the others.
  This replaced the conversion of a new job to an earlier format, and the three checks for jobs that this conversion would have harmed.

A dead node still counts. Counting only live ones would remove the last pause, but stopping the last old node would then make its
upgrade irreversible before it had succeeded. The price is higher than before: a forgotten aggregator now blocks training,
where it used to delay only the new rules. So the reason names the node and the command that removes it.

`tests/integration/cluster/test_rolling_upgrade.py` upgrades three coordinators and three aggregators from d4def0b under load from that commit's SDK, in an order that
is wrong on purpose. One job trains throughout, until the last coordinator is upgraded. Another keeps one round open, and
gets an upload before each restart. All receipts are in their versions, and d4def0b verifies what the mixed cluster published.

In the documented order, on one machine with 24 devices, versions were 0.53 s apart, and 2.7, 3.0 and 2.6 s apart across the last
coordinator's restart (three runs; a real upgrade adds its `pip install`). In the mixed cluster, the new CLI created a job, and a new coordinator ran a rollback,
an update, a pause and a release, after which d4def0b verified every version. Open rounds of a private, a secure and an Adam job kept their receipts,
with the key holders upgraded first or last.

Those runs found one fault. The old leader asks for the deleted census twice a second, and new aggregators logged a traceback for each request. They now refuse it.
An evaluation needs that census, so it blocks its job with `no aggregator answered` once every aggregator is upgraded, until it is cancelled or the upgrade ends.
An empty reply would let it run, but only d4def0b's leader would ask for one.

A tester (a model) then ran three upgrades of six jobs each under load from d4def0b's SDK: plain, private, secure, an entry job with a routed one, and one with harmful updates.
Two ended with a coordinator, and one began with the coordinators. The last old leader was killed at open and sealed rounds, and once came back with its old release.
All 742 versions re-derived, and each training receipt was in its version. Pending evaluations, a staged release and a regression's flags survived.
After the migration, an aggregator, a coordinator and a key holder each ran d4def0b again, and training continued. Two limits remain:

- An old leader rewrites a job's releases without the fields of format 6, so a release from the mixed cluster no longer shows that its gate was skipped.
- An old coordinator that returns after the migration can create a job of format 5, which is `blocked` until that coordinator is upgraded.

### Formats 1 to 4

`decode_job` upgrades such a record, and abandons its open round. The function is pure, so no node has to write first, and live code never
sees the old job. Leaving that to the leader, as for format 5, would let a new aggregator weigh an update of a format-3 round
by the current rules, and the version would fail to verify.

### The earlier arithmetic

`select_arithmetic` returns the live or the legacy functions, once per manifest or open round. `JobConfig.rules` is gone, and an import contract keeps
`legacy/rules.py` out of live code. Of its 46 rules, 18 were read only by live rounds or became constants, and are deleted.

| For `derive_version` | Lines in `legacy/` | Result |
|---|---|---|
| A frozen copy | 285 | Built first, so that three redesigns could change the live function at once. About 140 lines stayed equal in both. |
| A subclass that overrides the steps that differ | 66 | Kept. It also split the function of 174 lines. |

A job still keeps three things from the format in which it was created (`legacy/upgraded_jobs.py`): its inference of roles, a model without metadata,
and the density for which its outlier limits were stored. Converting the roles needs the model, which a record's migration does not have, and a rollback would bring the old model back.

### What keeps old versions verifiable

Tests used to run rounds of old formats through the live functions and their flags. Those compared the code with itself, and cannot run any more.
Stored results replace them. d4def0b derived 1,464 versions of random jobs with upgrades, outliers, controls and statistics
(`tests/fixtures/write_legacy_versions.py`), and 1,268 more were recorded from its unit tests, which have the secure rounds.
A greedy cover of the executed (format, line) pairs kept 92 of the 2,163 small ones.

The first guess was that the recorded tests would suffice. They had 12 versions of format 2 and 17 of format 3, none of them private.

### What went with it

`benchmarks.released_clients`, the `format-2` and `format-3` arms of `generality`, the `release` arm of `real_text`, and the
experiments `warm_start`, `torch_models` and `resumed_transfers` needed rounds of old formats. They are in d4def0b. The FedAdam controls of
`generality` and `real_text` keep their settings, and now run in current rounds. On two cases, with and without a goal count,
the first has the same final accuracy as in d4def0b, to the last digit. The second now has the current dropout correction,
and full work in its first 15 rounds, which were short. It is no weaker per round, which is what the benchmark compares. For `lstm-small`, seeds 1 and 2
(the transformer and the rounds to the target were not measured):

| Control | Mean accuracy, rounds 6 to 15 | Rounds 16 to 20 | Round 25 | Simulated seconds per round, up to round 15 and after |
|---|---|---|---|---|
| d4def0b | 12.31, 12.05 | 14.43, 14.32 | 15.2, 15.2 | 24 to 39, 48 to 56 |
| Format 6 | 13.06, 12.62 | 14.73, 14.48 | 15.4, 15.2 | About 65 in both |

So its times are not comparable with earlier ones.

## Format 7

A rolling upgrade starts only from format 6. The code for nodes of format 5 is deleted: their change log, three forms of peer requests, and the refusal of settings that they could not store.
Their jobs are converted when they are read, like those of formats 1 to 4. Format 7 has the settings and defaults of format 6, so that conversion changes only the number.

One thing was new. Format 5 had a single leader, so handing it to an old coordinator kept every job training. In format 6 the old leader spreads busy jobs over all ready coordinators,
and an upgraded one opens no round of theirs.

| Option | Result |
|---|---|
| An upgraded coordinator runs rounds of format 6 | Every changed rule stays in live code, which [one live format](#one-live-format) ended. |
| It hands each job to an old coordinator | The old leader sees an idle coordinator, and moves the job back. |
| **It reports `has_resigned` while an old coordinator can lead** | Chosen. 0.6.0 already gives such a coordinator no job. |

`initial_format_version` stays unset for a job of format 6. Setting it would have turned on the inference of tied weights, which only jobs of formats 2 to 5 may have.
