# Kotlin trained on a stored file without checking its digest

Status: fixed

Found by reading. A file that an earlier call had verified was used as it was, also after the storage had damaged it.

`fetchFile` now checks a stored file's digest, and downloads a damaged file again. That costs one more SHA-256 of a prefetched model or a stored release.

Test: `test_damaged_model_file_is_downloaded_again` in `tests/integration/test_kotlin_storage.py`.
