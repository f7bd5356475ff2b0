# A delayed upload counts after a 409 or 422 for another request with its update ID

Status: open

A developer (a model) found it [by reading](../delayed-uploads.md), and the test confirms it. The protocol says that either status rules out earlier requests with the same update ID.
A valid request whose head is still in the network counts after an invalid one has been refused. The three clients never send two different requests with one ID.

The server cannot tell the delayed request from the corrected upload that the protocol allows. Refusing both would break apps that correct an upload, and
telling them apart needs a sequence number in each request. Neither was tried.

Test: `tests/integration/test_delayed_uploads.py`.
