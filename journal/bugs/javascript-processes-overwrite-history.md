# Two JavaScript processes overwrote each other's report history

Status: fixed

Found by reading. Each process saved its own copy of the history, so a device could forget a report and take part in two sums of one base.

The library has no storage of its own. The example's `saveHistory` now creates a numbered file that must not exist, so a process with an outdated history throws before it sends a report. An app's own `saveHistory` must do the same.

Test: `tests/unit/client/test_javascript_history.py`.
