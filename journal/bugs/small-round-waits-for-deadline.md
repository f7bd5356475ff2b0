# A round with at most 15 updates waited for its deadline if one device was silent

Status: fixed

An independent tester (a model) ran 15 devices that ignore the time budget, and one silent device. All updates came within 0.5 s, and every round stayed open until its deadline. With 16 updates, rounds closed within a second.

**Cause.** A round closes once the last fifth of its age has under `close_tail_fraction` of its updates, less a confidence margin of 3 / count. Up to 15 updates, that limit was not positive.

**Fix.** The margin bounds a rate, so a longer silence gives the same bound. The window grows by margin / `close_tail_fraction`, and must have no arrival.
If the last update comes after 10.1 s, 16 or 15 updates close after 13 s, 10 after 15 s, and 4 after 41 s.
Dropping the margin was rejected, because two quick devices would then close a round on a third. With three updates or fewer the window is the round's whole age, so it waits for its deadline, as the manual now says.

**Cost.** A small round can now close before a slow device's update, as a larger one does.

**Test.** `test_fewer_updates_without_a_plan_need_a_longer_silence` in `tests/unit/core/rounds/test_time_budget.py`.
