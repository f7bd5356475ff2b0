# Kotlin returns a stored release that no pinned key has signed

Status: fixed

An independent tester (a model) stored a release, and then removed its key from `releaseKeys`. `getStoredRelease` and `fetchRelease` still returned the files.

**Cause.** Only a reply's signature was checked. The stored reply omits the files that the app does not ask for, so it could not be checked again.

**Fix.** The client stores the signed text, and checks it on each read of the stored release. The Python and JavaScript clients store no release.

**Cost.** One signature check per read. A partial reply that 0.6.0 stored has no files until the next `fetchRelease`, if the app pins keys.

The tester's script cannot pass. It replaces the cluster's key too, and coordinators now [sign the served release with the new one](withdrawal-is-unsigned.md), after which its files are valid. The test pins a key that the cluster never has.

**Test.** `test_clients_accept_only_signed_files` in `tests/integration/coordinator/releases/test_artifacts.py`.
