# Kotlin threw or returned release 0 while a release changed

Status: fixed

An independent tester (a model) withdrew a release during its download, and `fetchRelease` threw `not_found`. It now reads the release again, and after three refusals returns the stored one with an error. `fetchLatestModel` also reads again, in Kotlin and JavaScript.

By reading, `getStoredRelease` could miss both the old and the new file during a download. It now checks them in the order in which they change. Repeating the lookup once was not enough, as the test showed.

Another tester upgraded an app from 0.4.0, and its first offline call returned release 0. It now returns the stored number. It has no model until a server answers, because 0.4.0 did not record whether its file was still released.

Test: `test_release_is_read_again_if_its_file_is_not_served`, `test_release_number_of_0_4_0_is_kept` and `test_stored_release_is_found_during_a_download` in `tests/integration/client/test_kotlin_storage.py`.
