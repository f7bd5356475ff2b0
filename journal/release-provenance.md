# Releases: a gate or an audited skip, recorded provenance, and recorded targeting

## The problem

Up to d4def0b a release needed no gate unless the guard had flagged its model, or any copy of it. A rollback, a restore,
`[source]`, an export, other metadata, control variates and a larger vocabulary each make a copy, and the original's job can be
pruned, unreadable or deleted. The search for copies grew to 837 lines in four files, with its own etcd keys, and about 20
entries in `bugs/` are its special cases. [One](bugs/absent-model-hides-flagged-copy.md) had no fix, since the bytes to compare
were gone. It also made a withdrawal wait for the models of unrelated jobs, and fail without them.

Two further bugs had no rule at all. A private job could serve a model that was trained without privacy, and app 2.0 got the
25-row model of a job with `min_app_version = "3.0"`, where it could load 20 rows.

## The gate

| Option | Verdict |
|---|---|
| Complete the search | Impossible: a copy with one changed value is as bad, and has no digest in common. |
| Start a gate by default | A script's `release create` would wait for devices, or fail in a secure job, with no hint. Not built. |
| Refuse unless the request has a comparison or `skip_gate` | Chosen. Nothing has to recognize a bad model. |

The server already checked the comparison's digests against the job record that its transaction compares, and that stays. The
release now also stores the gate's settings or `is_gate_skipped`, so the audit entry of that transaction has them.

One lookup remains, in the record of the model's own job: `--skip-gate`, a rollout and a withdrawal avoid a flagged version
without a gate. It needs no I/O, and safety does not rest on it. A rollback and a `[source]` still copy the flag when they
create a version. What is lost: `--skip-gate` accepts an upload of a flagged model, and a copy made before the alarm. A withdrawal
compares digests, so it can return to the same tensors with other metadata, if an operator released those too.

`VersionRecord.tensor_digest` was to go with the search. It stays because key holders now identify a model by it. The keys under
`deleted-flags/` and `deleted-metadata/` of an upgraded cluster are neither read nor deleted.

## Privacy

A job stores the provenance of its version 0 when it is created, and a release that of its model. Comparing the two jobs'
`[privacy]` tables is not enough: a private job can start from a plain one with `allow_privacy_change`, and a second private job
from that one without it.

| Record | Verdict |
|---|---|
| A list of all source jobs | Unbounded, in a record that every round transition writes. Not built. |
| A walk over the sources at release time | Fails once a source is deleted. Kept only for jobs from before format 6, where a missing source counts as unprotected. |
| The sums of epsilon and delta, and the last model without `[privacy]` and without `[secure_aggregation]` | Chosen. A lineage is a chain, so the last such model identifies all unprotected data. |

A job may serve a model whose last unprotected ancestor is its own, and whose sums are within its budget plus its source's. An
override was not built: the job would then state a guarantee that its release lacks. An uploaded file has provenance only if
[it is a retained version](bugs/uploaded-model-has-no-lineage.md). Successive releases from several jobs compose, which nothing sums yet.

The cost is in the job record. In MessagePack, 16 releases took 3,683 bytes. They now take 9,235 in a plain job with gates, and 4,851 in
a private secure job. Every round transition writes them, until releases get a record of their own.

## Targeting

| Option | Verdict |
|---|---|
| Refuse a release unless the model's job targets all devices of the releasing job | Alone, it misses a targeted job's own releases, and an operator who widens the job afterwards. |
| Decide per device, from what its read declares | Alone, it lets one history hold several languages: a gate would compare the German model with the French release, and 16 German releases would displace the French one. |
| Both | Chosen. Serving several audiences from one name is left to routing, with one history per job. |

Arms are no condition, or an experiment's winner could never be released.

Installed apps declare nothing in that read. My first rule treated them as a check-in does, as untargeted. It would have silently
stopped the releases of every installed app that names a job with `locales`. Treating them as targeted gives the extended model to
exactly the old apps that cannot load it. So an undeclared value passes only if the model has the shapes of the job that the app
names. This is a limit: such an app still gets a model with those shapes that its job does not target.

For a device outside the targeting, an error would leave it with a withdrawn model, and "no model" under the current number would
make it ignore that number after its app is updated. It gets the last release that targets it. 0.6.0 gave it the current number if it had
seen a higher one, which [named two models](bugs/same-number-has-two-models.md).

The SDK sends a dry run before it starts a gate's comparison, so that a refusal costs no evaluation round.

A tester found that [the rest of the system ignored these earlier releases](bugs/remaining-release-is-unchecked.md).

## Withdrawals

A withdrawal reads no model. Version records only show that a restore lacks a model, or check a release from before format 6, and
a timeout of the second kind [fails the command](bugs/etcd-stall-withdraws-stored-releases.md). A test found one more way to fail: a fallback in a job with an unreadable record counted as a new
dependency, and was refused. It is pinned already, so it no longer does.

## Tests that changed

Tests that released without a gate now pass `skip_gate`. Those of the search are deleted. `tests/integration/coordinator/releases/test_release_rules.py`
has what remains to check: a copy needs a gate or a skip like any model, and the two bugs above, which it provokes with `skip_gate`,
since a release without it is now refused for another reason. `tests/unit/core/records/test_release_targeting.py` compares the coverage rule
with 216 device profiles for all pairs of 135 targetings.
