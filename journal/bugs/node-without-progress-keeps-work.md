# Two failure domains that could not reach each other committed no update

Status: fixed

A documented limit: exactly two live failure domains reached etcd but not each other, and no update got a receipt.

**Cause.** A receipt needs a replica in a second domain, and a checkpoint had only the direct path.

**Fix.** Once a replication has failed, its targets also get a checkpoint through a coordinator, if the direct request fails or is late.
The first direct reply ends that. The checkpoint is encrypted with a key from `cluster.key`, because it may hold a single update.
Setting one domain aside was rejected: its receipts would have one copy.

On a real cluster, a job published 5 versions in the 75 s of such a partition, and the checker found no violation (one run).

**Cost.** Each aggregator first fails one replication, which takes 3 node timeouts, and then takes no new shards for 5 more. A relayed commit takes 0.5 s longer,
and 0.25 s more per MiB. A coordinator holds the checkpoints in memory while it relays them. All three nodes need this release.

**Tests.** `test_two_partitioned_failure_domains_commit_updates`. `test_request_that_failed_during_a_loss_of_etcd_costs_no_shard` needs a replication
that keeps failing, so it now also cuts the links to the coordinators.
