# A fetch changed the owner and mode of an existing file

Status: fixed

An independent tester (a model) found it. No release had it.

**Cause.** The atomic replacement is a new file, to which the umask applied.

**Fix.** It gets the original's mode, group and owner.

**Cost and limits.** Only root can keep another user's ownership. ACLs are not copied.

**Test.** `test_replaced_file_keeps_its_owner_and_mode` in `tests/integration/cli/test_output_files.py`.
