# A node kept work for which it lacked devices or key holders

Status: fixed

Independent testers (models) found three cases on a real cluster. Each node sent heartbeats, showed as ready, and stalled its jobs.

- Devices could not reach an aggregator. It got a shard in every round, and the others redirected devices to it.
- The leader could not reach the key holders, and never resigned.
- An aggregator could not reach them. It counted its failures per shard, so a short round discarded them.

## Fix

A heartbeat now has an `isolation`, which counts as an impairment. Such an aggregator owns no shard, and another coordinator takes such a leader's term.
Each node decides for itself, by comparison, so a fault of the key holders or of all devices sets no node aside:

- Aggregators report when they last redirected a device to an owner. The owner is `unreachable` if such redirects span 5 s and it has seen no ticket.
- Every node polls the key holders. It is `without_key_holders` if it lacks three for 10 s while a peer has them.

## Cost

Each aggregator sends each key holder a request every 2 s. An unreachable aggregator is tried again after 1 to 10 minutes, which delays one round by about 10 s.

## Tests

`test_shard_leaves_an_aggregator_that_devices_cannot_reach` and `tests/integration/key_holder/test_key_holder_isolation.py`.
