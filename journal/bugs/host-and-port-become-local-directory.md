# `user@nas01:22/srv/backup` and an unexpanded `~/backup` became local directories

Status: fixed

An independent tester (a model) found this. `backup create` exited with 0.

**Cause.** `01:22` passed for a time of day, and nothing checked for `~`.

**Fix.** A time of day excuses a colon only in an address of one segment without `@`. A leading `~` is refused.

**Cost and limits.** A relative path such as `b-12:30/x` needs `./` before it.

**Test.** `test_remote_or_empty_address_is_no_backup_directory` in `tests/integration/cli/test_path_arguments.py`.
