# Kotlin returned release 0 for a damaged release of 0.5.0

Status: fixed

An independent tester (a model) found it. After an upgrade from 0.5.0, an offline device whose release file was damaged returned release 0 instead of release 1 without a model.

The number came from `fetched_release`, which 0.5.0 did not store. The client now also counts a release whose file exists, and else the previous release, and stores that number before it replaces either.

Test: `test_damaged_release_of_0_5_0_keeps_its_number`.
