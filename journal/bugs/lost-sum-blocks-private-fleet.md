# A lost sum blocks a secure private job whose fleet is within one cohort of its minimum

Status: open

An independent tester (a model) had 44 devices, cohorts of 8, a quorum of 7 and a `min_separation` of 5. A rollback between the key holders' endorsement and the publication left the job `blocked` (2 of 2 runs).
No data is lost, and no privacy limit is broken. It continues with more devices or a lower `quorum`.

**Cause.** Key holders exclude the devices of the last four sums, which include the lost one. Coordinators exclude those of the last four versions. Together that is five cohorts, and only a new sum advances either count.
In a larger fleet, the lost sum's devices only [train in vain](listed-device-trains-before-its-refusal.md).

| Option, compared by reasoning | Why it was not built |
|---|---|
| Coordinators count sums too | It keeps the privacy guarantee, and is the next attempt. A device could then be in two of `min_separation` consecutive versions, which the fault test's rule D1 and the derivation forbid. The leader also learns of a lost index only at the opening, after its selection. |
| That alone, without knowing the lost sum's devices | The tester's cohort would be 8 of 20 candidates, of which the holders refuse 8. It has its quorum in 5% of the attempts, so the job must also store those devices, or grow its cohort. |
| Key holders count only published sums | They cannot know which were published, and the noise's correlation follows their indices. |

**What changed.** The status blamed only the rule of one sum per model. It now names this one too, and the manual's minimum fleet includes a spare cohort.

**Test.** `test_devices_that_the_holders_admit_after_a_lost_sum_are_invited` in `tests/integration/key_holder/test_private_rounds.py`, an expected failure.
