# A node that sends heartbeats keeps its shards or the leadership although it cannot do that work

Status: open

Independent testers (models) found three cases, and the fourth was a documented limit.

- Devices cannot reach an aggregator. It gets a shard in every round, and the others redirect devices to it, because placement uses only heartbeats.
- The leader cannot reach the key holders. It never resigns, because `find_unreachable_peers` probes no holder.
- An aggregator cannot reach the key holders. Its failures are counted per shard, so a short round discards them.
- Exactly two failure domains reach etcd but not each other. Each waits for a replica in the other.

**No fix was tried.** The plan: heartbeats report how many holders a node reaches, and a node yields to one that reaches more.
An owner yields if others keep redirecting devices to it and none arrives.

**Tests.** `tests/state_machine/test_unreachable_nodes.py` shows the first and the last case. The two with key holders have no test.
