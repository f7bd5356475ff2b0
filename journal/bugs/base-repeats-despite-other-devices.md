# A secure job repeated its base although its fleet had enough other devices

Status: fixed

A developer (a model) saw it in a fault run whose phones were patched to spoil some sums. Of 84 phones, 36 were in the lost list. The next cohort of 40 had 17 updates
for a quorum of 20, and the leader [repeated the base](secure-job-needs-rollback.md), which cost the optimizer's state. The following cohort had 80 phones.

The leader judged the fleet by one cohort. If a short round has any update, or its cohort can still grow, the leader now retries until a cohort that was selected after a shortage has failed too.
In a small fleet, the repeat comes one attempt later, plus those that were already invited. Servers still cannot tell a decline from another abort, so ordinary aborts can
cause a repeat in that retry. So can a first cohort of `max_cohort_size` with no update at all. S5 of the fault test reports a repeat without enough declines, and any other at a first shortage.

A first fix retried only if `max_cohort_size` devices would give a quorum at the failed round's rate, and took any next round for the retry. An independent reviewer (a model)
showed that S5 shared both gaps: other devices can replace those that declined, and a cohort that was invited ahead has not grown.
An independent tester (a model) then showed that a cohort that was invited ahead can have only declining devices, so the updates of earlier short rounds count too.
A first cohort without an update still caused a repeat below `max_cohort_size`. That tester showed that S5 accepted this, and also a repeat after 9 updates of 40.

The tests are `test_base_is_repeated_only_if_a_larger_cohort_cannot_help` and `test_base_is_exhausted_only_by_a_cohort_that_was_selected_after_a_shortage`.
