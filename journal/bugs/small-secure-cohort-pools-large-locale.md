# A secure gate refuses if no locale can spare devices for the pool of rare ones

Status: open

A developer (a model) found this remainder of [the pool's refusal](rare-locales-take-large-locale-slice.md). With eight locales of 480 invitations and 80 in rare ones, the default gate refuses every model, and says to raise `cohort_size`.

**Cause.** The pool takes part of the largest locale only if that keeps a slice of its own. Otherwise a whole locale joins the pool, and has no mean.

**Attempts.** Taking part of the largest locale fixed the default cohort of 6,000 in eight equal locales. Taking smaller parts of several locales would fix more cohorts, and was not built: each would be left near the key holders' minimum, and one slice below it loses the round.

**Test.** `test_gate_passes_if_no_locale_can_spare_devices_for_the_pool` in `tests/unit/core/quality/test_masked_scores.py`, an expected failure.
