# A query of another value type revealed whether a device has values

Status: fixed

**Cause.** Servers choose a query's kind, and so whether it expects strings or numbers. The Python and Kotlin clients raised an error for a value of the other type, and aborted.
A device with an empty list answered. Servers saw each device's outcome, without noise. NaN revealed itself in the same way.

| Option, compared by reasoning | Verdict |
|---|---|
| The app declares its type, and the client refuses other queries before it reads values | NaN, or one value that breaks the declaration, would still abort. |
| Answer, and raise the error afterwards | An app that crashes or retries changes its next check-in. |
| Answer, and log a warning | Apps upload their logs. |
| **Answer without those values, and count them in the call's result** | Chosen. |

**Fix.** Both clients omit invalid values, so the report is that of a device without them. `RoundResult.invalid_value_count` (`invalidValueCount` in Kotlin) tells the app's developer.
Python also skipped the set of `buckets` on a device without values. Servers choose its size, so they could have made that difference in time large. Every device now builds it.

A review found one more error that depended on values. NumPy rounds a bound to the value's type, so with bounds beyond 65,504 a mean did not clip float16 infinities, and both signs together raised.
`filter_values` now converts NumPy's numbers to Python's.

**Limit.** The time that an app needs to read its values, and its own exceptions, remain visible.

**Tests.** `test_servers_see_equal_outcomes_with_and_without_values_of_another_type` and `test_kotlin_devices_answer_concurrent_queries_of_every_kind` in `tests/integration/key_holder/test_queries.py`,
and `test_kotlin_refuses_an_invalid_query_state_whatever_the_values` in `tests/integration/client/test_conformance.py`.
