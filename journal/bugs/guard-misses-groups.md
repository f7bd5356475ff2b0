# The guard misses harm to a large group, or names a damaged version

Status: fixed

Independent testers (models) damaged a large group for six to eight rounds without an alarm, in three ways.

| Group | Cause | Fix |
|---|---|---|
| A 10% locale, spread over five app versions | Reports were split by app version first, and small pools were dropped | A locale's small groups are pooled over the app versions that have the same unit |
| The same, among 36 groups | Only the 32 largest were kept | The size from which a group stands alone doubles until 32 remain |
| The 20% with one attribute value | The trimmed mean omits the worst quarter | Each link class, attribute value and app version with 3% of the reports has a test, on its own trimmed means by locale |

A jump after a gradual decline also named the version before the jump. A good version must now be near the best level too.
A first attempt named the best version whenever one small group was not sure of the jump, which was up to 79 versions too early.
With a very wide range, the offset that keeps ratios near 0 stable hid every change of a loss. It is now capped.

Harm to devices that no declared group contains has [a test of its own](guard-misses-undeclared-minority.md).

Cost: a metric has up to 128 references instead of 32 (5.3 KB instead of 1.5 KB with 20 locales and 5 app versions), and a check
of two metrics from 3,600 reports takes 66 ms instead of 8. In 66 generated healthy runs of 80 rounds there was no alarm before or after. The version named after a
tenfold jump was up to 13 earlier than the last good one instead of 5, except for one run with 25 in both. The 82 recorded runs were not replayed.

`tests/unit/core/quality/test_guard.py` shows each case.
