# The backup of a model of narrow matrices could not be restored

Status: fixed

Found by an independent tester (a model). 26,000 matrices of 192 by 8 had 1,569 MiB of optimizer state.

**Cause.** The limit of a blob assumed five values per parameter. The rows' correlations add up to 64 per row.

**Fix.** The limit is 3 GiB, above the largest state of the default optimizer for any accepted model. On busy cores the backup then timed out while the
coordinator checked that blob, so `backup create` and `restore` now wait 300 s for a reply instead of 12 s.

**Cost and limits.** A peer or an administrator can make a node buffer that much. A plugin's state above the limit, less
100 MB for its header, abandons the round from format 5 on. A single coordinator used to publish it, and could not restore it.

**Test.** `tests/unit/core/optimizers/test_state_size.py::test_state_of_the_largest_model_of_one_shape_fits_a_blob`, and
`tests/integration/cluster/backup/test_damaged_backups.py::test_backup_outlasts_the_read_timeout_of_other_commands`.
The case `large_state` in `tests/integration/coordinator/test_optimizer_plugins.py` has the plugin.
