# A slow group that joined late left the model over 3 points behind 20 rounds later

Status: fixed

A developer (a model) found this when rerunning the population of [the slow minority](slow-minority-is-never-counted.md) after its fix.
The group joins at round 31, and the worst of versions 51 to 60 was 3.17 points behind on a real cluster, and 4.38 and 4.03 on two seeds of the virtual clock.

The budget covered the group only as the work level neared 1, which took until round 50 or later. That level follows the reported loss, which omits the very devices that are left out.
From version 30 on, a round now covers slow groups at every level. The gaps of all three virtual seeds were then 0.

A real cluster still had a worst gap of 1.9. The group's prefetch takes longer than those 10 s rounds, which the virtual clock does not model.
A device is invited one round ahead, so two rounds must now also hold a slow group's prefetch. The real cluster's mean and worst gaps are 0.04 and 0.21.
In its last 10 rounds it still counted only 57% of the group's finishers, with 2.3% of the weight for 4.1% of the text. Its busy cores delayed replies by 1.4 s in the median, and the cause was not isolated.

The cost is longer rounds from version 30 while the loss still falls: about 22 s instead of 4 s in that population. Earlier rounds at work level 0 are unchanged.

`test_slow_group_is_counted_from_version_30_at_the_lowest_work_level` and the test of the prefetch in `tests/unit/core/rounds/test_slow_groups.py` show it.
