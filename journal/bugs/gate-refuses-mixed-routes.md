# A gate refuses a better model because it samples routes at different rates

Status: fixed

An independent tester (a model) gave the entry job the arm 0 to 15. Another experiment routed the arm 0 to 60 to one job, and the Hindi devices of the rest to a second one.
A gate refused a model that was better on every device: `job=hindi has 10.8% of the fleet, but 3 of 164 invitations`.

**Cause.** Since [an earlier fix](entry-arm-skews-evaluation.md), the route with conditions contributed 15% of its devices, and the other route all of them.

**Fix.** If any route has conditions, the entry job's arm limits every route of another experiment, so the cohort is a uniform sample of the fleet.

**Cost.** Such an evaluation has fewer candidates. A gate still refuses if the arm has fewer than `min_metric_group_size` devices of a large group, as in the tester's fleet of 250.

**Test.** `test_routes_with_and_without_conditions_are_invited_at_the_same_rate` in `tests/state_machine/test_evaluation_cohorts.py`.
