# Heavy writers counted too little although direction classes found them

Status: fixed

An independent tester (a model) gave 15% of the phones 64% of the text. They got 46% of the weight, and a real cluster ended 6.8 points behind.

A class's factor was limited to 1/2 to 2, a ratio of 4, and these writers hold 10 times the others' text. Format 5 allows 1/4 to 4, as
the text ratio of a declared group always has. They now get 62% of the weight on the virtual clock.
[A smaller group](few-heavy-writers-count-too-little.md) later needed up to 8.

A device's own count still does not enter its factor. One that shapes its delta can reach the top class, whose factor can now be twice as large
if such writers exist. The limit of 12 times the mean weight is unchanged.

`test_small_group_with_most_of_the_text_has_most_of_the_weight` in `tests/unit/core/weighting/test_minority_weights.py` shows it.
