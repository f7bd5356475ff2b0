# In a secure job, a minority that sends controls can be rejected as outliers

Status: open

This is what remains of [the bug in plain jobs](controls-dominate-the-norm.md). It needs `control_variates`, secure aggregation, and apps that ignore controls on over three quarters of the devices.

In a secure job the device measures and clips its whole delta, and gives the verdict. The fix of plain jobs would have to change all three clients, and installed apps would not follow it.
A tensor scale for the controls would reach them, but the server cannot derive one: it sees only sums, in which the minority's controls are diluted and already clipped.
A fixed small scale would multiply the sum's rounding noise in the controls. Neither was built.

`test_secure_job_accepts_a_minority_with_controls` in `tests/unit/test_delta_parts.py` shows it.
