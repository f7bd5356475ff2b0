# The webhook omitted the releases that a withdrawal skips

Status: fixed

An independent tester (a model) withdrew a release whose predecessor was flagged. [Both were withdrawn](skipped-release-blocks-job-deletion.md), but the only event named the later one.
An operator who took `--serve-release` from those events, as the runbook says, restored the flagged model for all devices.

Now each release that a command withdraws has its own `release.withdrawn` event, so one command can send several.

`tests/unit/coordinator/test_withdrawal_events.py` shows it.
