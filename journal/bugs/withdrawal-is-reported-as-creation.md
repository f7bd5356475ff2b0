# After an upgrade, a withdrawal sends `release.created`

Status: fixed

An independent tester (a model) withdrew a release that d4def0b had stored. The webhook got `release.created`, and no `release.withdrawn`.

**Cause.** The outbox recognized a withdrawal by comparing whole records, and the command also added provenance to them.

**Fix.** It compares only numbers, percentages and `is_withdrawn`. The same comparison would have sent `release.extended` for every upgrade and every new signature.

**Cost.** None.

**Test.** `test_unread_version_record_fails_the_command` in `tests/state_machine/test_release_commands.py`. `test_served_releases_get_the_signature_of_a_new_key` checks that signing sends no event.
