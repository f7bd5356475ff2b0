# At the descriptor limit, held check-ins and spilled uploads excluded invited devices

Status: fixed

An independent tester (a model) ran 12,000 devices against three aggregators with 2,048 descriptors each. Invited devices were reset
until the deadline, and the round was abandoned.

**Cause.** A full `ConnectionTable` closed every new connection, and nothing ended a held check-in. Each spilled upload had
a second descriptor, which the table's limit ignored, and a cut upload kept it and its disk reservation until the round closed.
Without descriptors, the acceptor spun.

**Fix.** A new connection replaces the one with the oldest check-in. Connections without a token get a tenth of the table, so that one
survives until its request is read. Up to 64 spilled uploads share a sparse file, a cut one yields its reservation, and the acceptor pauses.
The same load then published its first round with 3,213 updates, against a quorum of 3,000.

**Cost.** At the limit, waiting devices are reset and retry, and clients without a token can displace a tenth of them. A burst beyond
that tenth still resets some new connections of invited devices. A table that is full of transfers closes new connections, as before.

**Tests.** `tests/integration/aggregator/test_connection_limit.py` and `tests/unit/aggregator/test_descriptor_limit.py`.
