# After an upgrade, a release at 5% changes the model of every phone of a route

Status: fixed

An independent tester (a model) staged a release in a routed job that had one from d4def0b. The other 56 of 60 phones loaded that old model, and all 60 had it after the withdrawal.

**Cause.** The read took a release's `provenance` to mean that it was created for routed apps, and a targeted release added provenance to the stored ones.

**Fix.** Only a stored `route` routes a release, and one from before format 6 never gets one.

**Cost.** None. While a node of 0.6.0 runs, it still routes by provenance.

**Test.** `test_staged_release_routes_no_release_of_format_5` in `tests/state_machine/test_release_commands.py`.
