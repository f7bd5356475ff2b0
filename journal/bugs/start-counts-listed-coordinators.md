# A start counted the listed coordinators instead of etcd's voters

Status: fixed

An independent tester (a model) found two forms, both while the runbook's steps change the coordinators.

- A fourth coordinator was listed and had not joined. Its answer counted as a witness's, and it raised the majority of [the order of starts](../etcd-exit-marker.md#voting) to three. A reverted member and a lagging one then voted, and lost a confirmed write.
- A fourth coordinator was unlisted and stopped, but not yet removed. After a power loss, one member waited for the other two to elect a leader, which needed three votes.

**Cause.** Both rules took `[coordinators]` for Raft's configuration.

**Fix.** A running member stores etcd's voters with its applied index, and reports them. The order of starts uses the most recent list among the answers, and the witnesses must suffice for both that list and `[coordinators]`.
A member's own list alone would not do: after a long absence it names coordinators that no longer exist. A member outside the list does not wait.

**Cost.** Two local requests a second. `state.json` and a witness message have `voters`, which 0.6.0 ignores. The list can be 1.5 s old, and without any the rules use `[coordinators]`.

**Test.** `test_listed_coordinator_that_has_not_joined_is_no_witness` and `test_cluster_starts_after_power_loss_with_an_unlisted_voter` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.
