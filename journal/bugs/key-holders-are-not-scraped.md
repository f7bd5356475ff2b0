# The Prometheus configuration omitted the key holders

Status: fixed

An independent tester (a model) found it. No alert preceded the expiry of a holder's certificate.

**Cause.** Each holder has its own monitoring token, so it cannot be a target of the nodes' scrape job.

**Fix.** `deploy/prometheus/prometheus.yml` has one scrape job per holder, with the `job` label that the rules select.

**Cost and limits.** They are commented out, because a default cluster has no holders.

**Test.** `test_key_holders_are_scraped_with_their_own_tokens` in `tests/integration/cluster/test_shipped_files.py`.
