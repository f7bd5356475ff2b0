# A storm of check-ins delays invited devices that share its addresses

Status: limit

[Selectors](../selectors.md) now take a storm's handshakes in other processes. That was measured only with 20,000 phones. The rest holds where apps have aggregators as their entry URLs.

In [a benchmark](../load-and-faults.md), 800,000 arrivals in 60 s made rounds up to 9 times as long. An earlier release lost a round's quorum.

**Cause.** TLS handshakes are most of the cost, and only its address identifies an invited device before one. Behind an address translator,
the storm gets the same priority.

**No general fix exists within the protocol.** A token or ticket is sent only after the handshake. Before it, an invited device that resumes no session differs from
the others at its address only in its port and random bytes. So no order of handshakes serves it sooner than them on average.

Priority by TLS session ticket could help the clients that resume one. It was not implemented: the server would have to link each ticket to a device,
and the OpenSSL binding of `cryptography` has no function that reads a ticket or attaches data to one.
An [upload listener](../../docs/admission.md#upload-listener) protects uploads, but not downloads.

**Test.** `test_invited_device_bypasses_a_storm_from_its_own_address` in `tests/unit/http_server/test_admission.py`.
