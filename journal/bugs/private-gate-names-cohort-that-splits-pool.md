# A private gate named a `cohort_size`, and refused the same model at that size

Status: fixed

An independent tester (a model) had 40% of the devices in one locale, and 3% in each of 20 others. A device of a private job scores a model once, so the failed remedy used up those devices.

**Cause.** The recommendation assumed that the noise stays the same. In the larger cohort each pooled locale got a slice, and each slice adds its own noise to the overall counts.

**Fix.** A slice needs more invitations than the largest pooled locale has, which bounds the slices of a larger cohort. The recommendation allows for that many, up to the limit of 32.

| Rejected | Why |
|---|---|
| Pool every locale under 5% in a private job | A lower `min_locale_share` could then never pass. |
| Plan the larger cohort's slices exactly | A result would have to store every pooled locale's size and the key holders' policy. |

**Cost and limits.** The size can be too large: the tester's fleet gets 21 slices, and the bound assumes 32, which adds 23%. If the split leaves a pool of just over 5% of the devices, that group can still need more.

**Test.** `test_remedy_for_a_noisy_count_allows_for_the_slices_of_pooled_locales` in `tests/unit/core/quality/test_inexact_scores.py`.
