# A restarted Kotlin device declined a secure round whose `[training]` has `-0.0`

Status: fixed

An independent tester (a model) saw 25 rounds declined as `unsafe_assignment`, and the test reproduced it.

**Cause.** The stored assignment's JSON loses the sign, and two boxed doubles differ by it.

**Fix.** The comparison adds 0.0 to both values. It costs nothing.

**Test.** `test_restarted_device_accepts_a_setting_of_negative_zero` in `tests/integration/client/test_kotlin_secure.py`.
