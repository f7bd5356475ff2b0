# An aggregator that was refused for its cluster.key raised no alert

Status: fixed

An independent tester (a model) found it in the rules.

**Cause.** `RookflNodeNotReady` read only the coordinators' list of registered nodes. The aggregator's one error precedes the first scrape, so its counter never increases.

**Fix.** The rule also reads each node's own `rookfl_node_ready`.

**Cost and limits.** None.

**Test.** The last case of `deploy/prometheus/alerts_test.yml`.
