# Dropout that locale and speed predict together is corrected only in part

Status: open

An independent tester (a model) made fast phones drop out in one locale and slow ones in another, and a real cluster ended 5.9 points behind.
The completion model had no interactions. Format 5 fits pairs of a declared and a measured feature, which `tests/unit/test_minority_weights.py` checks.

On three seeds of the virtual clock the mean gaps are now 1.85, 1.68 and 2.18, but the worst versions have 3.91, 2.76 and 4.07. The groups that drop out get 54% of the weight for 60% of the text.
The likely cause is that the groups' speeds overlap, so that a class mixes them. A late average fraction of 0.95 gave worst versions of 2.80, 3.15 and 4.85, and
a three-way interaction with the amount of text left the shares unchanged. Neither was kept.

`test_groups_with_overlapping_speeds_regain_their_shares` in `tests/unit/test_open_learning_bugs.py` shows it.
