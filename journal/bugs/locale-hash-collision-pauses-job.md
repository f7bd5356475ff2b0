# A shift between two locales with one hash pauses a healthy job

Status: fixed

A developer (a model) reproduced a reported lead in a unit test. An app version had only the locales `bg` and `te-in`, with constant losses of 0.1 and 0.7.
When its reports shifted from 9 and 1 to 1 and 9, the guard fired. With `ta-in` instead of `te-in`, it did not.

**Cause.** The guard holds a group's mix of locales constant, and stored 12 bits of each name's CRC. Those two names then counted as one locale, as did 18 other pairs among 514 common names.

**Fix.** The four largest locales of a mix have 28 bits. Any other has at most a fifth of the weight. The job record has no room for 28 bits of all 24.

**Cost.** Each stored mix has 8 more bytes. Smaller locales can still share a hash.

**Test.** `test_shift_between_locales_with_one_short_hash_is_no_regression` in `tests/unit/test_guard_attributes.py`.
