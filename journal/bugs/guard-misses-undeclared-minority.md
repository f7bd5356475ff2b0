# The guard misses harm to under a quarter of the devices that form no declared group

Status: open

This is what remains of [independent testers' finds](guard-misses-groups.md). A tenfold loss on a fifth of the devices raises no alarm in eight rounds. It does if they have a locale of their own.

The trimmed mean omits the worst quarter, so that false reports cannot pause a job. Harmed and lying devices send the same reports, so some
share must stay invisible. A smaller trim would lower that share and the tolerance for false reports together. It was not tried.

Test: `tests/unit/test_guard.py::test_harm_to_a_fifth_of_the_devices_is_found_without_a_declared_group`.
