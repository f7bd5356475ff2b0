# Two failure domains that cannot reach each other commit no update

Status: open

A documented limit: exactly two failure domains reach etcd but not each other. Each waits for a replica in the other, and both show as ready.
With a third domain in service the round continues.

**No fix was tried.** A receipt needs a replica in a second domain. Setting one of the two aside would give receipts with one copy, and
nothing shows which one to keep.

**Test.** `test_two_partitioned_failure_domains_commit_updates`.
