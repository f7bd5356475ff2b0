# Kotlin returned release 0 for a deleted release of 0.5.0

Status: fixed

An independent tester (a model) found that the [fix for a damaged file](kotlin-upgrade-forgets-release-number.md) missed a deleted one: an offline device returned release 0 after release 1.

Without `fetched_release`, a missing file was taken for an incomplete download. That now needs evidence: a partial file or the previous release's file. Otherwise the release keeps its number and has no model.

Cost: if 0.5.0 had no model and stopped before it created the download's file, the device returns the new number without a model until a server answers.

Test: `test_damaged_release_of_0_5_0_keeps_its_number`.
