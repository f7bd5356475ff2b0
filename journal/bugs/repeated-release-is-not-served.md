# A confirmed release of a successor job reaches no phone

Status: fixed

An independent tester (a model) let `de-2` release a version, withdraw it, and release it again after a release of the stopped `de`. The command succeeded, and phones kept the release of `de`.

**Cause.** Equally specific routes were ranked by the earliest time of any release with the same files. That guess was meant for the copy that a withdrawal creates.

**Fix.** A release stores a `rank`, which a withdrawal's copy keeps. A job can also repeat its last release once another job's has displaced it.

**Cost.** One integer per release, in format 7.

**Test.** `test_later_release_wins_whatever_the_clocks_and_its_files` in `tests/state_machine/test_release_commands.py`.
