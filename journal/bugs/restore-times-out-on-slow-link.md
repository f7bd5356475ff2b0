# A restore from a bucket failed on a healthy link of 12 Mbit/s

Status: fixed

An independent tester (a model) restored two rounds of the 8 MB model over such a link. It failed after 37 s and 54 MB of steady progress (3 of 3 runs).

**Cause.** Up to 32 ranges shared the link, and each had 30 s for its whole body.

**Fix.** A read times out only after 30 s without a byte, and resumes while it progresses. A write has 30 s for each part that it has in flight.

**Cost and limits.** obstore does not observe a write's progress, so an upload needs 1.4 Mbit/s, where it needed 5.6. A stalled large upload is noticed after up to 120 s
instead of 30 s.

**Test.** `test_read_continues_while_it_progresses` in `tests/integration/storage/test_objects.py`.
