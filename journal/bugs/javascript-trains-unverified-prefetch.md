# The JavaScript client trained on bytes whose digest it had not checked

Status: fixed

An independent tester (a model) found it. After a second invitation for the same file, the range that measures the link overwrote the verified buffer. A damaged range was trained and published.

`fetchRange` now writes to a copy once the file is verified, which costs one more copy of the file in that case.

Test: `test_javascript_range_does_not_overwrite_a_verified_file` in `tests/unit/client/test_client_shared_buffers.py`.
