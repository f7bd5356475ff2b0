# With less noise, a heavy-hitters query lost common words

Status: fixed

An independent tester (a model) found it. At epsilon 300 it missed 38 of the top 70 words, and at 40 only 1 or 2.

**Cause.** The search measured every score against the noise. Far above it, a rare word's search follows the bytes of common words and gets a confident score, and subtracting those wrong words damages the right ones.

**Fix.** The search [starts with a larger assumed deviation, and halves it](../queries.md#searching-in-levels).

**Cost.** One more search per halving. Versions of format 6 keep the single level (`core/legacy/queries.py`).

**Test.** `test_low_noise_loses_no_common_word`, and `tests/fixtures/test_query_versions.py` for stored versions.
