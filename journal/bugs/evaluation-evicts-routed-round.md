# A device repeated an evaluation and a routed round in a loop

Status: fixed

An independent tester (a model) found it in all three clients. A device that named a job in `other_job_ids` trained one routed round 16 to 18 times in 10 s, while that job's evaluation was open.

The [fix for routed rounds](routed-rounds-are-trained-again.md) kept one entry of `routed_round_ids` per named job. But a named job assigns its own evaluations and its routed job's rounds, and the two evicted each other.

The clients now keep one entry for each of the two, so a check-in has at most 31.

Test: `tests/integration/coordinator/leader/test_routed_rounds.py`.
