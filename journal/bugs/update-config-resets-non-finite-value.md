# `update_config` with infinity or NaN reset the setting

Status: fixed

An independent tester (a model) found it. The encoder wrote null, which a merge patch reads as a deletion.

The operator client now refuses a non-finite number in a job's settings, a command or an evaluation request, and names its path.

Test: `test_non_finite_setting_is_refused_before_any_request` in `tests/unit/client/test_client_arguments.py`.
