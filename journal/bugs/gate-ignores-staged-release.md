# A gate ignores the staged release that it replaces

Status: fixed

An independent tester (a model) raised the loss of 95% of the devices from 1 to 4 through a gate, whose baseline was always the complete release.

A gate now needs a passing comparison with each served release. The client starts both, and the coordinator finds the one with the
staged release among the job's last 20 evaluations. Such a gate takes two rounds, and refuses a client of 0.5.0 that started only one.

`test_gate_compares_with_the_staged_release_too` in `tests/integration/coordinator/releases/test_release_gate.py` shows it.
