# The alert for refused updates fired at any rate behind a cache

Status: fixed

An independent tester (a model) saw `RookflUpdatesRefused` fire with 2% of the updates refused, behind the shipped nginx.
The rule divided by the aggregators' downloads, of which a cache leaves few. It now divides by the assignments.
The healthy case of `deploy/prometheus/alerts_test.yml` has such a cache.
