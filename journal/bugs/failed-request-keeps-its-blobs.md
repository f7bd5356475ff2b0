# A failed request kept its version in memory for up to a minute

Status: fixed

Found while I checked a change for reference cycles, because a surviving coordinator had needed 3.8 GB after a region's loss.

**Cause.** `call_hedged` raised each failed task's error in its own frame, which holds the tasks. That cycle kept the failed call's frames, and with them a version's 44 MB. Nodes collect old cycles once a minute,
and most stores have a failed request after a loss.

**Fix.** It reads the error without raising it. The next full-size run [had the same peak](../time-breakdown.md#the-fifteenth-question), so this was not its cause.

**Test.** `tests/unit/node/test_failed_calls.py`.
