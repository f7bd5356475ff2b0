# A secure gate refused if no single locale could spare devices for the pool of rare ones

Status: fixed

A developer (a model) found this remainder of [the pool's refusal](rare-locales-take-large-locale-slice.md). With eight locales of 480 invitations and 80 in rare ones, the default gate refused every model, and said to raise `cohort_size`.

**Cause.** The pool took part of the largest locale only if that kept a slice of its own. Otherwise a whole locale joined the pool, and had no mean.

**Fix.** The largest locales give devices until they have one size, which maximizes the smallest slice. Every locale now keeps its slice whenever the cohort has enough devices for all slices and the pool.
With the default policy and no measured dropout, that is 374 invitations per slice. A cohort with fewer cannot have these slices at the key holders' minimum, and its refusal names the remedy.

**A wrong guess.** This design was first rejected because it would leave each donor near the minimum. It does the opposite. In the case above, each donor keeps 222 expected reports, against a minimum of 187 with its margin, and a single donor would keep 93.

**Cost.** Several locales' means have fewer devices, instead of one. A plan of format 7 has `pooled_fractions`.

**Test.** `test_gate_is_right_if_no_single_locale_can_fill_the_pool` and `test_each_slice_expects_the_minimum_if_the_cohort_has_enough_devices` in `tests/unit/core/quality/test_masked_scores.py`.
