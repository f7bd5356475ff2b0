# A `DataLoader` with workers failed in the sweep and in the simulator

Status: fixed

An independent tester (a model) found it. One failed inside loky, and the other with `daemonic processes are not allowed to have children`.

**Cause.** A loky worker has loky's start method, and the simulator's processes were daemons.

**Fix.** Both use the platform's start method, and neither is a daemon. A simulator process already ends when its parent's pipe closes. Its forked children get the default SIGTERM, or the end of a pool would stop the simulation.

**Cost.** None.

**Test.** `test_training_function_can_start_processes` and `test_own_training_function_can_start_processes`.
