# The guard misses harm to app versions with few reports per locale

Status: fixed

An independent tester (a model) gave 24 of 300 reports ten times their loss for eight rounds without an alarm, in two ways.

| Group | Cause | Fix |
|---|---|---|
| One app version, in six locales | Its reports were pooled over locales, and no app version's test read a pool | It is tested as a whole, like [a spread attribute value](guard-misses-spread-attribute.md) |
| An attribute value, in four small app versions | Units came from the current round, so the harm made a new unit without a past | A known app version has its earlier unit. Units change only after a round in which every group is steady |

A second tester found three gaps in the first fix. Units changed after any round that was not worse, so a mild step hid a later jump. A version that was pooled only to keep 32 groups had no test.
A group that dominated its small locales moved their means with its own, so its ratio is now to the other devices of each locale.
Keeping every version's unit paused 3 of 80 generated healthy runs, in which a noisy version with five times the unit had joined the others by chance. Only a precisely measured version now keeps its unit at any size.

Harm to noisy small versions then still passed for another unit. Such a version now keeps its unit until its reports double, if three consecutive rounds showed it within a factor of 3 of that unit.
Without that condition, one round that merged two units by chance paused 3 of 320 healthy rollouts.
A tenfold loss on 24 of 300 reports with a lognormal sigma of 1 is found in 34 of 40 generated runs instead of 4.

Cost: 1 of 1,000 healthy rollouts had an alarm instead of none. It had sigma 2, and units that differ sevenfold. A spread app version uses one of the references for attributes.

`tests/unit/test_guard_attributes.py` shows each case.
