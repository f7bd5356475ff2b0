# Stored fixtures

## Problem

Only format 1 had stored data in the repository: one job of three versions. The tests of formats 2 to 4 ran old commits, which a shallow
clone lacks, and each first compiled that commit's kernels. Format 5 had neither. So nothing showed quickly whether deleting old arithmetic
changed a stored version.

## Options

| Option | Result |
|---|---|
| Call each commit's `derive_version` on made-up sums | Not built. It needs a script per internal API, and has no job record, tombstone, release or open round. |
| Loose files | Not built. etcd's log is 64 MB of mostly zeros, and there would be thousands of files. |
| One archive per format: a stopped cluster directory, its backup and the API's version records | Chosen. 0.2 to 1.0 MB each. |

`tests/fixtures/generate.py` drives a real cluster with the SDK and CLI of the format's last commit. 24 devices in 3 locales and 2 link classes
train a bigram network, and one link class drops out. The cluster starts under the previous format, so its `upgraded-*` jobs have both.
`restored` has the placeholder versions that restores wrote up to format 5, and `deleted-private` has a backup and a tombstone.
The round that is open in `plain` has 8 receipts, which is below its quorum.

## What would have expired

Deadlines and the privacy audit period run on the cluster's clock, which stands still in a stopped cluster. Tests issue new device tokens from the stored keys,
which exist only for these fixtures. The first archives of formats 4 and 5 did not open: `cluster init` had written certificates for one loopback address,
and tests move each copy to its own. They would also have expired after 820 days, so those clusters have no TLS.

## Format 6

Two runs of the generator failed first, both through rules that format 6 added. Its secure jobs had one initial model and the same devices, which may be in only one sum of a model,
so each job now has its own seed. Then the private secure job waited, because the key holders' files of format 4 lack `holder_keys`. The generator now takes that upgrade step.

Routes would have changed which job the 24 devices train, so the releases have their own archive, from `generate_releases.py`. It has an entry job, five routes and a source job,
with staged, withdrawn and signed releases and artifacts. It also stores the reply that 0.6.0 gave each of 252 device profiles, and the objects of a backup to SeaweedFS.
A test then needs no second implementation of 0.6.0's routing to show that an upgrade or a restore gives each device the same files.
