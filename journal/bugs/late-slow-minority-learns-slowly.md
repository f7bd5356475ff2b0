# A slow group that joined late left the model over 3 points behind 20 rounds later

Status: fixed

A developer (a model) found this when rerunning the population of [the slow minority](slow-minority-is-never-counted.md) after its fix.
The group joins at round 31, and the worst of versions 51 to 60 was 3.17 points behind on a real cluster, and 4.38 and 4.03 on two seeds of the virtual clock.

The budget covered the group only as the work level neared 1, which took until round 50 or later. That level follows the reported loss, which omits the very devices that are left out.
From version 30 on, a round now covers slow groups at every level. The gaps of both virtual seeds are 0.

The cost is longer rounds from version 30 while the loss still falls: 10 s instead of 4 s in that population. Earlier rounds are unchanged.

`test_slow_group_is_counted_from_version_30_at_the_lowest_work_level` in `tests/unit/test_slow_groups.py` shows it.
