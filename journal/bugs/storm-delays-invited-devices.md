# A storm of check-ins delays invited devices that share its addresses

Status: open

In [a benchmark](../load-and-faults.md), 800,000 arrivals in 60 s made rounds up to 9 times as long. An earlier release lost a round's quorum.

**Cause.** TLS handshakes are most of the cost, and only its address identifies an invited device before one. Behind an address translator,
the storm gets the same priority.

**No fix was tried.** The client would have to identify itself before the handshake, which is a change of the protocol.
An [upload listener](../../docs/admission.md#upload-listener) protects uploads, but not downloads.

**Test.** `test_invited_device_bypasses_a_storm_from_its_own_address` in `tests/unit/test_admission.py`.
