# At the descriptor limit, held check-ins and spilled uploads exclude invited devices

Status: open

An independent tester (a model) ran 12,000 devices against three aggregators with 2,048 descriptors each. Invited devices were reset
until the deadline, and the round was abandoned.

**Cause, by reading.** A full `ConnectionTable` closes every new connection, and nothing ends a held check-in. Each spilled upload has
a second descriptor, which the table's limit ignores, and a cut upload keeps it until the round closes. Without descriptors, the acceptor spins.

**No fix was tried.** The plan: evict the oldest connection of an uninvited device, let spilled uploads share files, and pause the acceptor.

**Test.** `test_full_connection_table_admits_an_invited_device` in `tests/unit/test_descriptor_limit.py`.
