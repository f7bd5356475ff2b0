# Can a delayed upload count after a 409 or 422?

This was a lead from reading, and is an [open bug](bugs/delayed-upload-counts-after-refusal.md). The protocol says that either status rules out earlier requests with the same update ID.

Before such a refusal, `confirm_refusal` returns the receipt of a counted request and discards a partial one. That leaves a request that is still in the network.

- If it has the same headers and body, it gets the same refusal: the round has ended, the ticket is used up, or the content is invalid. The three clients send only such retries.
- If it is valid and the refused one was not, it counts. The server cannot tell it from the corrected upload that the protocol allows after a refusal, and an evaluation's corrected upload even has to repeat the update ID.

Telling those two apart needs a sequence number in each request, which is a change of the protocol.
