# A wrong wall clock keeps a successor job's release from every phone

Status: fixed

An independent tester (a model) ran a coordinator's clock a day ahead during a release of `de`. The later release of its successor reached no phone.

**Cause.** Releases of different jobs were ordered by `unix_time`.

**Fix.** A new release's `rank` exceeds that of every release in the cluster. The time in microseconds is only its lower bound, which orders it after the releases of a job that is not restored yet.

**Cost.** One integer per release, in format 7.

**Test.** `test_later_release_wins_whatever_the_clocks_and_its_files` in `tests/state_machine/test_release_commands.py`.
