# A difference's URL got status 404 after a change of `frozen_tensors`

Status: fixed

A developer (a model) reproduced this suspected bug by freezing a small tensor after a cohort had prefetched its previews. The URL of an assignment's difference got `not_found`. That of the whole file worked.

**Cause.** The aggregator took the cached preview of the earlier settings as the base. The URL names no settings, so the download derived another base, and so another digest.

**Fix.** `find_copy` returns only a copy with the current settings.

**Cost and limits.** That cohort gets a difference without a base. The URL of a preview that was issued before the change can still get `not_found` after it.

**Test.** `test_difference_is_served_after_a_change_of_frozen_tensors` in `tests/integration/aggregator/test_difference_downloads.py`.
