# Interrupted phones cancelled a candidate's failures

Status: fixed

An independent tester (a model) interrupted 40% of the phones, whose `train` then returned `None`. The gate passed a model that raised on 15% of them, and the guard missed four times the
loss on 35% (3 of 3 runs).

**Cause.** The candidate is scored first. An interruption during it aborts, but one during the baseline uploads `{}` for the baseline, like an exception. The gate subtracted those reports from the
candidate's failures, and the guard counted each as much better.

**Fix.** On the servers, since installed apps send the same reports. A missing baseline is no evidence: it is in no count of the guard, excuses no failure in the gate, is not in the
denominator of its limit, and is weighted like a dropout. Only a baseline's measured invalid value (`measured_failure_count`) still excuses one. [The options](../gate-groups.md#interruptions).

**Cost.** An app that raises or declines at random, whatever the model, and then scores the baseline, now looks like a failing candidate: above 1% of the devices in a gate, and above 10% in the guard. In a secure
job that also holds for a random NaN, because a masked report has one word for both. The new count is an optional field of an evaluation. A stored one lacks it, and excuses nothing.

**Test.** `tests/unit/core/quality/test_verdict_properties.py`: the two property tests, and `test_interrupted_devices_are_represented_like_dropouts`.
