# Ignored attributes inflate the census's memory and replication

Status: fixed

An independent tester (a model) sent check-ins with 260 attributes that no job names, from 1,300 devices to each of 8 jobs. Every aggregator grew by 350 MB.
An ignored attribute that changes, such as a battery level, also sent each check-in of a sampled device to all other aggregators.

**Cause.** The [census](gate-omits-part-of-fleet.md) kept decoded requests, with two string objects per attribute, and compared all attributes to detect a change.

**Fix.** An entry keeps the request encoded, in about the size of its body, which is at most 4 kB. It is replicated again only if a field that decides its groups has changed.
An attribute is such a field if a job's `stratum_attributes` or `targeting` names it. The others are kept, because a later route must find the offline devices that it targets.

**Cost.** A sampled device's check-in is encoded and decoded once more. The tester's load adds 27 MB. A job's 2,048 entries can still take about 9 MB per aggregator.

**Tests.** `test_entry_takes_less_memory_than_the_largest_request_body` and `test_only_a_change_of_a_named_attribute_is_replicated` in `tests/unit/test_census.py`.
