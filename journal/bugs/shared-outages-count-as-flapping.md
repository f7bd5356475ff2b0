# Healthy coordinators reported `flapping` after outages of etcd

Status: fixed

A developer (a model) reproduced this lead on the virtual clock. One coordinator was down during four outages of etcd. When it returned,
the other two were `flapping`.

**Cause.** A node compared its outages only with the ready, unimpaired nodes of its role. Of two such peers, the one that had missed the outages decided.
Right after an outage no peer may be ready, and a peer that was wrongly `flapping` no longer counted.

**Fix.** A node compares itself with the live nodes of other hosts, whatever their state. It must exceed both those of its role and those of all roles.
With no such peer it does not become `flapping`.

**Cost.** If most nodes flap independently, none is set aside.

**Test.** `tests/state_machine/test_flapping.py`.
