# In a secure job with a tiny local rate, controls still dominate the norm

Status: open

This is what remains of [the bug in plain jobs](controls-dominate-the-norm.md). It needs `control_variates`, secure aggregation, and some apps that ignore controls.
Updates with controls are then clipped more than the others, and a minority of them can be rejected as outliers.

In a secure job the device measures and clips its whole delta, and gives the verdict, so the fix of plain jobs would not reach installed apps. They do apply tensor scales.
A job created in format 5 therefore scales its controls by 1/256, which costs 32-bit words and 256 times the rounding noise in the controls.
That helps while the rates of a device's local steps total about 0.004 or more. Below about 0.0001, and in a job from 0.5.0 below 0.02, the minority is rejected.
The server cannot adapt the scale: it sees only sums, in which the minority's controls are diluted and already clipped.

`test_secure_job_with_a_tiny_local_rate_accepts_a_minority_with_controls` in `tests/unit/test_delta_parts.py` shows it.
