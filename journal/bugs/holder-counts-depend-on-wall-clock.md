# A key holder's safety after a disk loss depended on its wall clock

Status: fixed

A comparison of the documents found it. Counts started at the time in milliseconds, so a holder with a reset clock could state an earlier count again,
and devices would then join a second sum. They now start at a random number, above every stored count. Devices only compare counts for equality,
so the existing test expects a changed count instead of a higher one.

**Test.** `tests/unit/key_holder/test_endorsement_counts.py`.
