# A selector with spare capacity refused check-ins after a short pause

Status: fixed

`benchmarks.time_to_target` had 4,756 to 13,265 failed check-ins on 32 cores, where d4def0b, without selectors, had none. A developer (a model) saw that, and nobody had examined it.

**How it showed.** I ran it on three cores with one selector, and printed each failure. With 250 new phones a second there was none. With 667, the rate of each selector at full size, there were 362 on a busy machine and none on a quieter one.
All were the selector's own refusals, in two bursts.

**Cause.** A selector refused every connection beyond 256 in its accept queue. At that rate, a pause of 0.4 s fills it: a full garbage collection, or a wait for a core. Each refused phone then stays away for up to 120 s.

**Fix.** It refuses only once the queue has not been empty for a second, counted from its first turn after the pause. `benchmarks.first_contacts --rate 667 --seconds 12 --selector-count 1`, with two pauses of 0.7 s, alternated:

| | Before | After |
|---|---|---|
| Refused phones | About 430 and 410 | 0 and 0 |

**Cost.** A real storm is refused one second later. With 1,500 and 2,000 offered a second, both versions answered 1,060 to 1,210 and let none time out. Three of those four runs are invalid, since their load was saturated.

**On 32 cores,** [1,613 to 2,644 check-ins still failed](../opening-order.md#one-machine), against 20,704 to 62,747 at deead80c, with other changes too. A first contact costs 0.9 to 1.2 ms here, so its four selectors need up to three quarters of a core each, on a machine that the simulator saturates.
A selector that gets less than that still refuses the excess, as [designed](../selectors.md). One pair of runs with pauses, on cores that other work saturated, had thousands of failures with either version.

A later pair of runs on four shared cores, with one selector and 750 invited, printed every failure. With 333 new phones a second, none of 99,151 check-ins failed. With 667, the full size's rate per selector, 21,470 of 201,521 did.
**Every one was a handshake that the selector had refused, and none was an invited phone's.** In the 90 s that I read, its process computed for two thirds of the time, and its loop waited for a core for another fifth, so it had no spare capacity.
The failures on 32 cores are therefore most likely the same shedding, in the seconds when the simulator takes a selector's core. They were not printed there. More selectors, or cores of their own, avoid them.

**Test.** `test_first_contacts_that_arrive_during_a_pause_are_served` in `tests/unit/http_server/test_admission.py`.
