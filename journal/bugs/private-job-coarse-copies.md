# A private job's devices trained coarse copies

Status: fixed

An independent tester (a model) found copies with 23 to 36 times the error of `int8` on slow links. The choice of the spacing
assumed that a private round has no planned duration, but it had a fallback. A private job's spacing is now 0, as documented, so
its slow devices download more.

The test is `test_private_job_has_plain_copies` in `tests/unit/aggregator/test_copies.py`.
