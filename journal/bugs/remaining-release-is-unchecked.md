# The release that an untargeted device keeps is unchecked and hidden

Status: fixed

A tester (a model) found five cases, the first three on a cluster that d4def0b had created. A device outside a release's targeting gets an
earlier release, but only the device's read knew that. Everything else took that release for superseded.

| Case | Fix |
|---|---|
| A private job for `de` replaced a stored release of a non-private model. A device with `fr` still got that model. App 2.0 likewise got the stored 25-row model of a job with `min_app_version = "3.0"`. | Only a release with recorded provenance remains for other devices. A targeted release and a withdrawal first check the stored releases, and record their provenance and targeting. |
| A withdrawal onto that 25-row release recorded its targeting, but not its shapes, so d4def0b's app 2.0 got it under a new number. | The same check records `has_other_shapes`. It reads no model, so another job's file of another size counts as other shapes. |
| `release list` and the dashboard showed such a release as "superseded, 0%", and no targeting. | It is `remaining`, and both show each release's targeting. |
| After a job was narrowed, released and widened, a gate compared only with the narrow release. A model with loss 5 could replace one with loss 2 on all other devices. | The gate also compares with each remaining release, until one covers the job's targeting. |
| The 17th release dropped the remaining one, so those devices lost their model. If it was staged, a number changed its model. | The history drops remaining releases last. |

**Rejected.** Excluding every stored release needs no reads, but the first vocabulary extension after an upgrade would have left all older apps without a model.

**Limit.** The targeting that a stored release had is unknown, so one with other shapes gets that of the time of the check. [Any other stays for all apps](upgraded-withdrawal-discards-previous-release.md).

**Tests.** `test_untargeted_device_keeps_no_stored_release_with_weaker_privacy` and `test_stored_extended_model_reaches_only_the_apps_that_its_job_targets`
in `tests/integration/coordinator/releases/test_release_rules.py`, `test_gate_compares_with_the_release_that_untargeted_devices_have_kept` in `test_release_gate.py`, and
`test_untargeted_device_keeps_its_release_after_many_targeted_ones` in `tests/unit/core/records/test_release_targeting.py`.
