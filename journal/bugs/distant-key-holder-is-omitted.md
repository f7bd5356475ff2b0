# A key holder with a long round trip joined no round, so another holder's crash lost the round

Status: fixed

An independent tester (a model) delayed one holder by 300 ms and restarted another. The round was abandoned with 7 receipts.

**Cause.** The leader waited only 0.25 s for the fourth key.

**Fix.** It waits a node timeout, unless its last request to that holder has failed or come too late.

**Cost.** A round opens as late as its slowest holder answers. A holder that hangs delays one opening by a node timeout.
A holder that needs longer than that counts as failed, although the status shows it as ready for up to three node timeouts.

**Test.** `tests/integration/key_holder/test_distant_key_holder.py`.
