# Can a delayed upload count after a 409 or 422?

This was a lead from reading, and [a bug](bugs/delayed-upload-counts-after-refusal.md). The protocol says that either status rules out earlier requests with the same update ID.

Before such a refusal, `confirm_refusal` returns the receipt of a counted request and discards a partial one. That left a valid request that is still in the network.
Its bytes can equal those of the corrected upload that the protocol allows after a refusal.

| Approach | Verdict |
|---|---|
| Refuse the update ID from then on | It breaks apps that correct a header. An evaluation's corrected upload even has to repeat the ID. |
| A sequence number in each request | Installed apps send none. |
| Compare the times at which the requests began to arrive | A proxy can hold the whole request. |
| Answer with a retryable error whose `url` has a new nonce | Chosen. Only a request that is sent after the refusal can have the nonce, and every client must already follow `url`. |
