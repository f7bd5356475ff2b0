# Kotlin used a stored file without checking its digest

Status: fixed

Found by reading, and by an independent tester (a model), who flipped a bit of a stored release. A file that an earlier call had verified was used as it was, also after the storage had damaged it.

`fetchFile` now checks a stored file's digest, and downloads a damaged file again. `getStoredRelease` checks it too, and returns the release's number without a model. Each such call now reads and hashes the file.

Test: `test_damaged_model_file_is_downloaded_again` and `test_damaged_release_is_never_returned` in `tests/integration/client/test_kotlin_storage.py`.
