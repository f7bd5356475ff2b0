# Rare locales took a large locale's slice, and a secure job's gate refused every model

Status: fixed

A developer (a model) found this remainder of [an earlier fix](rare-locale-fails-secure-gate.md). With 6,000 invitations in eight equal locales and 2% to 5% in rare ones, the default gate refused a better model.

**Cause.** The rare locales were too few for a slice, so a whole large locale joined their pool. It was under 90% of that pool, and therefore had no mean.

**Fix.** The pool takes only the fraction of the largest locale that it lacks, chosen by pseudonym. That locale keeps its slice, and every slice still meets the key holders' minimum.
The moved devices count in the pool's weight, so the overall mean is unbiased. They count in their own locale's size, so a gate cannot skip it as a small group.

**Cost.** The largest locale's mean has fewer devices. In that fleet, an equal model of a private job at epsilon 5 needs a tolerance of about 0.028. The pool's mean, `other`, includes the moved devices.
[A later fix](small-secure-cohort-pools-large-locale.md) takes parts of several locales.

**Test.** `test_rare_locales_take_no_large_locales_slice` and the tests after it in `tests/unit/core/quality/test_masked_scores.py`, and `test_pool_of_a_rare_locale_takes_part_of_the_largest_one` in `tests/integration/key_holder/test_masked_evaluations.py`.
