# The manual's commands started a selector as an aggregator

Status: fixed

An independent tester (a model) installed a selector with the manual's `get_unit`. It ran as a ready aggregator, so the apps' entry URL was an aggregator's.

**Cause.** That function knew two roles.

**Fix.** It knows all three. A key in the node file would let the node refuse the wrong unit, but a node of 0.6.0 refuses an unknown key, and files are generated again during a rolling upgrade.

**Test.** `test_installation_starts_each_role_with_its_own_unit` in `tests/unit/project/test_docs.py`.
