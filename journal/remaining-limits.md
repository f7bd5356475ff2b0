# Limits that remain, and whether they can be fixed

This is a reading of the code and the journal. Nothing was measured for it, and none of the fixes below was tried.

## Dropout that nothing observable predicts

No fix is possible on the server. Take two fleets whose devices declare the same strata and speeds, and whose finishers hold the same data. Only the data
of the dropouts differs. The server receives the same requests from both and publishes the same model, but the right models differ. Any
[correction](dropout-correction.md) therefore rests on an assumption. More information from devices before they drop out would be a new feature; a declared attribute already gives some.

That a job's first round is uncorrected is another matter. Its weights are planned before any completion is known. Weighting each stratum after the round might fix that.

## Accuracy with privacy

For a given sampling rate and number of rounds, epsilon sets the least noise that the accountant accepts. Less noise would break the privacy promise, so
some loss at epsilon 2 or less cannot be removed. Nothing shows that [today's loss](../docs/performance.md) is the smallest, though. Other
[step sizes](private-step-sizes.md) may reduce it, also for trained models and with secure aggregation, so a partial fix may exist. A larger fleet helps without a change.

## A modified app in a secure job

The servers see only masked words, which look the same for every delta, so they cannot bound one. That needs a proof of the norm from each device, which is a new
protocol. [Two were considered](secure-aggregation.md), and both exceeded the upload limit.

## A lying key holder

It can stop a job, and learns nothing by that. The two holders of a pair could be [compared](key-holders.md), but two different replies do not say which is true.
Continuing needs a third copy or verifiable replies, and each is a new protocol. A third copy also gives an aggregator more holders to collude with.

## One crafted model in a secure job

A device cannot tell a crafted model from a trained one, and a model that all devices receive passes every comparison between them. Only
[noise that devices add](bugs/crafted-secure-round.md) hides one device in every sum. That is a new mechanism.

## Uploads that restart after a failover

A partial body is in one aggregator's memory or spill file (`aggregator/uploads/transfers.py`), and only a whole update reaches the replicated shard. When that node
fails, no other has the bytes. Resuming needs partial bodies to be replicated, which is a new feature with a second transfer of every upload.

The quorum that a round can lose this way may have a fix, such as a later deadline after a failover.

## One silent stratum

Within one round, a stratum that will never report looks like one that is slow. [Closing without it](close-rule.md) cost up to 11 points where it was slow, so the
round waits. Across rounds the two differ, and a fix may exist: stop waiting for a stratum that was silent until several deadlines, and test it again in probe rounds. Its risk is that a group
which returns is left out until the next probe. The limit costs time, and no accuracy.

## Dropped webhook events

Events wait in a ring of 128 etcd keys per job (`coordinator/releases/outbox.py`). With bounded storage and a receiver that stays down, either events are dropped or
the commands that cause them are refused. Refusing would let a dead receiver block a withdrawal. So some bound must stay, unless events get a store outside etcd, which is a new feature.

The other two drops are choices, and fixes exist: the ring bounds the storage without the limit of 24 hours, and a job's deletion could keep its undelivered events.

## A local cluster's etcd 3.4.16

`etcd_supervisor/binary.py` installs from conda-forge, whose newest etcd [was 3.4.16](deployment-files.md). The crashes are in etcd, so only another build removes them. An etcd on
`PATH` is used instead if there is one. Downloading etcd's own releases would fix it, and needs a second installer with pinned checksums. Refusing 3.4.16 would stop existing local clusters.
