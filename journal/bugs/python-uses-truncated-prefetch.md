# The Python SDK used a truncated prefetch as verified

Status: fixed

An independent tester (a model) found it. After an outage during a second prefetch of one file, training raised `SafetensorError`, an evaluation reported an intact model as failed, and `download_model` returned the truncated bytes.

The verified file and the running download were one object, which the link measurement truncates. The verified file now has its own list of the same chunks, so no bytes are copied. By reading, the other clients are not affected: Kotlin checks the digest at each use, and JavaScript copies the bytes before it measures.

Test: `test_failed_second_prefetch_keeps_the_verified_file` in `tests/unit/client/test_client_prefetch.py`.
