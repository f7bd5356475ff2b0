# At the descriptor limit, waiting devices that reconnected displaced uploads

Status: fixed

An independent tester (a model) gave three aggregators 512 descriptors each, and invited 1,200 devices for a quorum of 750. With 3,000 devices,
one of two runs abandoned its round with 730 updates. With 6,000, 530 of 1,297 uploads were reset, and 756 updates were published.
With enough descriptors, the rounds had 974 and 854 updates.

**Cause.** A connection is anonymous until its first request is read, and anonymous ones replaced each other beyond a tenth of
the table. Evicted devices reconnect after 0.1 s, so they filled that tenth and evicted the new connections of uploads.

**Fix.** No anonymous connection is replaced in its first 2 s. The listener pauses instead, and further connections wait in the kernel's queue.
Anonymous connections may also be a third as many as those with check-ins, which drains that queue faster.

The tester's case with 6,000 devices ran three times with each source, alternately, with nodes and devices on two cores:

| | Uploads with a broken connection | Counted | Too late |
|---|---|---|---|
| Before | 319, 112, 395 | 788, 831, 761 | 69, 0, 84 |
| After | 2, 4, 3 | 766, 883, 770 | 181, 54, 150 |

About 960 devices should report. More of them now get an answer, but these rounds did not count more. The cause of the remaining broken connections was not examined.

**Cost.** In a full table, uploads wait in the kernel's queue with all other connections, and a silent connection holds its slot for 2 s.

**Tests.** `test_reconnecting_devices_do_not_evict_the_new_connection_of_an_upload` and `test_no_upload_is_cut_while_evicted_devices_keep_reconnecting`
in `tests/unit/aggregator/test_descriptor_limit.py`.
