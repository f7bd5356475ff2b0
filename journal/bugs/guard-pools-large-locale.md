# The guard does not test a large locale, and tests groups at another limit

Status: fixed

An independent tester (a model) found both on a cluster.

| Symptom | Cause | Fix |
|---|---|---|
| A tenfold loss in a 5% locale, among 17 locales and two app versions, raised no alarm | To keep 32 groups, the locale joined the pool of small ones, which has no test of its own | Each locale with 3% of the reports is also tested like an attribute value |
| Nor did 1.45 times the loss in a third of the fleet | A group's limit was 1.5 and six standard errors, and the documents say 1.25 | It is 1.25, and 4 + 30 / n standard errors for n reports |

A property test over generated fleets then showed that a small group with two units had no test. A pool now spans all units.
A second tester paused a job by giving one group alone a new unit, which made its ratio jump to 1. A pool without other devices now has no ratio.
A group is also pooled while its parts are barely large enough, since they may have had no reference in earlier rounds.

**Cost.** Up to two references per large locale. Four recorded runs (280 rounds) were replayed without an alarm: as recorded, with 300 devices, with 10% false reports, and with a new unit.
The other recorded runs were not replayed.

**Tests.** `tests/unit/test_guard_fleets.py`, and `test_large_locale_has_the_limit_of_the_fleet` in `tests/unit/core/quality/test_guard.py`.
