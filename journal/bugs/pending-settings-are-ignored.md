# A pending change of settings was ignored, or applied unchecked

Status: fixed

Independent testers (models) found these on a real cluster, without faults.

| Effect | Cause and fix |
|---|---|
| A job published past a lowered `max_version` | Its invitations were checked before the new settings applied. They are checked afterwards too |
| Two running jobs had one arm | A finished job that was continued during an evaluation reserved nothing. The pending settings now reserve, in the transaction that stores them |
| `job wait` returned at the old `max_version` | It now reads the pending settings, also for a finished job that they continue |
| `job status` crashed after a period was set | An unset key is absent from the encoded settings |
| `job update` refused the share `hi-IN` | The patch was merged before its keys were normalized |
| 6,000 were invited, and 5 updates published | A stored default looks like an explicit value. A quorum that equals its default now follows the cohort. A first fix only raised it, and a tester got 5 again by way of a smaller cohort |
| A stopped job accepted a rollback | The check was missing |

The cost is that an explicit quorum of exactly half the cohort changes too, unless the same update sets it.

The tests are `test_pending_settings.py` in `tests/state_machine` and `tests/integration`, and `tests/unit/protocol/test_config_changes.py`.
