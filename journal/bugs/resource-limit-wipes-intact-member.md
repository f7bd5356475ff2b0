# A limit on memory or file size wipes an intact etcd member

Status: fixed

A tester (a model) found that an intact member with 100 MiB of data was removed and wiped after three exits under `ulimit -d 200000` or `ulimit -f 140000`.
The others had every entry, so nothing was lost, but the cluster was left with two voters for a cause that a new copy does not remove. No release has the bug.

**Cause.** The [control run](../etcd-member-proofs.md) has an empty directory, so it passes under every limit that lies between its own needs and the member's.
It did catch `ulimit -n 100` and `ulimit -v 2000000`, under which etcd cannot start at all.

**Rejected designs.** None was implemented.

- Replacing no member under a finite limit turns recovery off on such hosts, and misses disk quotas and strict overcommit.
- A control run on a healthy member's snapshot needs a restore tool and space for a copy, and still does not replay a log as large.

**Fix.** An exit does not count if that run has logged one of the operating system's errors for an exhausted resource. This is a list of messages again, but a
closed one that is not etcd's, and a match can only keep data. The cost: if damage makes etcd allocate more than the host has, the member stays down until an operator empties its directory.

**Test.** `test_resource_limit_that_only_intact_data_exceeds_keeps_it` in `tests/integration/etcd_supervisor/test_etcd_membership.py`.
