# One unreadable reference model stopped every check of the guard

Status: fixed

If no coordinator had the model of a reference version, no device got a check's assignment, in any group. The reference then never advanced,
and a worse mean raised an alert that blamed apps without `can_evaluate`.

**Cause.** An aggregator loads all of a check's models together, and only the aggregator saw the failure.

**Fix.** The leader reads each model once per check. If one stays unreadable across a publication, which shows that a majority is reachable,
its groups move to the next later reference or the candidate, the check restarts, and an alert names the version.

**Cost and limits.** Harm between the lost reference and its successor is not tested, which the alert says. A harmed group keeps its reference,
because a check against a harmed version would end the regression. That job has no checks until `job resume` or a rollback.

**Test.** `tests/state_machine/test_guard_references.py`.
