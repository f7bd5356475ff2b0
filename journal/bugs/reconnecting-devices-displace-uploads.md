# At the descriptor limit, waiting devices that reconnect displace uploads

Status: open

An independent tester (a model) gave three aggregators 512 descriptors each, and invited 1,200 devices for a quorum of 750. With 3,000 devices,
one of two runs abandoned its round with 730 updates. With 6,000, 530 of 1,297 uploads were reset, and 756 updates were published.
With enough descriptors, the rounds had 974 and 854 updates.

**Cause, by reading.** A connection is anonymous until its first request is read, and anonymous ones replace each other beyond a tenth of
the table. Evicted devices reconnect after 0.1 s, so they fill that tenth and evict the new connections of uploads.

**No fix was tried.** A larger share would let clients without a token displace more waiting devices. Answering a check-in with a retry
delay before its eviction would slow the reconnections.

**Test.** `test_reconnecting_devices_do_not_evict_the_new_connection_of_an_upload` in `tests/unit/test_descriptor_limit.py` shows the eviction, without a fleet.
