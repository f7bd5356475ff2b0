# Kotlin and JavaScript trained completed rounds in a loop

Status: fixed

An independent tester (a model) found it. A device that was routed from two named jobs trained 36 to 39 times in 10 s. JavaScript reported each repeat as `accepted`.

The clients did not know to which named job an entry of `routed_round_ids` belonged, so the two routed jobs evicted each other. Python evicted the oldest entry, which could also be a needed one.

All three now store each entry's named job, and a round replaces only an entry of that job. An entry stored by an earlier release can cost one repeated training.

Test: `tests/integration/coordinator/leader/test_routed_rounds.py`.
