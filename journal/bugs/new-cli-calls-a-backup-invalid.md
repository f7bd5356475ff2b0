# During an upgrade, the CLI called a release or an intact backup invalid

Status: fixed

A tester (a model) followed the runbook, which upgrades the operators' machine first. A coordinator of d4def0b then refused `release create`
with ``the body is invalid: Object contains unknown field `skip_gate` ``, or `is_dry_run` with `--gate`. `backup restore` lacks that release's `last_round_id`, which it refuses as `the backup is invalid`.
Neither message named the upgrade.

The CLI now says that the coordinator runs another release, and when to repeat the command. It does not send the earlier requests, because those skip
the release checks and need guessed bounds. The runbook says to run both commands before or after the upgrade.

Test: `test_rolling_upgrade_keeps_training_an_open_round_and_all_receipts` in `tests/integration/cluster/test_rolling_upgrade.py`.
