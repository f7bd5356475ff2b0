# A secure job repeated its base although its fleet had enough other devices

Status: fixed

A developer (a model) saw it in a fault run whose phones were patched to spoil some sums. Of 84 phones, 36 were in the lost list. The next cohort of 40 had 17 updates
for a quorum of 20, and the leader [repeated the base](secure-job-needs-rollback.md), which cost the optimizer's state. The following cohort had 80 phones.

The leader judged the fleet by one cohort. It now retries once on the same base if `max_cohort_size` devices would give a quorum at the failed round's rate.
If the fleet cannot fill that cohort, the repeat comes one attempt later. Servers still cannot tell a decline from another abort, so ordinary aborts can
cause a repeat in that retry, or in a cohort that cannot grow. S5 of the fault test reports such a repeat.

The test is `test_base_is_repeated_only_if_a_larger_cohort_cannot_help`.
