# A private gate released a model that gave NaN on 2.5% of the devices

Status: fixed

An independent tester (a model) predicted it from the code, and another showed it at epsilon 1 with 600 devices (2 of 2 runs). The evaluation stated 0 failures.

**Cause.** A count below four deviations of the noise was stored as 0, and the gate took that as exact.

**Fix.** Counts are stored with their noise and its deviation. As for a mean, the gate has two tests: it refuses a count that is clearly above its limit, and one whose upper 95% bound exceeds the tolerance, as a share of the devices.
The tolerance that a refusal recommends covers both. The CLI and the dashboard show the margin of the counts.

**Cost.** A small cohort with much noise needs a larger tolerance, even for a much better model. A private evaluation of release 0.6.0 cannot be reused for a gate.

**Test.** The candidate `diverges` of `test_gate_refuses_harm_and_its_intervals_cover_the_truth`, and `test_noised_counts_without_a_stored_deviation_give_no_verdict`, in `tests/unit/core/quality/test_verdict_properties.py`.
