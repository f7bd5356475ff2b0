# A resumed sweep ranked results of old code

Status: fixed

An independent tester (a model) found it. After a fix to an imported module, the table showed 99.96 for a rate whose score was 26.3.

**Cause.** A stored run's name covered only the files of the two functions.

**Fix.** It covers every imported module outside the libraries, and the modules and packages beside those, which a function may import later. No digest can cover the data that a function reads, so each reused run is also announced.

**Cost.** An edit to an unrelated module in such a directory restarts the sweep.

**Test.** `test_sweep_after_a_change_to_a_lazily_imported_module_reuses_no_run`.
