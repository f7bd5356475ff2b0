# A lost page of one job's version records prevented the restore of another job

Status: fixed

A developer (a model) reproduced this suspected bug. All coordinators had lost a page of one job's records. The restore of another job from an intact backup
then failed with `unavailable: fewer than 1 of 0 internal requests succeeded`.

**Cause.** A restore reads the records of the models that its job has released. To withdraw a missing release, it also reads every job's flagged records. It took a lost page for an outage.

**Fix.** It rebuilds a lost page from the manifests, as a backup does. If those are lost or archived too, it keeps each release whose model is stored,
but a withdrawal skips and logs an ungated one that it cannot compare with the flagged versions.

**Cost and limits.** A rebuild reads the page's manifests and retained models. While a coordinator that may have the page is down, the restore still fails, and can be repeated.

**Test.** `test_lost_page_of_another_job_prevents_no_restore` in `tests/integration/cluster/backup/test_restore_conditions.py`.
