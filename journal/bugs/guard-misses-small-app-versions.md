# The guard misses harm to app versions with few reports per locale

Status: fixed

An independent tester (a model) gave 24 of 300 reports ten times their loss for eight rounds without an alarm, in two ways.

| Group | Cause | Fix |
|---|---|---|
| One app version, in six locales | Its reports were pooled over locales, and no app version's test read a pool | It is tested as a whole, like [a spread attribute value](guard-misses-spread-attribute.md) |
| An attribute value, in four small app versions | Units came from the current round, so the harm made a new unit without a past | A known app version has its earlier unit. Units change only after a round that is not worse |

Cost: a spread app version uses two of the 48 references for attributes.

`tests/unit/test_guard_attributes.py` shows both.
