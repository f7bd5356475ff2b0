# A gate reused a comparison from before a change of its recipients

Status: fixed

An independent tester (a model) read that `--evaluation` accepts a comparison from before a change of `[targeting]`. The test reproduced it: German phones got a model that only English ones had scored.
A withdrawal in a more specific job had the same effect.

**Cause.** An evaluation did not record whom it stood for.

**Fix.** It stores a digest of the job's targeting and of the routes that override it. The release's transaction refuses another digest.

**Cost.** An evaluation of release 0.6.0, or one that such a coordinator accepted during an upgrade, must be repeated for a gate.

**Test.** `test_comparison_from_before_a_change_of_targeting_is_refused` in `tests/integration/coordinator/releases/test_gate_recipients.py`.
`test_new_route_serves_no_earlier_release` covers a related lead, which [stored routes](../release-routing.md) had already ended.
