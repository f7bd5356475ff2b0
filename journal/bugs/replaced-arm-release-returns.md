# A replaced arm's model returns with the entry job's next release

Status: fixed

An independent tester (a model) found it. After the entry job excluded one app build and released again, 8 of 20 phones went back to a stopped arm's model.

**Cause.** A read required the arm's conditions to equal those of the phone's newest entry release.

**Fix.** An entry release stores the ranks that it replaces, and later ones inherit them ([release-routing](../release-routing.md)).

**Cost.** 9 bytes for each replaced release, in format 7.

**Test.** `test_replaced_arm_stays_replaced` in `tests/state_machine/test_release_commands.py`.
