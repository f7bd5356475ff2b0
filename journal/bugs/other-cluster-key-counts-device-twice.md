# An aggregator with another `cluster.key` let a device count twice

Status: fixed

An independent tester (a model) gave one aggregator another key, and a manifest listed a quarter of the devices twice. With the
key changed on all, a private job counted its devices again within `min_separation`.

**Cause.** Pseudonyms and device tags derive from the key. Heartbeats had its ID, but only backups and restores compared it.

**Fix.** The first aggregator records the ID in etcd. One with another key sends no heartbeat and refuses devices with a 503 that
names the cause. It may replace the record only at its start, while there is no job and no aggregator with the
earlier key runs. That lets an operator copy the old key into a new deployment before a restore.

**Cost.** One etcd key. An aggregator of 0.5.0 makes no such check.

**Test.** `tests/integration/auth/test_cluster_key.py`.

**Failed attempt.** At first a refused aggregator kept trying, and a paused job did not stop it. A second tester (a model)
restarted the others, and it locked them out.
