# A private job releases a non-private model that was exported and uploaded

Status: open

Found by an independent tester (a model). It is fixed for an unchanged file of a model that the cluster retains.

**Trigger.** An operator exports a version of a job without privacy, creates a private job from the file, and releases its version 0 in a private job. The release succeeded, although the same bytes are refused under the original job's ID.
After a private round, `privacy report` stated a guarantee, and assumed that the initial model has no data of the devices.

**Cause.** An uploaded file had no provenance ([release-provenance.md](../release-provenance.md)).

**Fix.** A new job searches the version records of the jobs whose models have the file's size, and takes the provenance of the version with its digest.
It reads only the pages that have a retained model. Of the matches [that have a lineage](old-upload-hides-lineage.md), a version 0 has precedence, so that jobs from one file can still release each other's models.

**Open.** The file is not recognized if its job was deleted, if its page has no retained model, or if it was changed.

| Option | Verdict |
|---|---|
| Record each export's digest | A read would write, and a device's download or `backup fetch` is an export too. Not built. |
| Put the lineage in the exported file | Its digest would no longer be the manifest's. |
| Treat every upload but the releasing job's own as unprotected | The only complete rule, since a changed file has nothing in common with its original. It refuses every private experiment that starts from another random model, which 0.6.0 allows. Not built. |

**Cost.** A job's creation reads those pages. A private job from an export of a plain job's version states no guarantee, as with `[source]`.

**Test.** `test_private_job_serves_no_upload_of_a_non_private_version` in `tests/integration/coordinator/releases/test_release_rules.py`. `test_private_job_serves_no_upload_of_a_deleted_non_private_job` is the expected failure.
