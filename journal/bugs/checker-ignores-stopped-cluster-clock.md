# The fault test held a round that survived a full restart to its first deadline

Status: fixed

The fault test with seed 9511 (`--duration 600`) reported 32 violations of P2 and P11, all in one round. It opened under a second before every node was killed.
The first read succeeded 8.9 s after the kill, and later assignments stated a deadline that was about 8.6 s later.

**Cause.** The check was wrong. Deadlines and `arrival_seconds` use the cluster clock, which [stops while every node is down](../consensus.md), as in 0.5.0.
The round was sealed 2.7 s before its stored deadline. The checker assumed one deadline on the clients' clock, and derived empty ranges such as 11.8 s to 7.6 s.
Other full restarts pass because their round has already closed, or loses a shard and is abandoned, as in this run's second one.

**Fix.** `tests/robustness/deadlines.py` bounds the deadline on each side of a restart. Only a kill of every node moves it, only if it had not passed, by at most the time from
the last read to a second after the next one, and no further than later assignments state. docs/guarantees.md now says that the clock stops. The product is unchanged.
A first version allowed the time until every node had recovered. An independent tester (a model) showed that one slow node then hid late uploads.

**Test.** `test_deadline_moves_only_by_an_outage_of_every_node` accepts such a round, and has a mutation for each of those four conditions.
