# A device that polls gets more invitations in a steered job

Status: fixed

[Replaying what a sleeping device knows](../own-slots.md#what-a-device-is-entitled-to) removed the steady gain: the ratios of the table below are now 1.05 and 1.00.
A gain of 1.23 remained in the 10 minutes after a new job's fleet had arrived, because the period overshot and fell. [It no longer does](../own-slots.md#only-the-candidates-that-the-job-needs): 0.90 to 0.99 on four seeds.

A polling device never has more slots than one that has always slept as told. A device that arrives during a large increase can have fewer than both, for one period.
In the model, one seed each, polling devices got at most 0.99 after half of the fleet had left, and 1.08 after a storm and its departure. The rest describes d4def0b.

`python -m benchmarks.fairness --load-process-count 2 --duration-seconds 60` found it: eager phones got 1.2 times the invitations of others. One
cause is that a device which polls learns of a shorter period at once, and gets up to 1.3 times the slots of one that sleeps.

Setting that factor to 1 was tried, on four cores of a busy machine. The ratio was 1.11 before (one run), and 1.03 and 1.08 after, and all three runs
failed the test of equal shares. Slow phones were 6% to 9% behind fast ones in each, so the time to return also counts when rounds end at once.
The change also cost a growing fleet one of 198 rounds in `test_rounds_get_their_devices_and_polling_gains_nothing`, and was undone.
A fixed `check_in_period_seconds` gave equal shares.

A second cause is that a slot stays usable for 300 s, so that late devices count. A device that was rejected at its slot sleeps until the next, while one that polls can
present the same slot once the job needs it.

Both fixes were also tried on the virtual clock, with 120 obedient and 60 polling devices for 200 s. The table has the polling devices' ratio, one run each.

| Change | Work of 0.2 s | Work of 3 s |
|---|---|---|
| None | 1.25 | 1.39 |
| No additional slot before a device can know of a shorter period | 1.32 | 1.21 |
| A member with an unused slot returns at once | 1.31 | 1.33 |
| Both | 1.27 | 1.22 |

Neither removes the gain, so neither is kept. Slots that expire at once were not tried: they would exclude the phones whose scheduler wakes them late.

The tests are `test_polling_gains_no_invitations`, `test_end_of_an_arrival_needs_no_decrease_that_polling_could_exploit` and `tests/unit/client/test_slots.py`.
